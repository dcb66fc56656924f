# case: DISK-107 @race
"""V8, X8: with `san`, a write to the lock log is confirmed although a failed flush has dropped it.

The LUN has a write cache. While 8 sessions prepare transactions, 20 flushes fail with EIO, and each
drops the unflushed writes. Then the LUN works again, and the keeper of the lock log is killed.
Expected: its successor has each confirmed transaction. It needs /dev/fuse and a loop device.

--failure-count N: N flushes fail instead of 20.
--control: no flush fails.
"""

import contextlib
import itertools
import re
import sys
import threading
import time

from ceph_cached_lun import attach_cached_lun
from ceph_fixture import create_san_cluster
from harness import run_reproduction, start_thread, wait_until
from support.prepared_load import list_global_ids
from support.resp import get_error_code

SESSION_COUNT = 8
FAILURE_COUNT = (int(sys.argv[sys.argv.index("--failure-count") + 1])
                 if "--failure-count" in sys.argv else 20)


def prepare_through_flush_errors():
    with attach_cached_lun() as (device, lun), create_san_cluster(2, device) as cluster:
        cluster.start_disk()
        cluster.start_node(0)
        cluster.start_node(1)
        stop_event, confirmed_ids, numbers = threading.Event(), set(), itertools.count()

        def prepare_transactions(client):
            with contextlib.suppress(EOFError, OSError):
                while not stop_event.is_set():
                    global_id = f"xa/{next(numbers)}"
                    _, reply, _ = client.run_pipeline([
                        ("LOCK", global_id, "EX"), ("TXN.PREPARE", global_id),
                        ("TXN.END", "ORPHAN")])
                    if get_error_code(reply) is None:
                        confirmed_ids.add(global_id)
                    else:
                        time.sleep(0.01)

        threads = [start_thread(prepare_transactions, cluster.connect(1))
                   for _ in range(SESSION_COUNT)]
        assert wait_until(lambda: len(confirmed_ids) >= 20, 20)
        lun.failure_count.value = 0 if "--control" in sys.argv else FAILURE_COUNT
        wait_until(lambda: lun.failure_count.value == 0, 15)
        lun.failure_count.value = 0
        time.sleep(0.3)
        stop_event.set()
        for thread in threads:
            thread.join()
        client = cluster.connect(1)
        cluster.kill_nodes(0)
        assert wait_until(lambda: "evicted" in cluster.read_log("node-1"), 20)
        try:
            lost_ids = confirmed_ids - set(list_global_ids(client))
        except (EOFError, ConnectionError):
            cluster.nodes[1].wait(10)
            damage = re.search("the lock log is damaged.*", cluster.read_log("node-1"))
            assert damage, cluster.read_log("node-1")
            return True, f"expected: {len(confirmed_ids)} transactions; actual: {damage[0]}"
    return bool(lost_ids), (
        f"expected: {len(confirmed_ids)} transactions; actual: {len(lost_ids)} are lost")


run_reproduction(prepare_through_flush_errors)
