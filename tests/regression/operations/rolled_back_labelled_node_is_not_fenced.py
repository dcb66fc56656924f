# case: OPS-211
"""Members of the new release never fence a node of 0.5.0 whose options have a host label.

Before `upgrade finalize`, node 2 moves to db3 with the label that the manual requires. The operator
then rolls back, starting with node 2, whose host fails. 0.5.0 has joined with the hash of the bare
address, so each new member refuses the correct options, and the node's EX lock never ends.
INTERLOCK_PREVIOUS_RELEASE is a build before 0.6.0. --control leaves the rollback out.
"""

from field_fixture import get_previous_binary
from harness import run_reproduction
from host_fixture import HostCluster
from voters_fixture import IS_CONTROL


def reproduce_bug():
    with HostCluster() as cluster:
        cluster.start_hosts(get_previous_binary())
        for name in ("disk", *cluster.node_names):
            cluster.restart_process(name)
        cluster.move_node(2, 3)
        cluster.write_options(2, 3, has_label=True)
        cluster.start_process("node-2")
        cluster.wait_until_serving()
        if not IS_CONTROL:
            cluster.restart_process("node-2", get_previous_binary())
        assert cluster.acquire_seat(2)[1]
        cluster.kill_node(2)
        is_granted = cluster.acquire_seat(0)[1]
        return not is_granted, (f"{is_granted=}; agent runs: {cluster.list_agent_runs()}; "
                                f"problems: {cluster.list_problems()}")


run_reproduction(reproduce_bug)
