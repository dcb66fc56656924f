# case: REC-12 @race
"""A recovery is assigned to a node whose handler process is down, although another node has one.

Control: both handler processes run.
"""

import subprocess
import sys
import time
from pathlib import Path

from harness import BUILD_DIRECTORY, Cluster, run_reproduction


class AttachedProcess:
    """A process that runs attached_driver.cpp on the socket of node_id."""

    def __init__(self, cluster, node_id):
        program = cluster.directory / "attached_driver"
        if not program.exists():
            library_directory = BUILD_DIRECTORY / "lib"
            subprocess.run(
                [
                    "c++",
                    "-std=c++20",
                    Path(__file__).parents[1] / "fixtures/attached_driver.cpp",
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
            "attached",
            program,
            cluster.directory / f"node-{node_id}.sock",
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            bufsize=1,
        )
        assert self.process.stdout.readline() == "ready\n", cluster.read_log("attached")

    def execute(self, *words):
        print(*words, file=self.process.stdin, flush=True)
        return self.process.stdout.readline().strip()

    def wait_for_event(self, event_types, timeout_ms):
        """Return the first event whose type is in event_types, or "none" after timeout_ms without
        an event."""
        while (event := self.execute("poll_event", timeout_ms)) != "none" and event.split()[
            0
        ] not in event_types:
            pass
        return event


def run_case():
    with Cluster(3, extra_config="[sessions]\nhas_recovery_handler = true\n") as cluster:
        handlers = [AttachedProcess(cluster, node_id) for node_id in (0, 1)]
        for handler in handlers:
            assert handler.execute("subscribe_membership") == "ok"
        writer = cluster.connect(2)
        writer.acquire_lock("@1/seat", "EX")
        if "--control" not in sys.argv:
            handlers.pop(0).process.kill()
        time.sleep(2)
        cluster.stop_node(2)
        start_time = time.monotonic()
        client = cluster.connect(1)
        while (elapsed_s := time.monotonic() - start_time) < 25:
            for handler in handlers:
                if handler.wait_for_event(["recovery_requested"], 50) != "none":
                    assert handler.execute("complete_recovery") == "ok"
            if isinstance(client.execute("LOCK", "@1/seat", "EX", "TIMEOUT", 200), int):
                return False, f"expected a recovery within 25 s, actual after {elapsed_s:.1f} s"
        print(cluster.run_operator_command("status").stdout)
        return True, "expected a recovery by the handler of node 1 within 25 s, actual none"


run_reproduction(run_case)
