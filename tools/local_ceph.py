"""Runs a Ceph cluster of three monitors and three OSDs on loopback, for the demo and the tests.

With a command, it runs that beside the cluster, with INTERLOCK_CEPH_CONFIG naming its ceph.conf.
Without one, it prints that path and runs until it is interrupted.
"""

import argparse
import contextlib
import importlib
import json
import os
import signal
import socket
import subprocess
import sys
import tempfile
import time
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

POOL_NAME = "interlock"
USER_NAME = "interlock"
MONITOR_NAMES = ("mon.a", "mon.b", "mon.c")
OSD_NAMES = ("osd.0", "osd.1", "osd.2")
PLACEMENT_GROUP_COUNT = 16
TIMEOUT_S = 180

# The settings that docs/reference/ceph.md recommends.
FAILURE_DETECTION_SETTINGS: dict[str, object] = {
    "osd_heartbeat_interval": 1, "osd_heartbeat_grace": 2, "osd_mon_report_interval": 1,
    "mon_osd_adjust_heartbeat_grace": "false", "mon_tick_interval": 1, "mon_lease": 1,
    "mon_election_timeout": 1, "mon_elector_ping_timeout": 1, "paxos_propose_interval": 0.05,
    "paxos_min_wait": 0.01, "mon_client_ping_interval": 0.5, "mon_client_ping_timeout": 1.5,
    "mon_client_hunt_interval": 0.5, "ms_initial_backoff": 0.05, "ms_max_backoff": 1,
}
LOCAL_SETTINGS: dict[str, object] = {
    "ms_bind_msgr1": "false", "ms_cluster_mode": "secure", "ms_service_mode": "secure",
    "ms_client_mode": "secure", "auth_allow_insecure_global_id_reclaim": "false",
    "bluestore_block_size": 4 << 30, "osd_memory_target": 1 << 30,
    "bluestore_debug_enforce_settings": "ssd",  # A virtual disk reports itself as rotational.
    # An OSD reserves twice this from the host's fs.aio-max-nr, and aborts if that is exhausted.
    "bdev_aio_max_queue_depth": 256,
    "osd_pool_default_pg_autoscale_mode": "off", "osd_max_markdown_count": 1000,
    "mon_data_avail_crit": 0, "mon_allow_pool_delete": "true",
}


def run_program(*arguments: object) -> None:
    result = subprocess.run([str(argument) for argument in arguments], capture_output=True,
                            text=True, check=False)
    if result.returncode != 0:
        raise RuntimeError(f"{arguments[0]} exited with {result.returncode}: {result.stderr}")


def wait_until(is_done: Callable[[], bool], description: str) -> None:
    deadline_s = time.monotonic() + TIMEOUT_S
    while not is_done():
        if time.monotonic() > deadline_s:
            raise TimeoutError(f"not within {TIMEOUT_S} s: {description}")
        time.sleep(0.1)


