# case: DISK-17
"""One unreadable sector in one metadata copy keeps the service from starting.

A preloaded library emulates a latent sector error at the start of the second copy: a read that
reaches it is short, a read that starts in it fails with EIO, and a write to it repairs it.

--control: the same sector is readable, and contains garbage.
"""

import os
import subprocess
import sys

from harness import BINARY, Cluster, run_reproduction, wait_until

SECTOR_OFFSET = 64 << 10

FAULT_SOURCE = r"""
#include <errno.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static int covers_bad_sector(int descriptor, size_t size, off_t offset) {
  struct stat attributes;
  return offset < SECTOR_OFFSET + 512 && offset + size > SECTOR_OFFSET &&
         fstat(descriptor, &attributes) == 0 && attributes.st_ino == IMAGE_INODE &&
         access(MARKER_PATH, F_OK) == 0;
}

ssize_t pread(int descriptor, void* buffer, size_t size, off_t offset) {
  if (covers_bad_sector(descriptor, size, offset)) {
    if (offset >= SECTOR_OFFSET) {
      errno = EIO;
      return -1;
    }
    size = SECTOR_OFFSET - offset;
  }
  return syscall(SYS_pread64, descriptor, buffer, size, offset);
}

ssize_t pwrite(int descriptor, const void* bytes, size_t size, off_t offset) {
  if (covers_bad_sector(descriptor, size, offset))
    unlink(MARKER_PATH);
  return syscall(SYS_pwrite64, descriptor, bytes, size, offset);
}
"""


def reproduce_bug():
    with Cluster(1) as cluster:
        image, library, marker, pid_file = (
            cluster.directory / name for name in ("disk.img", "fault.so", "bad-sector", "disk.pid")
        )
        client = cluster.connect(0)
        client.acquire_lock("seat/1", "EX")
        assert client.execute("DISK.WRITE", 0, "sold", "seat/1") == "OK"
        cluster.disk.terminate()
        cluster.disk.wait()
        pid_file.unlink(missing_ok=True)
        subprocess.run(
            [
                "cc",
                "-shared",
                "-fPIC",
                f"-DSECTOR_OFFSET={SECTOR_OFFSET}",
                f'-DMARKER_PATH="{marker}"',
                f"-DIMAGE_INODE={image.stat().st_ino}",
                "-x",
                "c",
                "-",
                "-o",
                library,
            ],
            input=FAULT_SOURCE.encode(),
            check=True,
        )
        with open(image, "r+b") as image_file:
            os.pwrite(image_file.fileno(), b"x" * 512, SECTOR_OFFSET)
        if "--control" not in sys.argv:
            marker.touch()
        service = cluster.start_process(
            "disk",
            BINARY,
            "disk",
            "--config",
            cluster.get_config_path("disk"),
            env={**os.environ, "LD_PRELOAD": str(library)},
        )
        assert wait_until(
            lambda: service.poll() is not None or pid_file.exists(), 10
        ), cluster.read_log("disk")
        expected = "expected: the service starts from the intact copy, and the seat reads 'sold'"
        if service.poll() is not None:
            cause = cluster.read_log("disk").splitlines()[-1].replace(f"{cluster.directory}/", "")
            return True, f"{expected}; actual: exit status {service.returncode}, {cause}"
        seat = client.execute("DISK.READ", 0, 4)
        return seat != "sold", f"{expected}; actual: the seat reads {seat!r}"


run_reproduction(reproduce_bug)
