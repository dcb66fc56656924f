"""`interlock upgrade` on a cluster of one release. scripts/check-upgrade mixes releases."""

import json
import subprocess

from support.cluster import BINARY, TOLERANT_TIMING, run_interlock


def run_upgrade(cluster, *arguments):
    return run_interlock("upgrade", *arguments, "--config", cluster.config_file)


def test_status_lists_each_node_and_finalize_changes_nothing(cluster):
    status = json.loads(run_upgrade(cluster, "status", "--json").stdout)
    version = status["target_version"]
    assert (status["active_version"], status["is_finalized"], status["blockers"]) == (
        version, True, [])
    release = run_interlock("--version").stdout.split()[1]
    assert [(node["node"], node["release"], node["max_protocol_version"])
            for node in status["nodes"]] == [(node_id, release, version) for node_id in range(3)]
    assert "nothing to finalize" in run_upgrade(cluster, "status").stdout
    assert json.loads(run_upgrade(cluster, "finalize", "--json").stdout) == {
        "active_version": version, "is_changed": False, "is_safely_stored": True}


def test_finalize_needs_every_configured_node_and_keeps_locks(create_cluster):
    cluster = create_cluster(2, TOLERANT_TIMING).set_initial_protocol_version(7).start()
    cluster.connect(0).acquire_lock("row", "EX")
    assert cluster.stop_node(1) == 0
    for command in ("status", "finalize"):
        result = run_upgrade(cluster, command)
        assert result.returncode == 1
        assert "start or keep out node 1" in result.stdout + result.stderr
    cluster.start_node(1)
    assert "Next: run `interlock upgrade finalize`" in run_upgrade(cluster, "status").stdout
    assert cluster.get_info(1)["protocol_version"] == 7
    assert run_upgrade(cluster, "finalize").stdout == "The active protocol version is now 9.\n"
    assert cluster.get_info(1)["protocol_version"] == 9
    assert not cluster.connect(1).can_lock("row", "CR")


def test_status_lists_the_disk_service_and_attached_processes(cluster, name):
    with subprocess.Popen([BINARY.with_name("hold_locks"), cluster.get_socket_file(1), name],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout.readline() == b"ready\n"
        status = json.loads(run_upgrade(cluster, "status", "--json").stdout)
        assert f"such as pid {process.pid}.\n" in run_upgrade(cluster, "status").stdout
        process.communicate()
    assert status["services"] == [
        {"name": "the disk service", "release": status["nodes"][0]["release"]}]
    assert [[(group["is_current"], group["process_count"]) for group in node["attached_processes"]]
            for node in status["nodes"]] == [[], [(True, 1)], []]


def test_upgrade_needs_a_subcommand():
    assert run_interlock("upgrade").returncode == 2
