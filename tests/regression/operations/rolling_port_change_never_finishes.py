# case: OPS-16
# case: OPS-16 --one-edit
"""O17, O20: "Change a setting" waits forever after the first restart, if two nodes' ports change.

The script changes one address in every file, restarts that node, and waits for `status` to exit
with 0, before it changes the next address. --one-edit changes both before the first restart.
--control: only the first node's port changes.
"""

import signal
import sys

from harness import Cluster, find_free_ports, run_reproduction, wait_until
from operator_fixture import IS_CONTROL, edit_configs, is_healthy


def change_ports():
    with Cluster(2) as cluster:
        is_step_finished = True
        changes = list(zip(cluster.node_ports, find_free_ports(1 if IS_CONTROL else 2)))
        for node_id, change in enumerate(changes):
            for old_port, new_port in changes if "--one-edit" in sys.argv else [change]:
                edit_configs(cluster, f':{old_port}"', f':{new_port}"')
            cluster.stop_node(node_id, signal.SIGTERM)
            cluster.start_node(node_id)
            is_step_finished &= bool(wait_until(lambda: is_healthy(cluster), 5))
        print(cluster.run_operator_command("status").stdout)
        return not is_step_finished, f"expected: status exits with 0; actual: {is_step_finished=}"


run_reproduction(change_ports)
