"""Runs the test programs of src/api/c_api/ against a disk service."""

import os
import subprocess

from support.cluster import BINARY
from support.operator_commands import get_report
from support.waiting import TIMEOUT

# Two nodes leave with locks, and each then waits for the grace period and its lease.
SETTINGS = ("[timing]\nlease_period_ms = 2000\nsuspicion_timeout_ms = 30000\n"
            "[sessions]\nleave_grace_period_ms = 0\n")


def test_c_program_passes(create_cluster):
    cluster = create_cluster(2, SETTINGS)
    cluster.start_disk()
    result = subprocess.run([BINARY.with_name("c_api_test"), cluster.config_file],
                            capture_output=True, text=True, timeout=2 * TIMEOUT, check=False)
    assert (result.returncode, result.stdout) == (0, "passed\n"), result.stderr


def test_c_program_uses_lockspaces(create_cluster):
    cluster = create_cluster(2, SETTINGS).start()
    get_report(cluster, "lockspace", "create", "reports", "--users", "all", "--max-lock-count", 1)
    get_report(cluster, "lockspace", "create", "private", "--users", os.geteuid() + 1)
    cluster.stop_node(1)
    result = subprocess.run([BINARY.with_name("c_lockspace_test"), cluster.config_file,
                             cluster.get_socket_file(0)],
                            capture_output=True, text=True, timeout=2 * TIMEOUT, check=False)
    assert (result.returncode, result.stdout) == (0, "passed\n"), result.stderr
