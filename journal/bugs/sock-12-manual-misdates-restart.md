# SOCK-12: a process that starts during the join is refused

Found by a model-run tester, in the unreleased fix of SOCK-6. A process that started after its node, but before the end of the join, got `LOCKSLOST` for the rest of its life.

Cause: until the join, an earlier run of the node may still serve that process, and the node assumed that one did. At first only the manual was changed to say so.

Fix: `SocketPathMonitor` probes the path when the node starts, and watches its directory with inotify until the join ends. If no other run has had a socket there, the start counts. Any doubt keeps the end of the join.

The first probe was a real connection. A tester found that the earlier run then listed the new one as its client, which made a node with a fence agent exit. The probe is now a datagram socket, which cannot connect.

What remains: a process that starts within about 20 ms of the node's `exec`, before the probe. An earlier run could have served it and stopped meanwhile. That is SOCK-15.

Cost: one inotify instance until the join ends.

Tests: `socket_path_monitor_test`, and `process_younger_than_node_gets_lockslost.py` and `socket_probe_lists_starting_node.py` in `tests/regression/clients`.
