# case: RBD-9 @race @exclusive
"""On Ceph, a `backup` that follows an interrupted one stops the writes of every node.

A backup to a pipe gets SIGINT, as from Ctrl-C, and the operator repeats the command at once.
Meanwhile one client writes, and another prepares transactions.

Expected: locking and writing go on, and the nodes hold their writes only briefly. The limit here
is 3 s. The second backup may fail.

--control: the first backup runs to its end.
"""

import itertools
import signal
import subprocess
import threading
import time

from field_fixture import (IS_CONTROL, connect_client, create_rbd_voters, is_error, run_command,
                           start_ceph_cluster)
from harness import run_reproduction, start_thread
from support.cluster import BINARY

MAX_STALL_S = 3


def measure_commands(client, make_commands, stop_event, durations, errors):
    for number in itertools.takewhile(lambda _: not stop_event.is_set(), itertools.count()):
        start_time = time.monotonic()
        replies = [client.execute(*command, timeout_s=90) for command in make_commands(number)]
        durations.append(time.monotonic() - start_time)
        errors += filter(is_error, replies)
        time.sleep(0.05)


def make_write(_number):
    return [("LOCK", "row", "EX"), ("DISK.WRITE", 0, "sold", "row"), ("UNLOCKALL",)]


def make_prepare(number):
    return [("LOCK", f"seat/{number}", "EX"), ("TXN.PREPARE", f"sale-{number}"), ("TXN.END",)]


def reproduce_bug():
    with start_ceph_cluster() as ceph, create_rbd_voters(ceph, 2) as cluster:
        cluster.start()
        with subprocess.Popen([BINARY, "backup", "-", "--config", cluster.config_file],
                              stdout=subprocess.PIPE) as first_backup:
            assert first_backup.stdout.read(4096)
            if not IS_CONTROL:
                first_backup.send_signal(signal.SIGINT)
            first_backup.stdout.read()
        stop_event, durations, errors = threading.Event(), [], []
        threads = [start_thread(measure_commands, connect_client(cluster, node_id), make_commands,
                                stop_event, durations, errors)
                   for node_id, make_commands in enumerate((make_write, make_prepare))]
        time.sleep(0.5)
        result = run_command(cluster, "backup", cluster.directory / "backup.img")
        stop_event.set()
        for thread in threads:
            thread.join()
        return (max(durations) > MAX_STALL_S or bool(errors),
                f"longest transaction: {max(durations):.1f} s; errors: {errors[:2]}; the second "
                f"backup exits with {result.returncode} {result.stderr.strip()}")


run_reproduction(reproduce_bug)
