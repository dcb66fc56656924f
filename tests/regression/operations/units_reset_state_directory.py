# case: OPS-15 @manual
"""O20, O1: the units' shared StateDirectory= undoes two documented configurations.

root_node       fence-agents.md advises User=root for a node. On the disk's host, its start gives
                the directory and the image to root, and each backup then fails.
group_writable  "An embedded node also needs write access to the state directory". A restart of the
                disk's unit resets the directory's mode from 775 to 755.

The real systemd runs the units as PID 1 of private namespaces, with a root of its own and read-only
/proc/sys. --control restarts no unit. Needs root, systemd, overlayfs and a mounted cgroup2.
"""

import subprocess
import tempfile
from pathlib import Path

from harness import run_reproduction, wait_until
from operator_fixture import IS_CONTROL

BOOT_SCRIPT = r"""
repository=$PWD
mount -t tmpfs -o mode=755 tmpfs "$1/root"
cd "$1/root"
mkdir -p usr etc proc sys dev run tmp var/lib var/tmp home root shared upper work old
mount --bind "$1" shared
mount -t overlay overlay -o lowerdir=/usr,upperdir=upper,workdir=work usr
for name in bin sbin lib lib64; do ln -s usr/$name $name; done
cp -a /etc/ld.so.cache /etc/os-release /etc/login.defs etc
echo root:x:0:0::/root:/bin/sh > etc/passwd
echo root:x:0: > etc/group
cp "$repository/build/bin/interlock" usr/bin
cp -a "$repository/build/lib/interlock" usr/lib
rm -r usr/lib/systemd/system-generators usr/lib/systemd/system
cp -r "$repository/deploy/systemd" usr/lib/systemd/system
for name in sysinit basic network-online shutdown; do
  echo '[Unit]' > usr/lib/systemd/system/$name.target
done
printf '[Service]\nExecStart=sh -e /shared/script\nStandardOutput=append:/shared/output\n' \
  > usr/lib/systemd/system/script.service
cp -a /dev/null /dev/zero /dev/random /dev/urandom dev
touch dev/console
mount --bind dev dev
mount -t sysfs -o ro sysfs sys
mount -t cgroup2 cgroup2 sys/fs/cgroup
mount -t proc proc proc
mount --bind -o ro proc/sys proc/sys
ip link set lo up
pivot_root . old
umount --lazy /old
mount --make-rshared /
exec env -i container=other setpriv --bounding-set -sys_time,-sys_module,-sys_boot \
  /usr/lib/systemd/systemd --unit=script.service
"""
OPERATOR_SCRIPT = r"""
trap 'echo finished' EXIT
restart_unit() {
  RESTART_COMMAND "$1"
  timeout 20 sh -c 'until interlock status > /dev/null; do sleep 0.1; done'
}
useradd --system --user-group --home-dir /var/lib/interlock interlock
interlock init --config /etc/interlock/cluster.toml --disk 127.0.0.1 --node 127.0.0.1 \
    --disk-size 4MiB --state-directory /var/lib/interlock
chown interlock /etc/interlock/cluster.key
systemctl start interlock-disk interlock-node@0
chmod 775 /var/lib/interlock
restart_unit interlock-disk
mode=$(stat --format=%a /var/lib/interlock)
mkdir -p /etc/systemd/system/interlock-node@.service.d
printf '[Service]\nUser=root\nProtectSystem=full\n' \
  > /etc/systemd/system/interlock-node@.service.d/override.conf
systemctl daemon-reload
restart_unit interlock-node@0
interlock backup /tmp/backup.img || backup_status=$?
echo "mode=$mode backup_status=${backup_status:-0}"
"""


def run_units():
    cgroup_root = subprocess.check_output(
        ["findmnt", "-nft", "cgroup2", "-o", "TARGET"], text=True).strip()
    with tempfile.TemporaryDirectory() as directory_name:
        directory = Path(directory_name)
        (directory / "root").mkdir()
        (directory / "output").touch()
        (directory / "script").write_text(OPERATOR_SCRIPT.replace(
            "RESTART_COMMAND", "true" if IS_CONTROL else "systemctl restart"))
        cgroup = Path(tempfile.mkdtemp(prefix="interlock-", dir=cgroup_root))
        process = subprocess.Popen(
            ["unshare", "--pid", "--kill-child", "--cgroup", "--uts", "--ipc", "--mount", "--net",
             "sh", "-ec", BOOT_SCRIPT, "sh", directory],
            preexec_fn=lambda: (cgroup / "cgroup.procs").write_text("0"))
        try:
            wait_until(lambda: "finished" in (directory / "output").read_text(), 60)
        finally:
            process.kill()
            process.wait()
            wait_until(lambda: "populated 0" in (cgroup / "cgroup.events").read_text(), 10)
            subprocess.run(["find", cgroup, "-depth", "-type", "d", "-delete"])
        lines = (directory / "output").read_text().splitlines()
    assert lines[-2].startswith("mode="), lines
    expected = "mode=775 backup_status=0"
    return lines[-2] != expected, f"expected: {expected}; actual: {lines[-2]}"


run_reproduction(run_units)
