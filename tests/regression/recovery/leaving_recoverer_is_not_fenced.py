# case: REC-2 @race
"""A node that leaves during its recovery handler's replay is not fenced by its agent.

The database writes to storage of its own, here a file. Each node has a mock fence agent, and the
storage refuses the writes of a host for which the agent has run with action=off.

1. Node 2 holds "seat" in EX, and is killed. Its agent runs, and node 0's handler is asked to replay
its log.
2. The handler checks the lease, and is delayed before its write.
3. An operator stops node 0 with SIGTERM.
4. Node 1's handler replays the log and completes. A client of node 1 gets EX, writes, and commits.
5. The write of node 0's handler reaches the storage, which must refuse it.

--control stops node 0 with SIGKILL.
"""

import signal
import sys
import time

from harness import Cluster, run_reproduction
from recovery_fixture import RecoveryHandler

IS_CONTROL = "--control" in sys.argv
HANDLER_CONFIG = "[sessions]\nhas_recovery_handler = true\n"
AGENT_SOURCE = """#!/bin/sh
eval "$(cat)"
echo "$action" > "$state_file"
"""


class AgentCluster(Cluster):
    def __init__(self, node_count):
        super().__init__(node_count, extra_config=HANDLER_CONFIG)
        agent_path = self.directory / "agent"
        agent_path.write_text(AGENT_SOURCE)
        agent_path.chmod(0o755)
        for node_id in range(node_count):
            (self.directory / f"{node_id}.fence").write_text(
                f"state_file={self.directory}/{node_id}.access\n"
            )
            settings = f'fence_agent = "{agent_path}"\nfence_options_file = "{node_id}.fence"\n'
            for config_path in self.directory.glob("config-*.toml"):
                config_path.write_text(
                    config_path.read_text().replace(
                        f"\nid = {node_id}\n", f"\nid = {node_id}\n{settings}"
                    )
                )

    def write_storage(self, node_id, text):
        """Return False if the host of node_id is fenced."""
        has_access = (self.directory / f"{node_id}.access").read_text() == "on\n"
        if has_access:
            (self.directory / "storage").write_text(text)
        return has_access


def reproduce():
    with AgentCluster(3) as cluster:
        first_handler, second_handler = RecoveryHandler(cluster, 0), RecoveryHandler(cluster, 1)
        failed_client = cluster.connect(2)
        failed_client.acquire_lock("seat", "EX")
        assert cluster.write_storage(2, "half written")
        cluster.stop_node(2)
        incarnation = first_handler.run_commands("wait_for_recovery 10000")
        assert incarnation.startswith("2 "), incarnation
        lease_check_time = time.monotonic()
        remaining_lease_ms = int(first_handler.run_commands("get_remaining_lease_ms"))

        cluster.nodes[0].send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGTERM)
        client = cluster.connect(1)
        deadline = time.monotonic() + 20
        while time.monotonic() < deadline:
            requested_incarnation = second_handler.run_commands("wait_for_recovery 5")
            if requested_incarnation == incarnation:
                assert cluster.write_storage(1, "free")
            if requested_incarnation != "none":
                assert (
                    second_handler.run_commands(f"complete_recovery {requested_incarnation}")
                    == "ok"
                )
            if isinstance(client.execute("LOCK", "seat", "EX", "TIMEOUT", 20), int):
                break
        else:
            return (
                False,
                (
                    "expected: no lost write; actual: the lock stays retained while the first"
                    " handler can write"
                ),
            )
        grant_delay_ms = (time.monotonic() - lease_check_time) * 1000
        assert cluster.write_storage(1, "sold") and client.execute("TXN.END") == 1

        is_accepted = cluster.write_storage(0, "free")
        print(
            f"node 0's handler read a lease of {remaining_lease_ms} ms; node 1 got EX"
            f" {grant_delay_ms:.0f} ms later"
        )
        print(f"node 0's fence agent has {'not ' if is_accepted else ''}run")
        stored_text = (cluster.directory / "storage").read_text()
        return (
            stored_text != "sold",
            f"expected: the storage has the committed 'sold'; actual: '{stored_text}'",
        )


run_reproduction(reproduce)
