# case: OPS-17
# case: OPS-17 --lost
"""O19, O4: `interlock cluster` never starts on an image that `accept-image` or `restore` has made.

It starts node 0 alone, and the others only after that node has joined. Node 0 waits
for them on a copied image. Default: the directory is copied, as by a move to another file system,
and accepted as the refusal advises. --lost: the image is deleted, and restored from a backup.
--control: the directory is reused unchanged.
"""

import select
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

from harness import BINARY, run_reproduction


def run_cluster(directory, *command):
    """Runs `command` while the cluster is ready. Returns its first line, or its error output."""
    with subprocess.Popen([BINARY, "cluster", "--nodes", "3", "--directory", directory], text=True,
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as process:
        has_output = select.select([process.stdout], [], [], 45)[0]
        line = process.stdout.readline().strip() if has_output else "no output within 45 s"
        if command:
            subprocess.run([BINARY, *command, "--config", directory / "cluster.toml"], check=True)
        process.terminate()
    return line


def restart_cluster():
    with tempfile.TemporaryDirectory() as name:
        directory, backup_file = Path(name) / "original", Path(name) / "backup.img"
        assert run_cluster(directory, "backup", backup_file) == "ready"
        if "--lost" in sys.argv:
            (directory / "disk.img").unlink()
            subprocess.run([BINARY, "restore", backup_file, "--config", directory / "cluster.toml"],
                           check=True)
        elif "--control" not in sys.argv:
            directory = Path(shutil.copytree(directory, Path(name) / "copy"))
            print(run_cluster(directory))
            subprocess.run([BINARY, "accept-image", "--config", directory / "cluster.toml"],
                           check=True)
        line = run_cluster(directory)
        return line != "ready", f"expected: ready; actual: {line}"


run_reproduction(restart_cluster)