class CephCluster:
    """It has no manager daemon. Its pool and its user are those that Interlock needs."""

    def __init__(self, directory: Path, osd_settings: dict[str, object]) -> None:
        self.directory = directory
        self._osd_settings = osd_settings
        self.config_file = directory / "ceph.conf"
        self.daemons: dict[str, subprocess.Popen[bytes]] = {}
        self._reserved_ports = [socket.socket() for _ in MONITOR_NAMES]
        self._client: Any = None

    def start_cluster(self) -> None:
        self._create_monitors()
        for name in MONITOR_NAMES:
            self.start_daemon(name)
        # A query that was sent to a restarting OSD may never get an answer.
        self._client = importlib.import_module("rados").Rados(
            conffile=str(self.config_file), conf={"rados_osd_op_timeout": "2"})
        self._client.connect(timeout=TIMEOUT_S)
        identifiers = [str(uuid.uuid4()) for _ in OSD_NAMES]
        for identifier in identifiers:
            self.run_command("osd create", uuid=identifier)
        with ThreadPoolExecutor() as executor:
            list(executor.map(self._format_osd, OSD_NAMES, identifiers))
        for name in OSD_NAMES:
            self.start_daemon(name)
        wait_until(self._are_osds_up, "every OSD is up")
        self.run_command("osd pool create", pool=POOL_NAME, pg_num=PLACEMENT_GROUP_COUNT)
        self.run_command("osd pool application enable", pool=POOL_NAME, app="rbd")
        self.wait_for_redundancy()

    def stop_cluster(self) -> None:
        if self._client is not None:
            self._client.shutdown()
        self.kill_daemons(*self.daemons)
        for port in self._reserved_ports:
            port.close()

    def start_daemon(self, name: str) -> None:
        """The daemon ends with the calling thread."""
        kind, identifier = name.split(".")
        with (self.directory / f"{name}.out").open("a") as output:
            self.daemons[name] = subprocess.Popen(
                ["setpriv", "--pdeathsig", "KILL", f"ceph-{kind}", "--conf", self.config_file,
                 "--id", identifier, "--foreground"], stdout=output, stderr=output,
                start_new_session=True)

    def kill_daemons(self, *names: str) -> None:
        for name in names:
            self.daemons[name].kill()
        for name in names:
            self.daemons[name].wait()

    def run_command(self, prefix: str, **arguments: object) -> Any:
        code, output, message = self._client.mon_command(
            json.dumps({"prefix": prefix, "format": "json", **arguments}), b"")
        if code != 0:
            raise RuntimeError(f"`{prefix}` failed with code={code}: {message}")
        return json.loads(output) if output.strip() else None

    def wait_for_redundancy(self) -> None:
        """Returns once every daemon serves, and every object has all its replicas."""
        wait_until(lambda: len(self.run_command("quorum_status")["quorum"]) == len(MONITOR_NAMES),
                   "every monitor is in the quorum")
        wait_until(self._are_osds_up, "every OSD is up")
        self._client.wait_for_latest_osdmap()
        wait_until(lambda: all(map(self._is_group_clean, range(PLACEMENT_GROUP_COUNT))),
                   "every placement group is clean")

    def format_disk_table(self, image_name: str) -> str:
        """Returns the table [disk] of Interlock's configuration."""
        return (f'[disk]\nbackend = "rbd"\nrbd_pool = "{POOL_NAME}"\nrbd_image = "{image_name}"\n'
                f'ceph_config_file = "{self.config_file}"\n')

    def _are_osds_up(self) -> bool:
        for name in OSD_NAMES:
            if (exit_status := self.daemons[name].poll()) is not None:
                output = (self.directory / f"{name}.out").read_text(errors="replace")
                raise RuntimeError(f"{name} exited with {exit_status}: {output[:4000]}")
        return [osd["up"] for osd in self.run_command("osd dump")["osds"]] == [1] * len(OSD_NAMES)

    def _is_group_clean(self, index: int) -> bool:
        group = f"1.{index:x}"
        code, output, _ = self._client.pg_command(
            group, json.dumps({"prefix": "query", "pgid": group}), b"")
        return bool(code == 0 and json.loads(output)["state"].startswith("active+clean"))

    def _create_monitors(self) -> None:
        for port in self._reserved_ports:
            port.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            port.bind(("127.0.0.1", 0))
        addresses = [f"[v2:127.0.0.1:{port.getsockname()[1]}]" for port in self._reserved_ports]
        directory, cluster_id = self.directory, uuid.uuid4()
        keyring, monitor_map = directory / "keyring", directory / "monitor.map"
        settings = {
            "fsid": cluster_id, "mon_host": ",".join(addresses), "keyring": keyring,
            "run_dir": directory, "crash_dir": directory, "mon_data": directory / "$name",
            "osd_data": directory / "$name", "mon_cluster_log_file": directory / "cluster.log",
            "log_file": directory / "$name.log", **LOCAL_SETTINGS, **FAILURE_DETECTION_SETTINGS}
        self.config_file.write_text(
            "[global]\n" + "".join(f"{key} = {value}\n" for key, value in settings.items())
            + "[osd]\npublic_addr = 127.0.0.1\ncluster_addr = 127.0.0.1\n"
            + "crush_location = root=default host=host$id\n"
            + "".join(f"{key} = {value}\n" for key, value in self._osd_settings.items()))
        capabilities = {
            "mon.": ("allow *", "allow *"), "client.admin": ("allow *", "allow *"),
            f"client.{USER_NAME}": ("profile rbd", f"profile rbd pool={POOL_NAME}"),
            **{name: ("allow profile osd", "allow *") for name in OSD_NAMES}}
        run_program("ceph-authtool", "--create-keyring", keyring)
        for name, (monitor_capability, osd_capability) in capabilities.items():
            run_program("ceph-authtool", keyring, "--gen-key", "--name", name,
                        "--cap", "mon", monitor_capability, "--cap", "osd", osd_capability)
        identifiers = [name.removeprefix("mon.") for name in MONITOR_NAMES]
        run_program("monmaptool", "--create", "--fsid", cluster_id, "--enable-all-features",
                    monitor_map, *(word for entry in zip(identifiers, addresses)
                                   for word in ("--addv", *entry)))
        for identifier in identifiers:
            run_program("ceph-mon", "--conf", self.config_file, "--mkfs", "--id", identifier,
                        "--monmap", monitor_map, "--keyring", keyring)

    def _format_osd(self, name: str, identifier: str) -> None:
        (self.directory / name).mkdir()
        run_program("ceph-osd", "--conf", self.config_file, "--id", name.removeprefix("osd."),
                    "--mkfs", "--osd-uuid", identifier)


@contextlib.contextmanager
def start_ceph_cluster(osd_settings: dict[str, object] | None = None) -> Iterator[CephCluster]:
    with tempfile.TemporaryDirectory(prefix="ceph-") as directory:
        cluster = CephCluster(Path(directory), osd_settings or {})
        try:
            cluster.start_cluster()
            yield cluster
        finally:
            cluster.stop_cluster()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("command", nargs=argparse.REMAINDER, metavar="COMMAND")
    command = parser.parse_args().command
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with contextlib.suppress(KeyboardInterrupt), start_ceph_cluster() as cluster:
        if command:
            return subprocess.call(
                command, env=os.environ | {"INTERLOCK_CEPH_CONFIG": str(cluster.config_file)})
        print(cluster.config_file, flush=True)
        signal.pause()
    return 128 + signal.SIGINT


if __name__ == "__main__":
    sys.exit(main())
