# case: DISK-102
"""V7, V8: a node that was idle since a snapshot confirms writes on the reverted storage.

A snapshot of the storage is taken while both nodes run. Node 0 sells the seat with a durable write.
The storage is then reverted in place, with no change of the voters.
Node 1 has not written since the snapshot. It makes 20 durable writes elsewhere, each with a stamp,
and then reads the seat under EX and sells it if it is free.

Expected: "after a reversion in place, a running node reads old data until its next stamp". So node
1 confirms no write on the storage that lacks node 0's stamps, and the seat is not sold twice.

--control: node 1 also makes one durable write between the snapshot and the reversion.
"""

import contextlib
import os
import time

from harness import run_reproduction
from voters_fixture import IS_CONTROL, Deployment

SEAT_OFFSET, OTHER_OFFSET = 4096, 8192
WRITE_COUNT = 20


def take_snapshot(path):
    """Returns (offset, bytes) of each allocated range."""
    ranges, offset = [], 0
    with open(path, "rb", buffering=0) as file, contextlib.suppress(OSError):
        while True:
            offset = os.lseek(file.fileno(), offset, os.SEEK_DATA)
            size = os.lseek(file.fileno(), offset, os.SEEK_HOLE) - offset
            ranges.append((offset, os.pread(file.fileno(), size, offset)))
            offset += size
    return ranges


def revert_in_place(path, snapshot):
    with open(path, "r+b", buffering=0) as file:
        for offset, content in snapshot:
            os.pwrite(file.fileno(), content, offset)


def write_under_lock(client, name, offset, value):
    """Returns the reply to the write, or the first error."""
    try:
        if not isinstance(reply := client.execute("LOCK", name, "EX"), int):
            return reply
        reply = client.execute("DISK.WRITE", offset, value, name)
        client.execute("UNLOCKALL")
        return reply
    except OSError as error:
        return repr(error)


def sell_seat_twice():
    with Deployment(2, disk_settings='size = "1MiB"\n') as cluster:
        cluster.start_cluster()
        device_path = cluster.directory / "disk.dev"
        first, second = cluster.connect(0), cluster.connect(1)
        assert write_under_lock(first, "seat", SEAT_OFFSET, "FREE") == "OK"
        assert write_under_lock(second, "other", OTHER_OFFSET, "0") == "OK"
        time.sleep(2)  # Each change of the record after the start is stamped by both nodes.
        snapshot = take_snapshot(device_path)
        assert write_under_lock(first, "seat", SEAT_OFFSET, "ANNA") == "OK"
        if IS_CONTROL:
            assert write_under_lock(second, "other", OTHER_OFFSET, "1") == "OK"
        revert_in_place(device_path, snapshot)

        confirmed_count = 0
        while confirmed_count < WRITE_COUNT and write_under_lock(
                second, "other", OTHER_OFFSET, "2") == "OK":
            confirmed_count += 1
            time.sleep(0.1)
        content = sale_reply = None
        with contextlib.suppress(OSError):
            if isinstance(second.execute("LOCK", "seat", "EX"), int):
                content = second.execute("DISK.READ", SEAT_OFFSET, 4)
            if content == "FREE":
                sale_reply = second.execute("DISK.WRITE", SEAT_OFFSET, "BORA", "seat")
        return confirmed_count > 0 or sale_reply == "OK", (
            f"expected: no confirmed write after the reversion; actual: {confirmed_count} writes, "
            f"the sold seat reads {content!r}, its second sale gets {sale_reply!r}, and `status` "
            f"exits with {cluster.run_command('status').returncode}")


run_reproduction(sell_seat_twice)
