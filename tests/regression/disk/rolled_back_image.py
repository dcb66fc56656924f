# case: DISK-9 --case killed @race
# case: DISK-9 --case paused @race
"""An image that lacks a confirmed write is served after a rollback of the disk's host.

The image and disk.state return to their content before the last write. The nodes' state files are
not changed.
--case paused   The writer's node is paused after the confirmation. Another node reads the old
bytes.
--case killed   The writer's node is killed after the confirmation, and restarts. Nothing ever
refuses the image.
Control: the faults come 300 ms after the confirmation. The default is both cases, with 6 attempts
each.
"""

import argparse
import contextlib
import time

from harness import Cluster, ErrorReply, run_reproduction

SNAPSHOT_SIZE = (128 + 4) << 10


def read_seat(cluster, node_id):
    with contextlib.suppress(OSError):
        client = cluster.connect(node_id)
        if isinstance(client.execute("LOCK", "@0/seat", "PR", "TIMEOUT", 3000, timeout_s=4), int):
            reply = client.execute("DISK.READ", 0, 4, timeout_s=2)
            return reply.get_code() if isinstance(reply, ErrorReply) else reply
    return "refused"


def run_attempt(case, is_control):
    with Cluster(2) as cluster:
        writer = cluster.connect(1)
        writer.acquire_lock("@0/seat", "EX")
        time.sleep(0.5)
        assert writer.execute("DISK.WRITE", 0, "free", "@0/seat") == "OK"
        snapshot = {}
        for file_name in ("disk.img", "disk.state"):
            with open(cluster.directory / file_name, "rb") as file:
                snapshot[file_name] = file.read(SNAPSHOT_SIZE)
        assert writer.execute("DISK.WRITE", 0, "sold", "@0/seat") == "OK"
        assert writer.execute("UNLOCKALL") == 1
        time.sleep(0.3 if is_control else 0)
        cluster.disk.kill()
        (cluster.pause_node if case == "paused" else cluster.stop_node)(1)
        cluster.disk.wait()
        for file_name, content in snapshot.items():
            with open(cluster.directory / file_name, "r+b") as file:
                file.write(content)
        cluster.start_disk()
        if case == "killed":
            cluster.start_node(1)
            time.sleep(3)
        return read_seat(cluster, 1 if case == "killed" else 0)


def run_cases():
    parser = argparse.ArgumentParser()
    parser.add_argument("--control", action="store_true")
    parser.add_argument("--case", choices=["paused", "killed"], action="append")
    arguments = parser.parse_args()
    results = {
        case: [run_attempt(case, arguments.control) for _ in range(6)]
        for case in arguments.case or ["paused", "killed"]
    }
    has_fault = any("free" in values for values in results.values())
    return (
        has_fault,
        f"read after the confirmed write: expected 'sold' or a refusal, actual {results}",
    )


run_reproduction(run_cases)
