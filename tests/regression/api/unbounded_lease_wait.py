# case: API-24 @race
"""After two unpolled EX grants on one lock, a conversion ignores its timeout and the 10 s bound.

The lock goes from PR to EX, PR and EX without a poll. The first two grants are polled, and the disk
service is paused. A conversion to CW with a timeout of 200 ms follows. Control: the first two
grants are polled before the third request.
"""

import signal
import subprocess
import sys
import time
from pathlib import Path

from harness import BUILD_DIRECTORY, Cluster, run_reproduction, wait_until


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
    with Cluster(2) as cluster:
        session = AttachedProcess(cluster, 0)
        lock_id = session.execute("request_lock", "@1/seat", "PR")
        assert session.execute("poll_event", 2000) == "granted PR ok"
        pending_count = 0
        for step in (
            ["EX", "PR", "poll", "poll", "EX"]
            if "--control" in sys.argv
            else ["EX", "PR", "EX", "poll", "poll"]
        ):
            if step == "poll":
                pending_count -= session.execute("poll_event", 500).startswith("granted")
            else:
                pending_count += session.execute("request_conversion", lock_id, step) == "ok"
                time.sleep(0.1)
        cluster.disk.send_signal(signal.SIGSTOP)
        assert wait_until(lambda: session.execute("is_lease_valid") == "false", 2)
        start_time = time.monotonic()
        reply = session.execute("request_conversion", lock_id, "CW", "timeout_ms=200")
        if reply != "ok":
            return (
                False,
                f"conversion to CW: expected an outcome within 10 s, actual {reply} at once",
            )
        pending_count += 1
        while pending_count and time.monotonic() - start_time < 20:
            if (event := session.wait_for_event(["granted", "failed"], 100)) != "none":
                print(f"{event} after {time.monotonic() - start_time:.1f} s")
                pending_count -= 1
        elapsed_s = time.monotonic() - start_time
        return (
            elapsed_s > 10,
            (
                "conversion to CW: expected an outcome within 10 s, "
                f"actual {'none' if pending_count else event} after {elapsed_s:.1f} s"
            ),
        )


run_reproduction(run_case)
