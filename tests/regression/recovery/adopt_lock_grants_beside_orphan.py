# case: REC-9 @race
"""adopt_lock() on a failed keeper's orphan leaves two EX holders on one resource.

Node 2 keeps an EX orphan on "row", and is killed. list_retained_locks() reports it as a persistent
EX lock, like any other. The handler adopts it and completes the recovery. The adoption must either
fail, or take the lock over.

--control leaves the persistent lock with its connection, so it is no orphan when node 2 is killed.
"""

import subprocess
import sys
import time
from pathlib import Path

from harness import BUILD_DIRECTORY, Cluster, run_reproduction, wait_until

IS_CONTROL = "--control" in sys.argv
HANDLER_CONFIG = "[sessions]\nhas_recovery_handler = true\n"


class RecoveryHandler:
    """Runs recovery_handler.cpp as a process that is attached to node_id."""

    def __init__(self, cluster, node_id):
        program = cluster.directory / "recovery_handler"
        if not program.exists():
            library_directory = BUILD_DIRECTORY / "lib"
            subprocess.run(
                [
                    "c++",
                    "-std=c++20",
                    Path(__file__).parents[1] / "fixtures/recovery_handler.cpp",
                    "-Iinclude",
                    f"-L{library_directory}",
                    f"-Wl,-rpath,{library_directory}",
                    "-linterlock",
                    "-o",
                    program,
                ],
                check=True,
            )
        self.process = cluster.start_process(
            f"handler-{node_id}",
            program,
            cluster.directory / f"node-{node_id}.sock",
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            bufsize=1,
        )
        assert (
            self.process.stdout.readline() == "ready\n"
        ), f"the handler of node {node_id} did not attach"

    def run_commands(self, line):
        self.process.stdin.write(line + "\n")
        return self.process.stdout.readline().strip()


def reproduce():
    with Cluster(3, extra_config=HANDLER_CONFIG) as cluster:
        handler = RecoveryHandler(cluster, 0)
        client = cluster.connect(2)
        client.acquire_lock("row", "EX", "PERSISTENT")
        if not IS_CONTROL:
            assert client.execute("TXN.END", "ORPHAN") == 1
        cluster.stop_node(2)
        incarnation = handler.run_commands("wait_for_recovery 10000")
        assert incarnation.startswith("2 "), incarnation
        print("list_retained_locks:", handler.run_commands(f"list_retained_locks {incarnation}"))
        print("adopt_lock:", handler.run_commands("adopt_lock row EX"))
        assert handler.run_commands(f"complete_recovery {incarnation}") == "ok"
        assert wait_until(
            lambda: "recovery_pending" not in cluster.run_operator_command("status").stdout, 10
        )
        time.sleep(1)
        holders = [
            dict(zip(fields[::2], fields[1::2]))
            for fields in cluster.connect(1).execute("LOCK.QUERY", "row")
        ]
        print(*holders, sep="\n")
        holder_count = sum(
            holder["held_mode"] == "EX" and not holder["is_retained"] for holder in holders
        )
        return (
            holder_count != 1,
            f"expected: 1 holder in EX after the recovery; actual: {holder_count}",
        )


run_reproduction(reproduce)
