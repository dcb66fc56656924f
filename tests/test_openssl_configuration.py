"""Peer connections do not depend on the defaults in the host's openssl.cnf."""

import contextlib

import pytest

from support.cluster import TOLERANT_TIMING, Cluster

PREAMBLE = "openssl_conf = init\n[init]\nssl_conf = ssl\n[ssl]\nsystem_default = tls\n[tls]\n"


@pytest.mark.parametrize("setting", [
    "MaxProtocol = TLSv1.2",
    "Protocol = -TLSv1.3",
    "VerifyMode = Require",
    "Ciphersuites = TLS_AES_256_GCM_SHA384\nGroups = X448",
    "NumTickets = 4\nRecordPadding = 4096\nOptions = KTLS,MiddleboxCompat,SessionTicket",
    "CipherString = DEFAULT@SECLEVEL=3",
])
def test_nodes_exclude_each_other_under_the_setting(setting, tmp_path, monkeypatch):
    config_file = tmp_path / "openssl.cnf"
    config_file.write_text(f"{PREAMBLE}{setting}\n")
    monkeypatch.setenv("OPENSSL_CONF", str(config_file))
    with contextlib.closing(Cluster(2, TOLERANT_TIMING)) as cluster:
        cluster.start()
        cluster.connect(0).acquire_lock("seat", "EX")
        assert not cluster.connect(1).can_lock("seat")
