"""Damaged, streamed and interrupted backups, and the fencing tokens after restores on new hosts."""

import gzip
import re
import shutil
import signal
import subprocess

import pytest

from support.cluster import BINARY, REPOSITORY, run_interlock
from support.disk_access import read_bytes, write_bytes
from support.fault_cluster import create_fault_cluster
from support.waiting import TIMEOUT, wait_until


@pytest.fixture(name="cluster")
def start_cluster_with_backup():
    with create_fault_cluster(1) as cluster:
        cluster.write_settings(f'[disk]\naddress = "{cluster.addresses[0]}"\nsize = "4MiB"\n')
        cluster.backup_file = cluster.start().directory / "backup"
        run_command(cluster.config_file, "backup", cluster.backup_file)
        yield cluster


def run_command(config_file, *arguments, status=0):
    result = run_interlock(*arguments, "--config", config_file)
    assert result.returncode == status, result
    return result.stderr


def select_disk_host(cluster, name):
    """Kills the disk service, and moves it to a directory without the nodes' state files."""
    cluster.kill_disk()
    directory = cluster.directory / name
    directory.mkdir(exist_ok=True)
    shutil.copy(cluster.directory / "cluster.key", directory)
    cluster.config_files["disk"] = shutil.copy(cluster.config_file, directory / "cluster.toml")
    (cluster.directory / "disk.pid").unlink()
    (cluster.directory / "disk.pid").symlink_to(directory / "disk.pid")
    return cluster.config_files["disk"]


def get_next_token(cluster):
    with cluster.connect(0) as client:
        return client.run_command("LOCK.TOKEN", client.acquire_lock("row", "EX"))


@pytest.mark.parametrize("command", ["restore", "accept-image"])
def test_running_nodes_make_tokens_rise_on_new_and_former_hosts(cluster, command):
    tokens = [get_next_token(cluster)]
    for host_name in ("first", "second", "first"):
        incarnation = cluster.get_info(0)["incarnation"]
        config_file = select_disk_host(cluster, host_name)
        if command == "restore":
            run_command(config_file, command, cluster.backup_file)
        else:
            shutil.copy(cluster.directory / "disk.img", config_file.parent)
            run_command(config_file, command)
        cluster.start_disk()
        wait_until(lambda: cluster.get_info(0).get("incarnation", 0) not in (0, incarnation),
                   "node 0 has rejoined")
        tokens.append(get_next_token(cluster))
    assert tokens == sorted(set(tokens))


def test_commit_number_rises_through_a_restore(cluster):
    with cluster.connect(0) as client:
        number = int(client.run_command("COMMITNUMBER.ISSUE"))
    incarnation = cluster.get_info(0)["incarnation"]
    run_command(select_disk_host(cluster, "first"), "restore", cluster.backup_file)
    cluster.start_disk()
    wait_until(lambda: cluster.get_info(0).get("incarnation", 0) not in (0, incarnation),
               "node 0 has rejoined")
    with cluster.connect(0) as client:
        assert int(client.run_command("COMMITNUMBER.GET")) > number


def test_restore_without_any_state_needs_the_highest_token(cluster):
    for host_name in ("first", "second"):
        token = get_next_token(cluster)
        cluster.stop_node(0)
        (cluster.directory / "node-0.state").unlink()
        arguments = (select_disk_host(cluster, host_name), "restore", cluster.backup_file)
        assert re.search("Start every node.*--highest-token",
                         run_command(*arguments, status=2))
        assert "limit" in run_command(*arguments, "--highest-token", 2**63 - 1, status=2)
        run_command(*arguments, "--highest-token", token)
        assert get_next_token(cluster.start()) > token


