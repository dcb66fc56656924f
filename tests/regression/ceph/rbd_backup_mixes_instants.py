# case: RBD-2 @race @exclusive
"""C5, A1, X13: a backup on RBD has a write, and lacks an earlier confirmed write.

Node 0 writes a rising counter. Sessions of node 1 write copies of its last confirmed value. So at
no instant does a copy exceed the counter. `interlock backup` runs repeatedly, while 30% of the
packets from one OSD to node 1 are lost. That OSD has the image's header. The first backup with such
a copy is restored, and read through a node.

--no-loss: no packet is dropped.
--control: the writers wait during each backup.
"""

import contextlib
import subprocess
import sys
import threading
import time

from ceph_fixture import (BACKUP_DATA_OFFSET, OBJECT_SIZE, create_rbd_cluster,
                          format_with_separate_header, list_local_ports, restore_backup,
                          start_ceph_cluster, write_under_lock)
from harness import run_reproduction, start_thread
from support.cluster import TOLERANT_TIMING, run_interlock

DURATION_S = 40
VALUE_SIZE = 8
COUNTER_OFFSET = OBJECT_SIZE
OBJECT_COUNT = 5


def drop_packets(osd_port, process):
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input=(
        "table ip loss {\nchain input {\ntype filter hook input priority 0\n"
        f"tcp sport {osd_port} tcp dport {list_local_ports(process)} "
        "numgen random mod 100 < 30 drop\n}\n}\n"))


def read_values(read_value, copy_offsets):
    return read_value(COUNTER_OFFSET), max(map(read_value, copy_offsets))


def back_up_under_load():
    with (start_ceph_cluster() as ceph,
          create_rbd_cluster(ceph, 2, OBJECT_COUNT * OBJECT_SIZE, TOLERANT_TIMING) as cluster):
        osd_port, first_offset = format_with_separate_header(ceph, cluster, range(2, OBJECT_COUNT))
        copy_offsets = [first_offset + index * 4096 for index in range(8)]
        for node_id in cluster.node_ids:
            cluster.start_node(node_id)
        stop_event, confirmed_value = threading.Event(), 0
        locks = {offset: threading.Lock() for offset in (COUNTER_OFFSET, *copy_offsets)}

        def write_values(client, offset):
            nonlocal confirmed_value
            while not stop_event.wait(0.001):
                with locks[offset]:
                    value = confirmed_value + (offset == COUNTER_OFFSET)
                    write_under_lock(client, offset, b"%0*d" % (VALUE_SIZE, value))
                    if offset == COUNTER_OFFSET:
                        confirmed_value = value

        def read_backup_value(offset):
            with backup_file.open("rb") as file:
                file.seek(BACKUP_DATA_OFFSET + offset)
                return int(file.read(VALUE_SIZE))

        for offset in locks:
            write_under_lock(cluster.connect(1), offset, b"0" * VALUE_SIZE)
        threads = [start_thread(write_values, cluster.connect(int(offset in copy_offsets)), offset)
                   for offset in locks]
        if "--no-loss" not in sys.argv:
            drop_packets(osd_port, cluster.nodes[1])
        backup_file = cluster.directory / "backup"
        backup_count, counter, copy, deadline = 0, 0, 0, time.monotonic() + DURATION_S
        while copy <= counter and time.monotonic() < deadline:
            backup_file.unlink(missing_ok=True)
            with contextlib.ExitStack() as stack:
                for lock in locks.values() if "--control" in sys.argv else []:
                    stack.enter_context(lock)
                result = run_interlock("backup", backup_file, "--config", cluster.config_file)
            if result.returncode == 0:
                backup_count += 1
                counter, copy = read_values(read_backup_value, copy_offsets)
            time.sleep(0.05)
        assert all(thread.is_alive() for thread in threads), "a writer has failed"
        assert backup_count != 0, result
        subprocess.run(["nft", "flush", "ruleset"], check=True)
        stop_event.set()
        for thread in threads:
            thread.join()
        if copy > counter:
            restore_backup(ceph, cluster, backup_file)
            client = cluster.connect(0)
            counter, copy = read_values(
                lambda offset: int(client.run_command("DISK.READ", offset, VALUE_SIZE)),
                copy_offsets)
    return copy > counter, (f"expected: no copy exceeds the counter; actual in backup "
                            f"{backup_count}: counter {counter}, highest copy {copy}")


run_reproduction(back_up_under_load)
