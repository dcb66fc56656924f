# case: OPS-100
"""Stopping the unit on a replaced host makes the replacement refuse every transaction.

Node 2's host fails, and "Replace a node's host" moves the node to another address. The old host
returns, where the unit is still enabled, and the operator stops that unit. The script runs its
ExecStop line with the old host's configuration and MAINPID, and then sends SIGTERM.
Expected: the member on the new host still grants. With --control, ExecStop is omitted.
"""

import os
import re
import shlex
import shutil
import subprocess
import time

from harness import BINARY, REPOSITORY, run_reproduction
from upgrade_fixture import IS_CONTROL, ReleaseCluster


def run_stop_commands(config_path, process_id):
    unit_text = (REPOSITORY / "deploy/systemd/interlock-node@.service").read_text()
    for line in re.findall(r"^ExecStop=[-+]*(.*)$", unit_text, re.M):
        for old_text, new_text in (("%i", "2"), ("/usr/bin/interlock", str(BINARY)),
                                   ("/etc/interlock/cluster.toml", str(config_path)),
                                   ("${MAINPID}", str(process_id))):
            line = line.replace(old_text, new_text)
        arguments = [str(process_id) if word == "$MAINPID" else word for word in shlex.split(line)]
        subprocess.run(arguments, env={**os.environ, "MAINPID": str(process_id)}, timeout=40)


def reproduce():
    with ReleaseCluster(3) as cluster:
        old_directory = cluster.directory / "old-host"
        old_directory.mkdir()
        old_config_path = old_directory / "cluster.toml"
        shutil.copy(cluster.get_config_path(2), old_config_path)
        shutil.copy(cluster.directory / "cluster.key", old_directory)
        cluster.stop_node(2)
        shutil.move(cluster.directory / "node-2.state", old_directory)
        for port in (cluster.node_ports[2], cluster.metrics_ports[2]):
            cluster.edit_configs(f"127.0.0.1:{port}", f"127.0.0.2:{port}")
        cluster.start_node(2)
        cluster.wait_until_serving()

        process = cluster.start_process("old-host", BINARY, "node", "--config", old_config_path,
                                        "--id", 2)
        time.sleep(0.3)
        if not IS_CONTROL and process.poll() is None:
            run_stop_commands(old_config_path, process.pid)
        process.terminate()
        process.wait()
        time.sleep(3)
        reply = cluster.connect(2).execute("LOCK", "seat", "EX")
        exit_status = cluster.run_operator_command("status").returncode
        return not isinstance(reply, int), (
            f"the replacement replies {reply!r}; `status` exits with {exit_status}")


run_reproduction(reproduce)
