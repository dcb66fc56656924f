# case: DISK-1 @loop @race
# case: DISK-1 --case private-shm @loop @race
"""flush_disk() returns ok for a write that a writeback error has lost. Needs root and a loop
device.

The image is on ext4 over a thinly provisioned loop device, whose backing store is full for a
moment.
--case other-program   `sync IMAGE` consumes the error, and the service is killed before its next
flush.
--case killed          The service receives SIGKILL at the exit of its failing fdatasync (needs
strace).
                       Control of both: the same writeback error, but the service is not killed.
--case private-shm     The service sees the error, and restarts after SIGTERM with a new /dev/shm,
as in a container.
                       Control: it restarts with the same /dev/shm.
The default is every case.
"""

import argparse
import contextlib
import os
import signal
import subprocess
import sys

from client_program import AttachedProcess
from harness import Cluster, run_reproduction, start_thread, wait_until

OFFSET = 1 << 20
CASES = ["other-program", "killed", "private-shm"]


class VolumeCluster(Cluster):
    def run_command(self, *command):
        subprocess.run(command, check=True, cwd=self.directory, stdout=subprocess.DEVNULL)

    def __enter__(self):
        self.run_command("mkdir", "pool", "volume")
        self.run_command("mount", "-t", "tmpfs", "tmpfs", "/dev/shm")
        self.run_command("mount", "-t", "tmpfs", "-o", "size=32m", "tmpfs", "pool")
        self.run_command(
            "mkfs.ext4", "-q", "-b", "4096", "-I", "256", "-O", "^has_journal", "pool/device", "24m"
        )
        self.run_command("mount", "-o", "loop", "pool/device", "volume")
        (self.directory / "disk.img").symlink_to("volume/disk.img")
        return super().__enter__()

    def restart_disk(self):
        (self.directory / "disk.pid").unlink(missing_ok=True)
        self.start_disk()
        assert wait_until((self.directory / "disk.pid").exists, 10), self.read_log("disk")

    def __exit__(self, *exception):
        subprocess.run(["umount", "-l", "volume", "pool"], cwd=self.directory)
        super().__exit__()


def run_case(case, is_control):
    """Return the result of the flush, and the bytes on the device after an orderly remount."""
    with VolumeCluster(2) as cluster:
        writer, other = AttachedProcess(cluster, 0), AttachedProcess(cluster, 1)
        assert other.execute("write_durable", 0, "base") == "ok"
        assert writer.execute("write_buffered", OFFSET, "sold") == "ok"
        with contextlib.suppress(OSError), open(cluster.directory / "pool/zeros", "wb", 0) as zeros:
            while zeros.write(bytes(4096)):
                pass
        if case == "other-program":
            result = subprocess.run(["sync", cluster.directory / "disk.img"], capture_output=True)
            assert result.returncode != 0, "expected a writeback error from sync"
        elif is_control or case == "private-shm":
            assert other.execute("write_durable", 0, "next") != "ok"
        else:
            trace_path = cluster.directory / "trace"
            cluster.start_process(
                "strace",
                "strace",
                "-f",
                "-p",
                cluster.disk.pid,
                "-o",
                trace_path,
                "-e",
                "trace=fdatasync",
                "-e",
                "inject=fdatasync:delay_exit=2s",
            )
            assert wait_until(
                lambda: "attached" in cluster.read_log("strace"), 5
            ), cluster.read_log("strace")
            start_thread(other.execute, "write_durable", 0, "next")
            assert wait_until(lambda: "= -1 E" in trace_path.read_text(), 5), trace_path.read_text()
        if case == "private-shm" or not is_control:
            cluster.disk.send_signal(signal.SIGTERM if case == "private-shm" else signal.SIGKILL)
            cluster.disk.wait()
        (cluster.directory / "pool/zeros").unlink()
        if case == "private-shm" and not is_control:
            cluster.run_command("mount", "-t", "tmpfs", "tmpfs", "/dev/shm")
        if cluster.disk.poll() is not None:
            cluster.restart_disk()
        flush_result = writer.execute("flush_disk")
        cluster.disk.terminate()
        cluster.disk.wait()
        cluster.run_command("umount", "volume")
        cluster.run_command("mount", "-o", "loop", "pool/device", "volume")
        cluster.restart_disk()
        cluster.wait_until_healthy()
        return flush_result, cluster.connect(1).execute("DISK.READ", OFFSET, 4)


def run_cases():
    parser = argparse.ArgumentParser()
    parser.add_argument("--control", action="store_true")
    parser.add_argument("--case", choices=CASES, action="append")
    parser.add_argument("--in-namespace", action="store_true", help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if not arguments.in_namespace:
        subprocess.run(["unshare", "-m", "true"], check=True)
        os.execvp("unshare", ["unshare", "-m", sys.executable, *sys.argv, "--in-namespace"])
    results = {case: run_case(case, arguments.control) for case in arguments.case or CASES}
    has_fault = any(
        flush_result == "ok" and data != "sold" for flush_result, data in results.values()
    )
    return has_fault, f"(flush, stored bytes): expected a failed flush or 'sold', actual {results}"


run_reproduction(run_cases)
