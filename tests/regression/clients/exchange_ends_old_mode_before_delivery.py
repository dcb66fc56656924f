# case: CLIENT-21
"""On the socket, a conversion between CW and PR ends the old mode before its delivery.

Trigger: no fault. A client requests the conversion without waiting, and continues to use its old
mode before it receives the grant. Another node meanwhile gets a mode that the old mode excludes.
--control converts to PW, which includes the old mode.
"""

import sys
import time

from harness import Cluster, run_reproduction

import interlock

IS_CONTROL = "--control" in sys.argv


def check_socket_reader(cluster):
    """Return whether a write lands while a PR holder has not read its `granted` push."""
    reader, writer = cluster.connect(0), cluster.connect(1)
    lock_id = reader.acquire_lock("table/fares", "PR")
    reader.send("CONVERT", lock_id, "PW" if IS_CONTROL else "CW", "ASYNC")
    writer.execute("LOCK", "table/fares", "CW", "TIMEOUT", 200)
    return writer.execute("DISK.WRITE", 0, "new", "table/fares") == "OK"


def check_python_writer(cluster):
    """Return whether a CW holder's write before wait_for_grant() lands under another PR lock."""
    with (interlock.Client(cluster.directory / "node-0.sock") as writer,
          interlock.Client(cluster.directory / "node-1.sock") as reader):
        lock = writer.acquire("table/seats", "CW")
        lock.request_conversion("PW" if IS_CONTROL else "PR")
        time.sleep(0.05)
        try:
            with reader.acquire("table/seats", "PR", no_wait=True):
                first_bytes = reader.read_disk(4096, 4)
                writer.write_disk(4096, b"sold")
                return reader.read_disk(4096, 4) != first_bytes
        except interlock.ConflictError:
            return False


def run_scenario():
    with Cluster(2) as cluster:
        results = {"socket": check_socket_reader(cluster), "python": check_python_writer(cluster)}
    return any(results.values()), f"write under another PR lock: expected none, actual {results}"


run_reproduction(run_scenario)
