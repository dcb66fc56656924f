# case: REC-3 @race
"""An attached handler follows embedding.md (adopt, complete_recovery, repair) and dies before the
repair.

Another session is then granted the lock and reads the unrepaired data, and no handler is asked to
repair it.
Control: the handler dies before complete_recovery().
"""

import contextlib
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
        assert writer.execute("DISK.WRITE", 0, "torn", "@1/seat") == "OK"
        cluster.stop_node(2)
        assert handlers[0].wait_for_event(["recovery_requested"], 5000) != "none"
        assert handlers[0].execute("adopt_lock", "@1/seat", "EX").isdigit()
        assert handlers[0].wait_for_event(["granted", "failed"], 5000).startswith("granted")
        if "--control" not in sys.argv:
            handlers[0].execute("complete_recovery")
        time.sleep(0.5)
        reader = cluster.connect(1)
        assert not isinstance(reader.execute("LOCK", "@1/seat", "PR", "TIMEOUT", 300), int)
        handlers[0].process.kill()
        handlers[0].process.wait()
        time.sleep(0.2)
        del handlers[0]
        with contextlib.suppress(AssertionError):  # Node 0 may have fenced itself.
            handlers.append(AttachedProcess(cluster, 0))
            handlers[-1].execute("subscribe_membership")
        reply = reader.execute("LOCK", "@1/seat", "PR", "TIMEOUT", 2000)
        is_granted = isinstance(reply, int)
        request_count = sum(
            handler.wait_for_event(["recovery_requested"], 500) != "none" for handler in handlers
        )
        outcome = (
            f"granted, data {reader.execute('DISK.READ', 0, 4)!r}"
            if is_granted
            else reply.get_code()
        )
        return (
            is_granted,
            (
                f"PR before the repair: expected no grant, actual {outcome}; new recovery requests:"
                f" {request_count}"
            ),
        )


run_reproduction(run_case)
