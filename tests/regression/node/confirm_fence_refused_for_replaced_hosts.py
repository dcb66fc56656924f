# case: NODE-104
"""With fence agents, a cluster whose nodes have all crashed never starts on replacement hosts, and
`confirm-fence` is refused.

Both nodes are killed, and restart at new addresses, as in "Replace a node's host". Each waits for
the fence of its previous incarnation, which no member is left to run. Expected: the nodes join, at
the latest after one `interlock confirm-fence` for each fence that `status` lists, and no such
command is refused while its fence is pending. With --control, node 1 keeps its address.
"""

import sys

from harness import Cluster, run_reproduction, wait_until

NODE_IDS = (0, 1)


def replace_config_text(cluster, old_text, new_text):
    for name in ("disk", *NODE_IDS):
        path = cluster.get_config_path(name)
        path.write_text(path.read_text().replace(old_text, new_text))


def run_case():
    cluster = Cluster(len(NODE_IDS))
    replace_config_text(cluster, "[[node]]", '[[node]]\nfence_agent = "/bin/true"')
    # Skips the harness's health check, whose connections would make the nodes await this script.
    cluster.embedded_ids = (None,)

    def is_healthy():
        return cluster.run_operator_command("status").returncode == 0

    def is_fence_listed(node_id):
        return f"confirm-fence {node_id}`" in cluster.run_operator_command("status").stdout

    with cluster:
        assert wait_until(is_healthy, 20)
        for node_id in NODE_IDS:
            cluster.pause_node(node_id)
        for node_id in NODE_IDS:
            cluster.stop_node(node_id)
        for port in cluster.node_ports[:1] if "--control" in sys.argv else cluster.node_ports:
            replace_config_text(cluster, f"127.0.0.1:{port}", f"127.0.0.2:{port}")
        for node_id in NODE_IDS:
            cluster.start_node(node_id)
        unconfirmed_ids, errors = set(NODE_IDS), []

        def confirm_listed_fences():
            for node_id in filter(is_fence_listed, sorted(unconfirmed_ids)):
                unconfirmed_ids.remove(node_id)
                result = cluster.run_operator_command("confirm-fence", node_id)
                # A member that has joined runs the agent, which can end the fence first.
                if result.returncode != 0 and is_fence_listed(node_id):
                    errors.append(f"exit_status={result.returncode}: {result.stderr.strip()}")
            return is_healthy()

        has_started = wait_until(confirm_listed_fences, 20)
        print(cluster.run_operator_command("status").stdout)
        return (not has_started or bool(errors),
                f"expected a start and no refusal; actual: {has_started=}, confirm-fence: {errors}")


run_reproduction(run_case)
