"""Key files, local errors, addresses and dying clients cost no node and no service."""

import contextlib
import os
import resource
import shutil
import signal
import socket
import subprocess
import sys
import time

import pytest

from support.cluster import TOLERANT_TIMING, run_interlock
from support.disk_access import get_disk_uri, read_bytes, write_bytes
from support.fault_cluster import FAULT_TIMING, start_fault_cluster
from support.namespaces import Namespace
from support.operator_commands import get_report, run_operator, wait_for_problems
from support.waiting import TIMEOUT, wait_until

# Longer than the second for which a client tries its keys before it reports a refusal.
KEY_FAULT_DURATION = 2.0
KEY_FILE_FAULTS = [
    (lambda path: path.chmod(0o644), "mode 644"),
    (lambda path: path.write_text("key-2:12"), "64 hexadecimal digits"),
    (lambda path: path.unlink(), "No such file")]


def copy_operator_files(cluster):
    """Returns a configuration file whose key file the test leaves intact."""
    directory = cluster.directory / "operator"
    directory.mkdir()
    shutil.copy(cluster.directory / "cluster.key", directory)
    return shutil.copy(cluster.config_file, directory)


def restart_disk(cluster):
    cluster.kill_disk()
    cluster.start_disk()


def test_key_file_as_editors_save_it_works_everywhere(create_cluster):
    cluster = create_cluster(2, TOLERANT_TIMING)
    config_file = copy_operator_files(cluster)
    key_file = cluster.directory / "cluster.key"
    line = key_file.read_text().strip()
    key_file.write_bytes(f"\ufeff# Rotated: May\r\n \t\r\n\t{line} # current \r\n\r\n".encode())
    write_bytes(cluster.start(), 1, "sold")
    wait_for_problems(cluster, [])
    wait_for_problems(cluster, [], config_file=config_file)


@pytest.mark.parametrize("damage_file, cause", KEY_FILE_FAULTS)
def test_unusable_key_file_is_reported_and_the_last_keys_stay(damage_file, cause):
    with start_fault_cluster(2) as cluster:
        config_file = copy_operator_files(cluster)
        cluster.connect(0).acquire_lock("seat", "EX")
        damage_file(cluster.directory / "cluster.key")
        # The rejoin opens new connections of every kind.
        run_operator(cluster, "evict", 1, config_file=config_file)
        wait_until(lambda: cluster.get_info(1)["rejoin_count"] == 1, "node 1 is evicted")
        cluster.wait_for_members([0, 1])
        write_bytes(cluster, 0, "sold")
        assert not cluster.connect(1).can_lock("seat")
        report = wait_for_problems(cluster, ["key_file_unusable"], config_file=config_file)
        assert [cause in problem["message"] for problem in report["problems"]] == [True, True]
        shutil.copy(cluster.directory / "operator/cluster.key", cluster.directory)
        wait_for_problems(cluster, [])


@pytest.mark.parametrize("command", [["disk"], ["node", "--id", 0]])
@pytest.mark.parametrize("damage_file, cause", KEY_FILE_FAULTS)
def test_unusable_key_file_at_the_start_permits_a_restart(create_cluster, command, damage_file,
                                                          cause):
    cluster = create_cluster(1)
    damage_file(cluster.directory / "cluster.key")
    result = run_interlock(*command, "--config", cluster.config_file)
    assert result.returncode == 1 and cause in result.stderr, result


def test_disk_service_with_a_full_log_pipe_accepts_nodes(create_cluster):
    cluster = create_cluster(1, TOLERANT_TIMING)
    cluster.config_files["node-0"] = cluster.directory / "node.toml"
    cluster.config_files["node-0"].write_text(
        cluster.config_file.read_text().replace("cluster.key", "node.key"))
    shutil.copy(cluster.directory / "cluster.key", cluster.directory / "node.key")
    pipe_file = cluster.directory / "pipe"
    os.mkfifo(pipe_file)
    with open(os.open(pipe_file, os.O_RDWR | os.O_NONBLOCK), "wb", buffering=0) as pipe:
        while pipe.write(bytes(4096)):
            pass
        cluster.start_disk(["sh", "-c", 'exec "$@" 2> "$0"', pipe_file])
        (cluster.directory / "cluster.key").unlink()  # The next handshake logs that.
        cluster.start_node(0)
        write_bytes(cluster, 0, "sold")


def test_member_waits_while_the_disk_has_another_key():
    with start_fault_cluster(1) as cluster:
        cluster.connect(0).acquire_lock("seat", "EX")
        cluster.config_files["disk"] = cluster.directory / "disk.toml"
        cluster.config_files["disk"].write_text(
            cluster.config_file.read_text().replace("cluster.key", "disk.key"))
        disk_key_file = shutil.copy(cluster.directory / "cluster.key",
                                    cluster.directory / "disk.key")
        disk_key_file.write_text(f"other:{'ab' * 32}\n")
        restart_disk(cluster)
        time.sleep(KEY_FAULT_DURATION)
        shutil.copy(cluster.directory / "cluster.key", disk_key_file)
        cluster.wait_for_members([0])
        assert not cluster.connect(0).can_lock("seat")


def test_member_waits_while_it_has_no_free_descriptor():
    with start_fault_cluster(1) as cluster:
        cluster.connect(0).acquire_lock("seat", "EX")
        process_id = cluster.nodes[0].pid
        limits = resource.prlimit(process_id, resource.RLIMIT_NOFILE)
        resource.prlimit(process_id, resource.RLIMIT_NOFILE, (8, limits[1]))
        restart_disk(cluster)
        time.sleep(KEY_FAULT_DURATION)
        resource.prlimit(process_id, resource.RLIMIT_NOFILE, limits)
        cluster.wait_for_members([0])
        assert not cluster.connect(0).can_lock("seat")


