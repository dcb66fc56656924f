# case: API-23 @race
"""cancel_requests() misses the conversion of a lock from Transaction::attach() while the lease has
lapsed.

Control: the transaction requests the lock itself.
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
    is_control = "--control" in sys.argv
    with Cluster(2) as cluster:
        session = AttachedProcess(cluster, 0)
        lock_id = session.execute(
            "request_lock", "@1/seat", "PR", "in_transaction" if is_control else ""
        )
        assert session.execute("poll_event", 2000) == "granted PR ok"
        assert is_control or session.execute("attach_lock", lock_id) == "ok"
        assert session.execute("request_conversion", lock_id, "EX") == "ok"
        time.sleep(0.1)
        cluster.disk.send_signal(signal.SIGSTOP)
        assert wait_until(lambda: session.execute("is_lease_valid") == "false", 2)
        assert session.execute("poll_event", 100) == "none"
        session.execute("cancel_requests")
        event = session.wait_for_event(["granted", "failed"], 3000)
        has_fault = not event.endswith("cancelled")
        if event == "none":
            cluster.disk.send_signal(signal.SIGCONT)
            event = (
                "no event for 3 s, and"
                f" {session.wait_for_event(['granted', 'failed'], 3000)!r} after the outage"
            )
        return has_fault, f"after cancel_requests(): expected cancelled, actual {event}"


run_reproduction(run_case)
