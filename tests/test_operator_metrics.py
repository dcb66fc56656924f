"""The metrics endpoint, the files in deploy/, and the endpoints' bounds."""

import contextlib
import http.client
import json
import re
import shutil
import signal
import socket
import subprocess
import tomllib

import pytest

from support.cluster import REPOSITORY, TOLERANT_TIMING, Cluster, reserve_port, run_interlock
from support.disk_access import read_bytes, write_bytes
from support.operator_commands import HOSTILE_BYTES, connect_session, get_report, run_operator
from support.voter_cluster import create_voter_cluster
from support.waiting import TIMEOUT, wait_until

DEPLOY_DIRECTORY = REPOSITORY / "deploy"


@pytest.fixture(name="cluster")
def start_cluster_with_metrics():
    """Two nodes. Node 0 serves metrics at `.metrics_address`, and the disk at its own address."""
    with (reserve_port() as port, reserve_port() as disk_port,
          contextlib.closing(Cluster(2, TOLERANT_TIMING)) as cluster):
        cluster.metrics_address = port.getsockname()
        cluster.disk_metrics_address = disk_port.getsockname()
        cluster.write_settings(f'[disk]\naddress = "{cluster.addresses[0]}"\n'
                               'metrics_address = "%s:%d"\n' % cluster.disk_metrics_address)
        cluster.config_file.write_text(cluster.config_file.read_text().replace(
            "id = 0\n", 'id = 0\nmetrics_address = "%s:%d"\n' % cluster.metrics_address))
        yield cluster.start()


def send_request(cluster, method="GET", target="/metrics", is_disk=False):
    address = cluster.disk_metrics_address if is_disk else cluster.metrics_address
    with contextlib.closing(http.client.HTTPConnection(*address, timeout=TIMEOUT)) as connection:
        connection.request(method, target)
        response = connection.getresponse()
        return response.status, response.read().decode("ascii")


def read_metrics(cluster, is_disk=False):
    status, text = send_request(cluster, is_disk=is_disk)
    assert status == 200
    return {name: float(value) for name, value in re.findall(r"^interlock_(\S+) (.+)$", text, re.M)}


def run_promtool(*arguments, text=None):
    result = subprocess.run(["promtool", *arguments], input=text, text=True, capture_output=True,
                            timeout=TIMEOUT, check=False)
    assert result.returncode == 0, result.stdout + result.stderr


def test_metrics_show_a_demotion_and_its_cause(cluster):
    for command, expected in (("drain", 1), ("undrain", 0)):
        run_operator(cluster, command, 0)
        metrics = read_metrics(cluster)
        assert metrics['demoted{cause="drained"}'] == expected
        assert metrics["demoted_members"] >= expected


def test_metrics_follow_the_requests_and_hold_no_user_bytes(cluster):
    holder = cluster.connect(1)
    holder.acquire_lock(HOSTILE_BYTES, "EX")
    client = connect_session(cluster, 0, HOSTILE_BYTES)
    assert not client.can_lock(HOSTILE_BYTES)
    lock_id = client.queue_lock(HOSTILE_BYTES, "PR")
    wait_until(lambda: read_metrics(cluster)["oldest_wait_seconds"] > 0.2, "the wait has aged")
    assert read_metrics(cluster)["waiting_requests"] == 1
    _, text = send_request(cluster)
    assert "[2J" not in text
    run_promtool("check", "metrics", text=text)

    holder.run_command("UNLOCKALL")
    assert client.read_outcome() == ("granted", lock_id, "PR")
    metrics = read_metrics(cluster)
    expected = {"requests_total": 2, "grants_total": 1, "members": 2, "lease_valid": 1, "locks": 1,
                'failed_requests_total{outcome="conflict"}': 1, "waiting_requests": 0,
                'grant_latency_seconds_bucket{le="0.131072"}': 0,
                'grant_latency_seconds_bucket{le="+Inf"}': 1, "grant_latency_seconds_count": 1}
    assert {name: metrics[name] for name in expected} == expected
    assert metrics["grant_latency_seconds_sum"] > 0.2
    assert [node["metrics_address"] for node in get_report(cluster, "status")["nodes"]] == [
        "%s:%d" % cluster.metrics_address, ""]


def test_disk_metrics_follow_its_commands_and_its_file_system(cluster):
    cluster.connect(0).run_command("ORPHAN.LIST")  # Waits until the lock log has been read.
    initial_metrics = read_metrics(cluster, is_disk=True)
    write_bytes(cluster, 0, "sold")
    assert [read_bytes(cluster, node_id) for node_id in range(2)] == [b"sold"] * 2
    run_promtool("check", "metrics", text=send_request(cluster, is_disk=True)[1])
    metrics = read_metrics(cluster, is_disk=True)
    for command, expected_count in (("read", 2), ("write", 1), ("flush", 1)):
        name = f"disk_{command}_seconds_count"
        assert metrics[name] - initial_metrics[name] == expected_count
        assert metrics[f"disk_{command}_seconds_sum"] > 0
    assert metrics["disk_metadata_update_seconds_count"] >= 2
    assert metrics["disk_capacity_bytes"] == shutil.disk_usage(cluster.directory).total
    assert 0 < metrics["disk_free_bytes"] < metrics["disk_capacity_bytes"]


