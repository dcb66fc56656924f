# case: OPS-14
"""O11, X2: `interlock node` exits with 1 for configuration errors, and accepts key mode 740.

With status 1, the shipped unit restarts the node every second.
--control tries only an unknown key, which gives 2.
"""

import signal

from harness import Cluster, run_reproduction, wait_until
from operator_fixture import IS_CONTROL

EDITS = {
    "cluster_id": ('"stress"', '"other"'),
    "missing_fence_agent": ("\nid = 1\n", '\nid = 1\nfence_agent = "./missing"\n'),
}


def run_node(cluster):
    """Returns the exit status of node 1, or None if it runs for 3 s."""
    cluster.start_node(1)
    wait_until(lambda: cluster.nodes[1].poll() is not None, 3)
    exit_status = cluster.nodes[1].poll()
    cluster.stop_node(1, signal.SIGTERM)
    return exit_status


def start_with_errors():
    with Cluster(2) as cluster:
        cluster.stop_node(1, signal.SIGTERM)
        config_path, exit_statuses = cluster.get_config_path(1), {}
        config_text = config_path.read_text()
        edits = {"unknown_key": ("[disk]", "unknown = 1\n[disk]")} if IS_CONTROL else EDITS
        for case, edit in edits.items():
            config_path.write_text(config_text.replace(*edit))
            exit_statuses[case] = run_node(cluster)
        config_path.write_text(config_text)
        (cluster.directory / "cluster.key").chmod(0o644 if IS_CONTROL else 0o740)
        is_mode_accepted = run_node(cluster) is None
        return is_mode_accepted or set(exit_statuses.values()) != {2}, (
            f"exit statuses: expected 2, actual {exit_statuses}; {is_mode_accepted=}")


run_reproduction(start_with_errors)