def test_stale_state_and_a_wrong_highest_token_are_refused(cluster):
    cluster.stop_node(0)
    for host_name, token in (("first", 0), ("second", 2**57)):
        run_command(select_disk_host(cluster, host_name), "restore", cluster.backup_file,
                    "--highest-token", token)
    token = get_next_token(cluster.start())
    cluster.stop_node(0)
    config_file = select_disk_host(cluster, "first")
    arguments = (config_file, "restore", cluster.backup_file)
    assert "node 0 did not answer" in run_command(*arguments, status=2)
    run_command(*arguments, "--highest-token", 0)
    cluster.start_disk()
    assert cluster.spawn_node(0).wait(TIMEOUT) == 1
    assert re.search("fencing tokens.*accept-image", cluster.read_log("node-0"))
    cluster.disk.send_signal(signal.SIGTERM)
    assert "fencing tokens" in run_command(config_file, "disk", status=2)
    run_command(config_file, "accept-image", "--highest-token", 0)
    assert get_next_token(cluster.start()) > token


def test_damaged_backup_replaces_nothing(cluster):
    cluster.kill_disk()
    content = cluster.backup_file.read_bytes()
    header_size, checksum_size = 128 << 10, 33

    def read_disk_files():
        return {path: path.read_bytes() for path in cluster.directory.glob("disk.*")}

    expected_files = read_disk_files()
    offsets = (1 << 20, 9, 100, 60_000, header_size - 1, len(content) - checksum_size - 1,
               len(content) - 2)
    variants = [content[:offset] + bytes([content[offset] ^ 1]) + content[offset + 1:]
                for offset in offsets]
    for variant in (*variants, content[:-checksum_size], content[:1 << 20], content + b"\0"):
        cluster.backup_file.write_bytes(variant)
        message = run_command(cluster.config_file, "restore", cluster.backup_file, status=2)
        assert str(cluster.backup_file) in message and read_disk_files() == expected_files


def test_backup_streams_to_a_host_without_a_state_directory(cluster):
    def stream_backup(command, content=None):
        return subprocess.run([BINARY, command, "-", "--config", cluster.config_file], check=True,
                              input=content, stdout=subprocess.PIPE, cwd=cluster.directory).stdout

    write_bytes(cluster, 0, "sold")
    content = stream_backup("backup")
    write_bytes(cluster, 0, "lost")
    assert not (cluster.directory / "-").exists()
    cluster.stop_node(0)
    cluster.kill_disk()
    cluster.write_settings(f'[disk]\naddress = "{cluster.addresses[0]}"\n'
                           'image_file = "new/volume/disk.img"\npid_file = "state/disk.pid"\n')
    stream_backup("restore", content)
    cluster.disk = cluster.spawn_process("disk", "disk")
    cluster.start_node(0)
    assert read_bytes(cluster, 0) == b"sold"


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGKILL])
def test_interrupted_backup_leaves_no_file(cluster, tmp_path, signal_number):
    cluster.kill_disk()
    cluster.write_settings(f'[disk]\naddress = "{cluster.addresses[0]}"\nsize = "1TiB"\n')
    cluster.start_disk()
    backup = cluster.spawn_process("backup", "backup", tmp_path / "backup")
    wait_until(lambda: str(tmp_path) in subprocess.getoutput(f"ls -l /proc/{backup.pid}/fd"),
               "the backup has opened its file")
    backup.send_signal(signal_number)
    assert backup.wait(TIMEOUT) == -signal_number
    assert list(tmp_path.iterdir()) == []


def test_backup_without_a_checksum_restores(create_cluster):
    """Version 0.1.0 wrote the fixture, from a 1 MiB disk with `sold` at its start and its end."""
    cluster = create_cluster(1)
    cluster.config_file.write_text(re.sub(r"(?m)^cluster_id = .*$", 'cluster_id = "backup"',
                                          cluster.config_file.read_text()))
    backup_file = cluster.directory / "backup"
    backup_file.write_bytes(
        gzip.decompress((REPOSITORY / "tests/fixtures/backup-0.1.0.gz").read_bytes()))
    run_command(cluster.config_file, "restore", backup_file, "--highest-token", 0)
    cluster.start()
    assert [read_bytes(cluster, 0, offset) for offset in (0, (1 << 20) - 4)] == [b"sold"] * 2