def test_disk_log_has_times_and_peers(cluster):
    with socket.create_connection(cluster.addresses[0].split(":")) as connection:
        connection.sendall(b"not an NBD client" * 10)
        pattern = r"error interlock disk: .*; peer=%s:%d\n" % connection.getsockname()
        wait_until(lambda: re.search(pattern, cluster.read_log("disk")), "the error is logged")
    cluster.stop_node(1, signal.SIGKILL)
    wait_until(lambda: "closed a control" in cluster.read_log("disk"), "the close is logged")
    log = cluster.read_log("disk")
    assert all("; peer=" in line for line in log.splitlines()[1:])
    assert re.search(r"node 1 \(incarnation \d+\) opened a control connection; peer=127", log)
    assert all(re.match(r"\d{4}-[\d-]+T[\d:.]+Z ", line) for line in log.splitlines())


def test_metrics_port_serves_the_next_incarnation(cluster):
    incarnation = read_metrics(cluster)["incarnation"]
    run_operator(cluster, "evict", 0)
    wait_until(lambda: cluster.get_info(0)["incarnation"] > incarnation, "node 0 has rejoined")
    assert read_metrics(cluster)["incarnation"] > incarnation


def test_node_names_a_metrics_port_that_is_in_use(cluster):
    assert cluster.stop_node(0) == 0
    with socket.create_server(cluster.metrics_address):
        result = run_interlock("node", "--config", cluster.config_file, "--id", 0)
    assert result.returncode == 1
    assert "metrics_address: cannot listen on %s:%d" % cluster.metrics_address in result.stderr


def test_idle_and_malformed_connections_keep_no_client_out(cluster):
    host, port = cluster.addresses[1].split(":")
    with contextlib.ExitStack() as stack:
        for address, payload in (((host, int(port)), b"O"), (cluster.metrics_address, b"GET /")):
            for suffix in (b"", b"O", b"\xff" * 20000):
                for _ in range(50):
                    connection = stack.enter_context(socket.create_connection(address, TIMEOUT))
                    with contextlib.suppress(ConnectionError):
                        connection.sendall(payload + suffix)
        assert read_metrics(cluster)["members"] == 2
        assert get_report(cluster, "status")["is_healthy"]
    assert send_request(cluster, target="/")[0] == 404
    assert send_request(cluster, method="DELETE")[0] == 405


def test_manual_alert_rules_and_dashboard_name_the_real_metrics(cluster):
    text = send_request(cluster)[1] + send_request(cluster, is_disk=True)[1]
    with create_voter_cluster(1) as voter_cluster:
        voter_cluster.start_voter(0)
        text += voter_cluster.read_voter_metrics(0)
    families = set(re.findall(r"^# TYPE (\w+)", text, re.M))

    def find_families(path):
        names = re.findall(r"\binterlock_\w+", path.read_text())
        return {re.sub(r"_(bucket|sum|count)$", "", name) for name in names}

    assert find_families(REPOSITORY / "docs/reference/metrics.md") == families
    assert find_families(DEPLOY_DIRECTORY / "prometheus/alerts.yml") <= families
    assert set() < find_families(DEPLOY_DIRECTORY / "grafana/dashboard.json") <= families


def test_promtool_accepts_each_dashboard_query(tmp_path):
    dashboard = json.loads((DEPLOY_DIRECTORY / "grafana/dashboard.json").read_text())
    rules = [{"record": f"panel_{panel['id']}_{target['refId']}",
              "expr": target["expr"].replace("$__rate_interval", "1m")}
             for panel in dashboard["panels"] for target in panel["targets"]]
    rule_file = tmp_path / "rules.yml"
    rule_file.write_text(json.dumps({"groups": [{"name": "dashboard", "rules": rules}]}))
    run_promtool("check", "rules", rule_file)


def test_promtool_accepts_the_alert_rules_and_they_fire():
    run_promtool("check", "rules", DEPLOY_DIRECTORY / "prometheus/alerts.yml")
    run_promtool("test", "rules", REPOSITORY / "tests/alerts_test.yml")


def test_init_writes_the_configuration_that_the_systemd_units_expect(tmp_path):
    result = run_interlock("init", "--config", tmp_path / "cluster.toml", "--disk", "127.0.0.1",
                           "--node", "127.0.0.2,127.0.0.3", "--metrics-port", 9400,
                           "--state-directory", "/var/lib/interlock")
    assert result.returncode == 0, result.stderr
    config = tomllib.loads((tmp_path / "cluster.toml").read_text())
    assert sorted(path.name for path in tmp_path.iterdir()) == ["cluster.key", "cluster.toml"]
    assert config["disk"]["image_file"] == "/var/lib/interlock/disk.img"
    assert [(node["metrics_address"], node["socket_file"]) for node in config["node"]] == [
        ("127.0.0.2:9400", "/var/lib/interlock/node-0.sock"),
        ("127.0.0.3:9400", "/var/lib/interlock/node-1.sock")]
