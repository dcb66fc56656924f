# case: RBD-9 @race @exclusive
"""A1, C5: after an interrupted backup on RBD, the next one stops the writes of every node for 30 s.

The first `interlock backup -` gets SIGINT while it copies, and a second backup follows. Each node
writes meanwhile, and one session prepares transactions. Expected: writing goes on, or the second
backup fails. The limit for a write is 3 s.

--control: the first backup completes.
"""

import itertools
import signal
import subprocess
import sys
import threading
import time

from ceph_fixture import OBJECT_SIZE, create_rbd_cluster, start_ceph_cluster, write_under_lock
from harness import run_reproduction, start_thread
from support.cluster import BINARY, run_interlock
from support.resp import get_error_code

MAX_WRITE_TIME_S = 3


def repeat_backup():
    with start_ceph_cluster() as ceph, create_rbd_cluster(ceph, 2) as cluster:
        cluster.start()
        with subprocess.Popen([BINARY, "backup", "-", "--config", cluster.config_file],
                              stdout=subprocess.PIPE) as backup:
            assert len(backup.stdout.read(1 << 20)) == 1 << 20
            if "--control" not in sys.argv:
                backup.send_signal(signal.SIGINT)
            backup.stdout.read()
        stop_event, write_times_s, prepare_errors = threading.Event(), [], []

        def write_blocks(node_id):
            client = cluster.connect(node_id)
            while not stop_event.wait(0.01):
                start_time = time.monotonic()
                write_under_lock(client, node_id * OBJECT_SIZE, "sold")
                write_times_s.append(time.monotonic() - start_time)

        def prepare_transactions():
            client = cluster.connect(1)
            for number in itertools.takewhile(lambda _: not stop_event.wait(0.01),
                                              itertools.count()):
                replies = client.run_pipeline(
                    [("LOCK", f"row/{number}", "EX"), ("TXN.PREPARE", number), ("TXN.END",)])
                prepare_errors.extend(filter(None, map(get_error_code, replies)))

        threads = [start_thread(write_blocks, 0), start_thread(write_blocks, 1),
                   start_thread(prepare_transactions)]
        time.sleep(0.5)
        result = run_interlock("backup", cluster.directory / "backup",
                               "--config", cluster.config_file, timeout=120)
        assert all(thread.is_alive() for thread in threads), "a session has failed"
        stop_event.set()
        for thread in threads:
            thread.join()
    return max(write_times_s) > MAX_WRITE_TIME_S, (
        f"expected: each write takes at most {MAX_WRITE_TIME_S} s; actual: "
        f"{max(write_times_s):.1f} s, errors of prepared transactions: {prepare_errors}, "
        f"exit status of the backup: {result.returncode}")


run_reproduction(repeat_backup)
