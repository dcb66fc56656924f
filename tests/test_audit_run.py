"""A short audit of a real cluster, at a low rate and with timeouts that suit a busy machine."""

import os
import subprocess
import sys

import pytest

FAULT_KINDS = ["crash", "pause", "even_partition", "second_fault", "connection_reset",
               "disk_restart", "total_crash"]


@pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")
@pytest.mark.release_only
def test_short_audit_finds_no_violation(tmp_path, pytestconfig):
    root = pytestconfig.rootpath
    binary = os.environ.get("INTERLOCK_BINARY", root / "build/bin/interlock")
    result = subprocess.run(
        [sys.executable, "-m", "interlock_audit", "run", "--binary", binary, "--directory",
         tmp_path, "--nodes", "4", "--load", "0.005", "--duration", "0", "--gap", "3",
         "--time-scale", "3", "--faults", *FAULT_KINDS],
        env={**os.environ, "PYTHONPATH": str(root / "tools/audit")}, capture_output=True,
        text=True, timeout=900)
    assert result.returncode == 0, result.stdout + result.stderr
    assert result.stdout.endswith("PASSED\n")
