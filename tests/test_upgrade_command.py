"""`interlock upgrade` on a cluster of one release. version_test.cpp mixes versions."""

import json

from support.cluster import run_interlock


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


def test_upgrade_needs_a_subcommand():
    assert run_interlock("upgrade").returncode == 2
