# case: OPS-9
"""O25, B12: a host is unfenced while a former EX holder runs, because its list entry was lost.

second_start     Node 1's port is edited, and a second `interlock node --id 1` is started before the
                 first has stopped. It is refused, but has replaced node-1.processes. The running
                 node appends its later clients to the unlinked file.
pid_file_suffix  Two nodes of one host have the PID files interlock.pid.0 and interlock.pid.1. Both
                 use interlock.pid.processes, so a restart of node 0 unlinks node 1's file.

A client then takes EX, and node 1 is killed, fenced and restarted. --control: neither trigger.
"""

import signal

from harness import find_free_ports, run_reproduction, wait_until
from operator_fixture import IS_CONTROL, FenceAgentCluster, edit_configs, exchange_line


def is_unfenced_beside_holder(case):
    cluster = FenceAgentCluster(2)
    if case == "pid_file_suffix":
        for node_id in range(2):
            id_line = f"\nid = {node_id}\n"
            edit_configs(cluster, id_line, f'{id_line}pid_file = "interlock.pid.{node_id}"\n')
    with cluster:
        if case == "second_start":
            new_port, = find_free_ports(1)
            edit_configs(cluster, f':{cluster.node_ports[1]}"', f':{new_port}"')
            running_node = cluster.nodes[1]
            cluster.start_node(1)
            assert cluster.nodes[1].wait(40) != 0
            cluster.nodes[1] = running_node
        else:
            cluster.stop_node(0, signal.SIGTERM)
            cluster.start_node(0)
            assert wait_until((cluster.directory / "node-0.sock").exists, 10)
            cluster.wait_until_healthy()
        holder = cluster.start_client(1)
        assert exchange_line(holder, "LOCK seat EX").isdigit()
        cluster.stop_node(1)
        assert cluster.start_client(0).communicate("LOCK seat EX\n")[0].strip().isdigit()
        assert cluster.is_fenced(1)
        cluster.start_node(1)
        is_unfenced = wait_until(lambda: not cluster.is_fenced(1), 3)
        assert holder.poll() is None
        return is_unfenced


def run_cases():
    cases = ["control"] if IS_CONTROL else ["second_start", "pid_file_suffix"]
    actual = {case: is_unfenced_beside_holder(case) for case in cases}
    return any(actual.values()), f"is_unfenced: expected False in each case, actual {actual}"


run_reproduction(run_cases)
