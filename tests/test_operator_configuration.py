"""Configuration files that differ between hosts, or change while the cluster runs."""

import pathlib
import re

import pytest

from support.cluster import TOLERANT_TIMING, reserve_port, run_interlock
from support.fault_cluster import FAULT_TIMING, create_fault_cluster, start_fault_cluster
from support.operator_commands import get_report, run_operator, wait_for_problems
from support.waiting import wait_until


def list_drift(report):
    return [entry["message"] for entry in report["warnings"] if entry["code"] == "config_drift"]


def test_status_reports_a_wrong_address():
    with create_fault_cluster(3, TOLERANT_TIMING) as cluster, reserve_port() as port:
        address, wrong_address = cluster.addresses[2], "%s:%d" % port.getsockname()
        text = cluster.config_file.read_text()
        cluster.write_node_config(1, text.replace(address, wrong_address))
        [problem] = wait_for_problems(cluster.start(), ["address_mismatch"])["problems"]
        assert problem["nodes"] == [1]
        assert f'"{wrong_address}" on node 1' in problem["message"]
        assert f"\"{address}\" on nodes 0, 2 and in this host's file" in problem["message"]


def test_socket_is_bound_to_its_path_and_status_reports_its_deletion(create_cluster):
    cluster = create_cluster(2).start()
    # systemd-tmpfiles keeps only the sockets that this file lists.
    assert f" {cluster.get_socket_file(1)}\n" in pathlib.Path("/proc/net/unix").read_text()
    wait_for_problems(cluster, [])
    cluster.get_socket_file(1).unlink()
    assert wait_for_problems(cluster, ["socket_missing"])["problems"][0]["nodes"] == [1]


def test_wrong_disk_key_is_named_within_a_short_timeout(create_cluster, tmp_path):
    cluster = create_cluster(1)
    cluster.start_disk()
    config_file, key_file = tmp_path / "cluster.toml", tmp_path / "cluster.key"
    config_file.write_text(cluster.config_file.read_text())
    key_file.write_text(f"wrong:{'a' * 64}\n")
    key_file.chmod(0o600)
    wait_until(lambda: "refuses this host's key" in run_operator(
        cluster, "events", status=1, timeout=0.5, config_file=config_file).stderr,
        "a handshake fails before the timeout")


def test_rolling_restart_changes_the_timing():
    with start_fault_cluster(2, TOLERANT_TIMING) as cluster:
        cluster.connect(0).acquire_lock("seat", "EX")
        cluster.write_settings(TOLERANT_TIMING.replace("5000", "6000"))
        cluster.stop_node(1)
        cluster.start_node(1)
        assert not cluster.connect(1).can_lock("seat")
        assert list_drift(wait_for_problems(cluster, [])) == [
            "timing.lease_period_ms is 5000 on node 0; 6000 on node 1 and in this host's file"]
        cluster.stop_node(0)
        cluster.start_node(0)
        assert list_drift(wait_for_problems(cluster, [])) == []
        assert "evicted" not in {event["type"] for event in get_report(cluster, "events")["events"]}


def test_node_starts_with_other_timing_after_a_crash():
    with start_fault_cluster(2) as cluster:
        cluster.kill_nodes(0, 1)
        cluster.write_settings(FAULT_TIMING.replace("600", "700"))
        cluster.start_node(0, confirms_image=True)
        cluster.wait_for_members([0])


def write_disk_size(cluster, value):
    cluster.config_file.write_text(
        re.sub(r"(?m)^(# )?size = .*$", f"size = {value}", cluster.config_file.read_text()))


@pytest.mark.parametrize("value", ['"3MiB"', '"3072 kib"', "3_145_728"])
def test_disk_size_accepts_units(value):
    with create_fault_cluster(1, TOLERANT_TIMING) as cluster:
        write_disk_size(cluster, value)
        assert cluster.start().connect(0).run_command("DISK.SIZE") == 3 << 20


@pytest.mark.parametrize("node_value", ['"1MiB"', '"9MiB"'])
def test_node_takes_the_size_from_the_disk(node_value):
    with create_fault_cluster(1, TOLERANT_TIMING) as cluster:
        write_disk_size(cluster, node_value)
        cluster.write_node_config(0, cluster.config_file.read_text())
        write_disk_size(cluster, '"3MiB"')
        client = cluster.start().connect(0)
        assert client.run_command("DISK.SIZE") == 3 << 20
        assert client.run_command("DISK.READ", (3 << 20) - 1, 1) == b"\0"


def test_disk_size_refuses_ambiguous_and_extreme_values():
    with create_fault_cluster(1) as cluster:
        for value in ['"3MB"', '"MiB"', '"-3MiB"', '"1KiB"', '"16385PiB"', '"1.5GiB"']:
            write_disk_size(cluster, value)
            result = run_interlock("status", "--config", cluster.config_file)
            assert result.returncode == 2 and "KiB, MiB" in result.stderr, value
