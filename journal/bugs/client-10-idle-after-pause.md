# CLIENT-10: A node's pause counted as its clients' idle time

Found by an independent model's test of the socket and the Python clients. Busy connections were terminated after a pause
longer than the idle timeout.

**Cause.** Activity was dated by the loop's cached time, from before the pause.

**Fix.** Idle time starts at a clock reading after a check has found the connection idle with its output sent. Reading the
clock at the activity would still count a pause before the reply is written.

**Tests.** `clients/busy_connection_terminated_as_idle.py`, `clients/idle_timeout_after_node_pause.py`. Scripts are in
`tests/regression`.

**Cost.** Termination is up to one check interval later.
