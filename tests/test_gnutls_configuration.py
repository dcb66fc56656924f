"""Peer and operator connections work under the host's GnuTLS configuration, or name it."""

import contextlib

import pytest

from support.cluster import TOLERANT_TIMING, Cluster
from support.waiting import wait_until


@pytest.fixture
def set_overrides(tmp_path, monkeypatch):
    def write_config(overrides):
        config_file = tmp_path / "gnutls.config"
        config_file.write_text(f"[overrides]\n{overrides}\n")
        monkeypatch.setenv("GNUTLS_SYSTEM_PRIORITY_FILE", str(config_file))
        monkeypatch.setenv("GNUTLS_SYSTEM_PRIORITY_FAIL_ON_INVALID", "1")
        return config_file
    return write_config


@pytest.mark.parametrize("overrides", [
    "default-priority-string = NORMAL:-VERS-TLS1.3",
    "tls-disabled-cipher = AES-128-GCM",
    "tls-disabled-group = GROUP-X25519\ntls-disabled-group = GROUP-SECP256R1",
])
def test_nodes_exclude_each_other_under_the_overrides(overrides, set_overrides):
    set_overrides(overrides)
    with contextlib.closing(Cluster(2, TOLERANT_TIMING)) as cluster:
        cluster.start()
        cluster.connect(0).acquire_lock("seat", "EX")
        assert not cluster.connect(1).can_lock("seat")


def test_log_names_the_configuration_that_disables_tls_1_3(set_overrides):
    expected_text = f"{set_overrides('disabled-version = tls1.3')} must allow TLS 1.3"
    with contextlib.closing(Cluster(2, TOLERANT_TIMING)) as cluster:
        cluster.start_disk()
        cluster.start_node(0)
        cluster.spawn_node(1)
        wait_until(lambda: expected_text in (cluster.directory / "node-1.log").read_text(),
                   "node 1 logs the cause")
