# case: DISK-170 @loop
"""With `local`, a node that starts after a writeback error reads bytes that the storage lacks.

The volume is thin, and its pool is full during a durable write, which fails. The node restarts once
the pool has room. Expected: what it then reads, and confirms with a durable write, is still there
after the volume has been mounted again. --control: the pool has room throughout.
"""

import subprocess

from field_fixture import (IS_CONTROL, connect_client, create_voters, execute_checked, is_error,
                           start_nodes, stop_nodes, write_data)
from harness import run_reproduction
from operator_fixture import enter_mount_namespace, run_command

DISK_TABLE = '[disk]\nbackend = "local"\ndevice_file = "volume/disk.dev"\nsize = "4MiB"\n'
OFFSET = 3 << 20
SETTINGS = "[timing]\nlease_period_ms = 2000\nsuspicion_timeout_ms = 10000\n"


def read_seat(cluster):
    client = connect_client(cluster, 0)
    client.acquire_lock("seat", "PR")
    return execute_checked(client, "DISK.READ", OFFSET, 4)


def read_after_writeback_error():
    with create_voters(1, DISK_TABLE) as cluster:
        cluster.write_settings(SETTINGS)
        pool, volume = cluster.directory / "pool", cluster.directory / "volume"
        pool.mkdir()
        volume.mkdir()
        run_command("mount", "-t", "tmpfs", "-o", "size=128m", "tmpfs", pool)
        run_command("mkfs.ext4", "-q", "-b", 4096, "-O", "^has_journal", pool / "device", "112m")
        run_command("mount", "-o", "loop", pool / "device", volume)
        try:
            cluster.start()
            client = connect_client(cluster, 0)
            write_data(client, 0, "head")
            # The file system maps the block, and the pool then releases it.
            write_data(client, OFFSET, "MARK" * 1024)
            run_command("sync", "--file-system", volume)
            block_offset = (pool / "device").read_bytes().index(b"MARK" * 1024)
            run_command("fallocate", "--punch-hole", "--offset", block_offset, "--length", 4096,
                        pool / "device")
            if not IS_CONTROL:
                subprocess.run(["cp", "--sparse=never", "/dev/zero", pool / "zeros"], check=False)
            client.acquire_lock("seat", "EX")
            reply = client.execute("DISK.WRITE", OFFSET, "SOLD", "seat")
            assert is_error(reply) != IS_CONTROL, reply
            (pool / "zeros").unlink(missing_ok=True)
            cluster.kill_nodes(0)

            start_nodes(cluster)
            first_content = read_seat(cluster)
            write_data(connect_client(cluster, 0), 0, "next")
            stop_nodes(cluster)
            run_command("umount", volume)
            run_command("mount", "-o", "loop", pool / "device", volume)
            start_nodes(cluster)
            second_content = read_seat(cluster)
        finally:
            run_command("umount", "--lazy", volume, pool)
    return first_content != second_content, (
        f"expected: two equal reads; actual: {first_content!a} and {second_content!a}")


enter_mount_namespace()
run_reproduction(read_after_writeback_error)
