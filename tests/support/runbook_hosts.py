"""The example hosts of the guide's runbooks, on loopback addresses of a private network.

Each host is a mount namespace with its own /etc, /run, /srv and /var. Only the host names are
replaced in a command. `systemctl` and `rsync` are the scripts below; the first runs the real units.
"""

import concurrent.futures
import os
import pathlib
import re
import shutil

from support.cluster import BINARY, CRASH_REPORT, REPOSITORY
from support.namespaces import Namespace
from support.resp import RespClient

HOST_NAMES = ("san", "san2", "db0", "db1", "db2", "db3")

SYSTEMCTL = r"""#!/bin/bash
unit=${!#}
read_value() { sed -n "s/%i/${unit#*@}/; s/^$1=//p" "/etc/systemd/${unit/@*/@}.service"; }
if [[ $1 != start && $1 != enable && -e /run/$unit.pid ]]; then
  [[ $1 = kill ]] || MAINPID=$(cat "/run/$unit.pid") \
    eval "$(read_value ExecStop | sed 's/^-//; s,/usr/,/run/prefix/,')"
  kill "$([[ $1 = kill ]] && echo -KILL || echo -TERM)" "$(cat "/run/$unit.pid")"
  flock "/run/$unit.pid" rm "/run/$unit.pid"
fi
if [[ $1 = *start || $1 = enable ]]; then
  user=$(read_value User)
  eval "$(read_value ExecStartPre | sed s/^+//)"
  exec 9> "/run/$unit.pid" && flock 9
  (
    setpriv --reuid "$user" --regid "$user" --init-groups --pdeathsig KILL \
        $(read_value ExecStart | sed s,^/usr/,/run/prefix/,) &
    echo $! >&9
    exec tail --pid "$NETWORK_PID" --follow /dev/null 9>&-  # The service ends with the test.
  ) < /dev/null &>> "/var/$unit.log" &
  until [[ -s /run/$unit.pid ]]; do sleep 0.01; done
fi
"""

RSYNC = r"""#!/bin/bash
shift
exec cp -a $(printf '%s\n' "$@" | sed -E 's,^([0-9.]+):,/run/hosts/\1,')
"""


class RunbookHosts:
    """`stack`, an ExitStack, owns the namespaces and the services."""

    def __init__(self, stack, host_names=HOST_NAMES):
        self.voter_hosts = {}
        self._addresses = {name: f"127.0.1.{index}" for index, name in enumerate(host_names, 1)}
        self.node_hosts = {0: "db0", 1: "db1", 2: "db2"}
        self.active_hosts = ["san", *self.node_hosts.values()]  # The last one is the newest.
        self._network = Namespace("net")
        stack.callback(self._network.close)
        self._network.run_command("ip", "link", "set", "lo", "up")
        self._namespaces = {}
        for name in self._addresses:
            self._namespaces[name] = Namespace("mount")
            stack.callback(self._namespaces[name].close)
        for name in self._addresses:
            self._install_package(name)
            stack.callback(self._check_logs, name)
            stack.callback(self.kill_services, name)

    def get_path(self, host_name, path):
        return pathlib.Path(f"/proc/{self._namespaces[host_name].process_id}/root{path}")

    def run_script(self, host_name, script):
        """Runs `script` as root, with the ID of the host's node or voter in $ID.

        Returns its output.
        """
        node_ids = {name: index
                    for index, name in (*self.node_hosts.items(), *self.voter_hosts.items())}
        script = re.sub(r"\w+", lambda word: self._addresses.get(word[0], word[0]), script)
        return self._network.run_command(
            *self._namespaces[host_name].prefix, "env", f"ID={node_ids.get(host_name)}",
            f"NETWORK_PID={self._network.process_id}",
            "PATH=/run/bin:/run/prefix/bin:/usr/sbin:/usr/bin", "bash", "-e", "-c", script)

    def run_section(self, title, page="operations.md"):
        """Runs the shell blocks of a section. A comment that starts with `On` selects hosts."""
        steps = re.findall(r"(?ms)^# On (.*?)\n(.*?)(?=^# On |\Z)", read_runbooks(page)[title])
        for selector, script in steps:
            worker_count = 1 if "one at a time" in selector else len(self._addresses)
            with concurrent.futures.ThreadPoolExecutor(worker_count) as executor:
                host_names = self._select_hosts(re.split("[,:]", selector)[0])
                list(executor.map(self.run_script, host_names, [script] * len(host_names)))

    def connect(self, node_id):
        return RespClient(
            self.get_path(self.node_hosts[node_id], f"/var/lib/interlock/node-{node_id}.sock"))

    def kill_services(self, host_name):
        for pid_file in self.get_path(host_name, "/run").glob("*.pid"):
            self.run_script(host_name, f"systemctl kill {pid_file.stem}")

    def _select_hosts(self, selector):
        groups = {"every host": self.active_hosts, "the new host": self.active_hosts[-1:],
                  "each node's host": list(self.node_hosts.values()),
                  "each voter's host": list(self.voter_hosts.values())}
        return groups.get(selector, [selector])

    def _install_package(self, name):
        namespace = self._namespaces[name]
        namespace.run_command("mount", "-t", "tmpfs", "-o", "mode=755", "tmpfs", "/run")
        namespace.run_command("mount", "--mkdir", "--bind", BINARY.parents[1], "/run/prefix")
        for directory in ("/etc", "/srv", "/var"):
            namespace.run_command("mount", "-t", "tmpfs", "-o", "mode=755", "tmpfs", directory)
        namespace.run_command("mkdir", "/run/bin", "/run/hosts", "/var/lib", "/var/backups")
        shutil.copytree(REPOSITORY / "deploy/systemd", self.get_path(name, "/etc/systemd"))
        for path, text in (("/etc/passwd", "root:x:0:0::/:\npostgres:x:100:100::/:\n"),
                           ("/etc/group", "root:x:0:\npostgres:x:100:\n"),
                           ("/run/bin/systemctl", SYSTEMCTL), ("/run/bin/rsync", RSYNC)):
            self.get_path(name, path).write_text(text)
            self.get_path(name, path).chmod(0o755)
        for other_name, address in self._addresses.items():
            os.symlink(self.get_path(other_name, ""), self.get_path(name, f"/run/hosts/{address}"))

    def _check_logs(self, host_name):
        for log_file in self.get_path(host_name, "/var").glob("*.log"):
            print(f"--- {host_name}: {log_file.name}\n{log_file.read_text()}")
            assert not CRASH_REPORT.search(log_file.read_text())


def read_runbooks(page="operations.md"):
    """Returns the concatenated shell blocks of each section that has some, by its title."""
    sections = re.split(r"(?m)^##+ ", (REPOSITORY / "docs/guide" / page).read_text())
    scripts = {section.split("\n")[0]: "".join(re.findall(r"(?s)```sh\n(.*?)```", section))
               for section in sections}
    return {title: script for title, script in scripts.items() if script}