@pytest.mark.parametrize("arguments", [("disk",), ("node", "--id", 0)])
def test_port_in_use_exits_with_status_1(create_cluster, arguments):
    cluster = create_cluster(1)
    host, port = cluster.addresses[0 if arguments == ("disk",) else 1].split(":")
    with socket.create_server((host, int(port))):
        result = run_interlock(*arguments, "--config", cluster.config_file)
    assert result.returncode == 1 and "in use" in result.stderr


@contextlib.contextmanager
def start_on_private_host(create_cluster, host, hosts_text="", firewall_rule="accept"):
    """Yields two nodes and a disk at `host`, in namespaces where no name server answers."""
    cluster = create_cluster(2, FAULT_TIMING, [f"{host}:{port}" for port in (10809, 7400, 7401)])
    cluster.config_file.write_text(cluster.config_file.read_text().replace(
        f'address = "{host}:7400"', f'address = "{host}:7400"\nmetrics_address = "{host}:9400"'))
    with contextlib.closing(Namespace("net")) as network, \
            contextlib.closing(Namespace("mount")) as mounts:
        network.run_command("ip", "link", "set", "dev", "lo", "up")
        if "::1" not in network.run_command("ip", "address"):
            pytest.skip("the kernel has no IPv6")
        network.run_command("nft", "-f", "-", script=(
            "table inet filter { chain input { type filter hook input priority 0;\n"
            f"udp dport 53 drop\n{firewall_rule}\n}}\n}}\n"))
        for name, text in (("hosts", hosts_text), ("nsswitch.conf", "hosts: files dns\n"),
                           ("resolv.conf", "nameserver 127.0.0.1\n")):
            (cluster.directory / name).write_text(text)
            mounts.run_command("mount", "--bind", cluster.directory / name, f"/etc/{name}")
        cluster.prefix = (*network.prefix, *mounts.prefix, "env", "RESOLV_MULTI=on")
        cluster.start_disk(cluster.prefix)
        for node_id in range(2):
            cluster.start_node(node_id, cluster.prefix)
        cluster.wait_for_members([0, 1])
        yield cluster


def run_on_host(cluster, *arguments):
    result = subprocess.run([*cluster.prefix, *arguments], capture_output=True, text=True,
                            timeout=TIMEOUT, check=False)
    assert result.returncode == 0, result
    return result.stdout


@pytest.mark.parametrize("host, firewall_rule", [
    ("[::1]", "accept"), ("dual.test", "accept"),
    ("dual.test", "meta nfproto ipv4 meta l4proto tcp drop")])
def test_ipv6_and_names_with_both_families_work(create_cluster, host, firewall_rule):
    hosts_text = "::1 dual.test\n127.0.0.1 dual.test\n"
    with start_on_private_host(create_cluster, host, hosts_text, firewall_rule) as cluster:
        write_bytes(cluster, 0, "sold")
        assert read_bytes(cluster, 1) == b"sold"
        assert cluster.connect(1).can_lock("@0/seat")
        run_on_host(cluster, cluster.binary, "status", "--config", cluster.config_file,
                    "--timeout", "4000")
        script = ("import http.client; connection = http.client.HTTPConnection('::1', 9400); "
                  "connection.request('GET', '/metrics'); print(connection.getresponse().status)")
        assert run_on_host(cluster, sys.executable, "-c", script) == "200\n"


def test_silent_name_server_delays_no_reconnection_or_rejoin(create_cluster):
    with start_on_private_host(create_cluster, "name.test", "127.0.0.1 name.test\n") as cluster:
        numeric_file = cluster.config_files["disk"] = cluster.directory / "numeric.toml"
        numeric_file.write_text(cluster.config_file.read_text().replace("name.test", "127.0.0.1"))
        (cluster.directory / "hosts").write_text("")
        cluster.disk.kill()
        cluster.disk.wait(TIMEOUT)
        cluster.start_disk(cluster.prefix)
        run_on_host(cluster, cluster.binary, "evict", "1", "--config", numeric_file)
        wait_until(lambda: cluster.get_info(1)["rejoin_count"] == 1, "node 1 is evicted", 20)
        cluster.wait_for_members([0, 1])
        write_bytes(cluster, 1, "sold")
        assert cluster.get_info(0)["rejoin_count"] == 0


def test_disk_connection_uses_aes_gcm(create_cluster):
    cluster = create_cluster(1)
    cluster.start_disk()
    result = subprocess.run(["nbdinfo", "--size", get_disk_uri(cluster)], capture_output=True,
                            env={**os.environ, "LIBNBD_DEBUG": "1"}, timeout=TIMEOUT, check=True)
    assert b"AES-128-GCM" in result.stderr


def test_clients_that_die_during_large_reads_leave_the_service_running(create_cluster):
    cluster = create_cluster(1)
    cluster.write_settings(f'[disk]\naddress = "{cluster.addresses[0]}"\nsize = {1 << 36}\n')
    cluster.start_disk()
    command = ["nbdcopy", "--progress=1", "--no-extents", f"--request-size={1 << 20}",
               get_disk_uri(cluster), "null:"]
    for index in range(int(os.environ.get("INTERLOCK_CLIENT_DEATH_COUNT", 50))):
        with subprocess.Popen(command, stdout=subprocess.PIPE) as client:
            assert client.stdout.readline(), cluster.read_log("disk")[-2000:]
            time.sleep(0.02 + 0.001 * (index % 20))
            client.send_signal(signal.SIGKILL)
    assert get_report(cluster, "events")["events"] == []
