"""The procedures of docs/guide/operations.md, step by step and under load."""

import re
import secrets
import shutil
import time

from support.cluster import run_interlock
from support.counter_load import CounterLoad
from support.fault_cluster import create_fault_cluster, start_fault_cluster
from support.operator_commands import (get_codes, get_report, record_membership_events,
                                       run_operator, wait_for_problems)
from support.waiting import TIMEOUT


def replace_keys(key_file, lines):
    new_file = key_file.with_suffix(".new")
    new_file.touch(0o600)
    new_file.write_text("".join(lines))
    new_file.replace(key_file)


def write_host_config(cluster, host, key_lines):
    """Returns a configuration file, and its key file, as another host would have them."""
    config_file, key_file = (cluster.directory / f"{host}.{suffix}" for suffix in ("toml", "key"))
    config_file.write_text(cluster.config_file.read_text().replace("cluster.key", key_file.name))
    replace_keys(key_file, key_lines)
    return config_file, key_file


def list_evictions(cluster):
    events = get_report(cluster, "events")["events"]
    return [event for event in events if event["type"] == "evicted"]


def test_key_rotation_one_host_at_a_time_fails_no_request():
    with create_fault_cluster(3) as cluster:
        key_files = [cluster.directory / "cluster.key"]  # Of the disk and the operator.
        old_key, new_key = key_files[0].read_text(), f"key-2:{secrets.token_hex(32)}\n"
        for node_id in cluster.node_ids:
            config_file, key_file = write_host_config(cluster, f"host-{node_id}", [old_key])
            cluster.write_node_config(node_id, config_file.read_text())
            key_files.append(key_file)
        cluster.start()

        with CounterLoad(cluster) as load:
            for lines in ([old_key, new_key], [new_key, old_key], [new_key]):
                for key_file in key_files:
                    replace_keys(key_file, lines)
                    load.wait_for_commits(cluster.node_ids)
                    report = wait_for_problems(cluster, [])
                    is_mixed = key_file in key_files[1:-1]
                    assert ("mixed_keys" in get_codes(report["warnings"])) == is_mixed
                assert [node["keys"] for node in report["nodes"]] == [
                    [line.split(":")[0] for line in lines]] * 3
            assert load.take_errors(2) == []
            # Its new connections can only use the new key.
            assert cluster.stop_node(2) == 0
            cluster.start_node(2)
            load.wait_for_commits(cluster.node_ids)
            load.verify([0, 1])
        assert list_evictions(cluster) == []
        old_config_file, _ = write_host_config(cluster, "old", [old_key])
        report = get_report(cluster, "status", status=1, config_file=old_config_file)
        assert (len(report["unanswered_nodes"]), report["disk"]["is_available"]) == (3, False)


def test_rolling_upgrade_fails_no_request_on_a_running_node():
    with start_fault_cluster(3) as cluster, CounterLoad(cluster) as load:
        load.wait_for_commits(cluster.node_ids)
        cluster.disk.terminate()
        cluster.disk.wait(TIMEOUT)
        cluster.start_disk()
        wait_for_problems(cluster, [])
        cluster.binary = shutil.copy(cluster.binary, cluster.directory / "new-interlock")
        for node_id in cluster.node_ids:
            load.wait_for_commits(cluster.node_ids)
            assert [load.take_errors(other_id) for other_id in cluster.node_ids] == [[]] * 3
            assert cluster.stop_node(node_id) == 0
            run_operator(cluster, "status", status=1)
            cluster.spawn_node(node_id)
            wait_for_problems(cluster, [])
            load.wait_for_commits([node_id])
            load.take_errors(node_id)
        load.verify(cluster.node_ids)
        assert list_evictions(cluster) == []


def test_ninth_node_is_found_by_a_host_whose_file_does_not_list_it():
    with create_fault_cluster(9) as cluster:
        full_text = cluster.config_file.read_text()
        cluster.write_node_config(8, full_text)
        cluster.config_file.write_text(re.sub(r"\[\[node\]\]\nid = 8\n(?:.+\n)*", "", full_text))
        cluster.start_disk()
        for node_id in range(8):
            cluster.start_node(node_id)

        with CounterLoad(cluster) as load:
            load.wait_for_commits(range(8))
            cluster.start_node(8)
            nodes = wait_for_problems(cluster, [])["nodes"]
            assert [node["is_configured"] for node in nodes] == [True] * 8 + [False]
            load.verify(cluster.node_ids)
        cluster.connect(8).acquire_lock("ninth", "EX")
        # Without the disk, the other members' copies of the record name it.
        cluster.kill_disk()
        [lock] = get_report(cluster, "locks", "--name", "ninth")["locks"]
        assert lock["node"] == 8


def test_client_without_the_key_learns_and_changes_nothing(cluster):
    identity = (cluster.directory / "cluster.key").read_text().split(":")[0]
    config_file, _ = write_host_config(cluster, "other", [f"{identity}:{secrets.token_hex(32)}\n"])
    cluster.connect(0).acquire_lock("secret-name", "EX")
    with record_membership_events(cluster) as events:
        report = get_report(cluster, "locks", status=1, config_file=config_file)
        assert report["locks"] == []
        assert ["same key file" in node["error"]
                for node in report["unanswered_nodes"]] == [True] * 3
        assert get_report(cluster, "status", status=1, config_file=config_file)["members"] == []
        for arguments in (["events"], ["evict", 0]):
            assert run_operator(cluster, *arguments, status=1, config_file=config_file).stdout == ""
        assert "rejected an operator connection" in cluster.read_log("node-0")
    assert events == []


def test_node_refuses_a_query_for_another_cluster(cluster):
    config_file = cluster.directory / "renamed.toml"
    config_file.write_text(
        re.sub(r'cluster_id = ".*"', 'cluster_id = "other"', cluster.config_file.read_text()))
    report = get_report(cluster, "locks", status=1, config_file=config_file)
    assert "not node 0 of cluster other" in report["unanswered_nodes"][0]["error"]


def test_removed_key_stays_out_if_no_connection_precedes_the_loss_of_the_file():
    with start_fault_cluster(1) as cluster:
        key_file = cluster.directory / "cluster.key"
        new_line = f"new:{secrets.token_hex(32)}\n"
        old_config_file, _ = write_host_config(cluster, "old", [key_file.read_text()])
        new_config_file, _ = write_host_config(cluster, "new", [new_line])
        replace_keys(key_file, [new_line])
        time.sleep(4)  # Each process reads the file once a second.
        key_file.unlink()
        wait_for_problems(cluster, ["key_file_unusable"], config_file=new_config_file)
        for command in ("events", "locks"):
            assert run_interlock(command, "--config", old_config_file).returncode == 1
