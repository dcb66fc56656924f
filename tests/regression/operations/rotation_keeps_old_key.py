# case: OPS-11
"""O20, X3: "Rotate the key" leaves the old key in force if the key file starts with a comment.

The configuration reference permits comments and blank lines in the key file. The script runs the
`sed` commands of the runbook from docs/guide/operations.md, and then connects with the old key.
--control: the key file has no comment.
"""

import re
import subprocess
from pathlib import Path

from harness import BINARY, Cluster, run_reproduction
from operator_fixture import IS_CONTROL


def read_runbook_commands():
    section = Path("docs/guide/operations.md").read_text().split("\n## Rotate the key\n")[1]
    block = re.search(r"```sh\n(.*?)```", section, re.DOTALL)[1]
    return [line for line in block.splitlines() if not line.startswith("#") and "rsync" not in line]


def rotate_key():
    cluster = Cluster(2)
    key_path, old_directory = cluster.directory / "cluster.key", cluster.directory / "old"
    old_directory.mkdir()
    subprocess.run(["cp", "-p", key_path, cluster.get_config_path(0), old_directory], check=True)
    if not IS_CONTROL:
        key_path.write_text("# Production cluster\n" + key_path.read_text())
    with cluster:
        for command in read_runbook_commands():
            command = command.replace("/etc/interlock", str(cluster.directory))
            subprocess.run(command, shell=True, check=True)
        status = cluster.run_operator_command("status")
        eviction = subprocess.run(
            [BINARY, "evict", "1", "--config", old_directory / "config-0.toml"])
        return eviction.returncode == 0, (
            f"evict with only the old key: expected a failure, actual exit status "
            f"{eviction.returncode}; status exits with {status.returncode}, "
            f"mixed_keys warning: {'mixed_keys' in status.stdout}")


run_reproduction(rotate_key)
