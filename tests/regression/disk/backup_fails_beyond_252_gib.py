# case: DISK-4 @manual
"""`backup` fails on an idle cluster whose disk is larger than about 252 GiB.

After 2^24 TLS records, GnuTLS updates the AES-GCM key in the nbdkit worker that sends, while
another worker waits in gnutls_record_recv. That worker then cannot decrypt the next request, and
the service closes the connection, which ends the snapshot.

The image is sparse, and is on /dev/shm so that its holes use no page cache. The backup goes to
/dev/null. The run needs no storage, but takes 7 to 15 minutes.

--control: the disk has 240 GiB instead of 260 GiB.
"""

import contextlib
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from harness import BINARY, Cluster, run_reproduction


def reproduce_bug():
    size_gib = 240 if "--control" in sys.argv else 260
    with tempfile.TemporaryDirectory(dir="/dev/shm") as image_directory:
        cluster = Cluster(1)
        for config_path in cluster.directory.glob("*.toml"):
            config_path.write_text(
                config_path.read_text().replace(
                    "[disk]\n",
                    f'[disk]\nimage_file = "{image_directory}/disk.img"\nsize = "{size_gib}GiB"\n',
                )
            )
        with cluster:
            backup = cluster.start_process(
                "backup",
                BINARY,
                "backup",
                "-",
                "--config",
                cluster.get_config_path("disk"),
                stdout=subprocess.DEVNULL,
            )
            written_size = 0
            while backup.poll() is None:
                with contextlib.suppress(OSError):
                    written_size = int(Path(f"/proc/{backup.pid}/io").read_text().split()[3])
                time.sleep(0.1)
            print(
                *[line for line in cluster.read_log("disk").splitlines() if " error " in line],
                sep="\n",
            )
            return (
                backup.returncode != 0,
                (
                    f"expected: the backup of {size_gib} GiB exits with 0; actual: exit status"
                    f" {backup.returncode} after {written_size / 2**30:.1f} GiB"
                    f" {cluster.read_log('backup').strip()}"
                ),
            )


run_reproduction(reproduce_bug)
