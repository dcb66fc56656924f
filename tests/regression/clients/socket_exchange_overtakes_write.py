# case: API-113
"""A socket connection loses CW to its own conversion to PR, while its write is in flight.

An unguarded connection holds CW, and its ASYNC conversion to PR waits for another CW holder. Still
under CW, it sends DISK.WRITE. Node 0 has a disk round trip of 200 ms. The other holder releases.
The client reads the push `granted`, and pipelines PINGs. Node 1 waits for PR. Expected: the write
completes first, so two reads under that lock are equal.

--control: the client awaits the write's reply before it sends a PING.
"""

import sys
import time

from harness import NO_REPLY, Cluster, run_reproduction


def check_write_order():
    with Cluster(2, proxied_ids=(0,)) as cluster:
        cluster.disk_proxy.round_trip_s = 0.2
        writer, other_writer, reader = (cluster.connect(node_id) for node_id in (0, 1, 1))
        other_writer.acquire_lock("table", "CW")
        assert writer.execute("DISK.UNGUARDED") == "OK"
        lock_id = writer.acquire_lock("table", "CW")
        assert writer.execute("DISK.WRITE", 0, "0") == "OK"
        writer.execute("CONVERT", lock_id, "PR", "ASYNC")
        time.sleep(0.1)
        reader.send("LOCK", "table", "PR")
        time.sleep(0.1)
        writer.send("DISK.WRITE", 0, "1")
        time.sleep(0.005)
        assert other_writer.execute("UNLOCKALL") == 1
        while writer.read_push()[0] != "granted":
            pass
        if "--control" in sys.argv:
            assert writer.read_reply() == "OK"
        writer.send("PING")
        deadline = time.monotonic() + 10
        while (reply := reader.read_reply(0.005)) == NO_REPLY and time.monotonic() < deadline:
            writer.send("PING")
            writer.receive_frames(0.005)
        assert isinstance(reply, int), f"LOCK on node 1: {reply}"
        first_byte = reader.execute("DISK.READ", 0, 1)
        time.sleep(0.5)
        second_byte = reader.execute("DISK.READ", 0, 1)
    return first_byte != second_byte, (
        f"expected: two reads under one PR lock are equal; actual: {first_byte} and {second_byte}")


run_reproduction(check_write_order)
