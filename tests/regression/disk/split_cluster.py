# case: DISK-8 --case silent @race
# case: DISK-8 --case no-lease @race
# case: DISK-8 --case clone @loop @race
# case: DISK-8 --case other-key @race
# case: DISK-8 --case unlisted @race
"""Two nodes hold EX on one name, each under a valid lease, on two copies of the image.

--case silent      Node 0 is paused while node 1 joins on an accepted copy. Control: no pause.
--case unlisted    The configuration of node 1 omits node 0. Control: it lists node 0.
--case other-key   Node 1 and the copy's service have another key. Control: the same key.
--case no-lease    The first service is stopped while node 1 joins, and then restarts. Control: it
keeps running.
--case clone       disk.address of the running node 1 starts to lead to a block-level clone of the
volume.
                   Control: its connections are reset, and lead to the first service. Needs root and
                   a loop device. The default is every case.
"""

import argparse
import contextlib
import secrets
import shutil
import socket
import subprocess
import time

from harness import BINARY, Cluster, DelayProxy, find_free_ports, run_reproduction, wait_until

CASES = ["silent", "unlisted", "other-key", "no-lease", "clone"]


class ResettableProxy(DelayProxy):
    def __init__(self, target_port):
        self.sockets = []
        super().__init__(target_port)

    def read_chunks(self, source, chunks):
        self.sockets.append(source)
        super().read_chunks(source, chunks)

    def reset_connections(self):
        for connection in list(self.sockets):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)


class VolumeCluster(Cluster):
    """Each service mounts its device file on `volume`, in a mount namespace of its own."""

    def start_service(self, log_name, device_file, config_path):
        script = 'mount -o loop "$0" volume && exec "$@"'
        return self.start_process(
            log_name,
            "unshare",
            "-m",
            "sh",
            "-c",
            script,
            device_file,
            BINARY,
            "disk",
            "--config",
            config_path,
        )

    def start_disk(self):
        (self.directory / "volume").mkdir()
        subprocess.run(
            ["mkfs.ext4", "-q", "-I", "256", self.directory / "device", "24m"],
            check=True,
            stdout=subprocess.DEVNULL,
        )
        (self.directory / "disk.img").symlink_to("volume/disk.img")
        self.disk = self.start_service("disk", "device", self.get_config_path("disk"))


def write_copy_config(cluster, port, disk_settings):
    text = cluster.get_config_path("disk").read_text()
    text = text.replace(
        f':{cluster.disk_port}"\n', f':{port}"\npid_file = "copy/disk.pid"\n{disk_settings}'
    )
    (cluster.directory / "copy").mkdir()
    cluster.get_config_path("copy").write_text(text)
    return text


def try_acquire_seat(cluster, node_id):
    """Return a client that holds `seat` in EX, or None after 6 s or the exit of the node."""
    deadline = time.monotonic() + 6
    while time.monotonic() < deadline and cluster.nodes[node_id].poll() is None:
        with contextlib.suppress(OSError):
            client = cluster.connect(node_id)
            if isinstance(client.execute("LOCK", "seat", "EX", "TIMEOUT", 1000, timeout_s=2), int):
                return client
            client.close()
        time.sleep(0.1)
    return None


def count_holders(clients):
    """Count the clients that have a lease and a confirmed guarded write, in each of two rounds."""

    def is_holder(client):
        with contextlib.suppress(OSError):
            lease_ms = client.execute("LEASE", timeout_s=2)
            return (
                isinstance(lease_ms, int)
                and lease_ms > 0
                and client.execute("DISK.WRITE", 0, "sold", "seat", timeout_s=3) == "OK"
            )
        return False

    time.sleep(2)
    return min(sum(is_holder(client) for client in clients if client) for _ in range(2))


def run_accepted_copy_case(case, is_control):
    with Cluster(2) as cluster:
        cluster.stop_node(1, 15)
        first_client = try_acquire_seat(cluster, 0)
        assert first_client
        text = write_copy_config(cluster, find_free_ports(1)[0], 'image_file = "copy/disk.img"\n')
        if case == "unlisted" and not is_control:
            text = text.replace(
                f'[[node]]\nid = 0\naddress = "127.0.0.1:{cluster.node_ports[0]}"\n', ""
            )
        if case == "other-key" and not is_control:
            (cluster.directory / "other.key").touch(0o600)
            (cluster.directory / "other.key").write_text(f"key-2:{secrets.token_hex(32)}\n")
            text = 'key_file = "other.key"\n' + text
        for config_id in ("copy", 1):
            cluster.get_config_path(config_id).write_text(text)
        backup = cluster.run_operator_command("backup", cluster.directory / "backup")
        assert backup.returncode == 0, backup.stderr
        if case == "no-lease" and not is_control:
            cluster.disk.kill()
            cluster.disk.wait()
            time.sleep(0.5)
        restore = subprocess.run(
            [
                BINARY,
                "restore",
                cluster.directory / "backup",
                "--config",
                cluster.get_config_path("copy"),
            ],
            capture_output=True,
            text=True,
        )
        if restore.returncode != 0:
            print(f"{case}: restore was refused: {restore.stderr.strip()}")
            return 1
        cluster.start_process("copy", BINARY, "disk", "--config", cluster.get_config_path("copy"))
        assert wait_until((cluster.directory / "copy/disk.pid").exists, 10), cluster.read_log(
            "copy"
        )
        if case == "silent" and not is_control:
            cluster.pause_node(0)
        cluster.start_node(1)
        time.sleep(0.8)
        cluster.resume_node(0)
        second_client = try_acquire_seat(cluster, 1)
        if cluster.disk.poll() is not None:
            cluster.start_disk()
        return count_holders([first_client, second_client])


def run_clone_case(is_control):
    cluster = VolumeCluster(2)
    proxy = ResettableProxy(cluster.disk_port)
    path = cluster.get_config_path(1)
    path.write_text(path.read_text().replace(f':{cluster.disk_port}"', f':{proxy.port}"'))
    with cluster:
        first_client = try_acquire_seat(cluster, 0)
        assert first_client
        time.sleep(1)
        subprocess.run(
            ["sync", "-f", f"/proc/{cluster.disk.pid}/root{cluster.directory}/volume"], check=True
        )
        shutil.copy(cluster.directory / "device", cluster.directory / "clone")
        port = find_free_ports(1)[0]
        write_copy_config(cluster, port, "")
        service = cluster.start_service("copy", "clone", cluster.get_config_path("copy"))
        if not wait_until((cluster.directory / "copy/disk.pid").exists, 10):
            assert service.poll() == 2, cluster.read_log("copy")
            return 1
        proxy.target_port = cluster.disk_port if is_control else port
        proxy.reset_connections()
        time.sleep(9)
        return count_holders([first_client, try_acquire_seat(cluster, 1)])


def run_cases():
    parser = argparse.ArgumentParser()
    parser.add_argument("--control", action="store_true")
    parser.add_argument("--case", choices=CASES, action="append")
    arguments = parser.parse_args()
    holder_counts = {
        case: (
            run_clone_case(arguments.control)
            if case == "clone"
            else run_accepted_copy_case(case, arguments.control)
        )
        for case in arguments.case or CASES
    }
    return (
        max(holder_counts.values()) > 1,
        f"EX holders with confirmed writes: expected at most 1, actual {holder_counts}",
    )


run_reproduction(run_cases)
