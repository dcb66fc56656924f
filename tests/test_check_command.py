"""`interlock check` on files encoded here from docs/reference/history-checker.md alone."""

import json
import struct

from support.cluster import run_interlock

REQUEST, GRANTED, RELEASE, CLOSE = 0, 3, 5, 9
MODE_EX = 5
RING_SIZE = 4096


def write_hold(directory, node, grant_time_ns, hold_duration_ns):
    """Write a history in which `node` holds "seat" in EX. Both times are below 128."""
    records = bytes([
        REQUEST | MODE_EX << 4, grant_time_ns, 1, 0, 0, 4, *b"seat",
        GRANTED | MODE_EX << 4, 0, 0,
        RELEASE, hold_duration_ns, 0,
        CLOSE | 1 << 4, 0,
    ])
    header = struct.pack("<8sQdIIQQQ", b"ILHIST01", RING_SIZE, 1.0, node, 1, 1,
                         len(records), len(records))
    (directory / f"{node}.history").write_bytes(header.ljust(4096 + RING_SIZE, b"\0") + records)


def test_consecutive_holds_pass(tmp_path):
    write_hold(tmp_path, 0, grant_time_ns=10, hold_duration_ns=10)
    write_hold(tmp_path, 1, grant_time_ns=21, hold_duration_ns=10)
    result = run_interlock("check", tmp_path, "--json")
    assert result.returncode == 0
    report = json.loads(result.stdout)
    assert (report["violation_count"], report["request_count"]) == (0, 2)
    assert report["handoff_us"]["p50"] is None


def test_overlapping_holds_fail(tmp_path):
    write_hold(tmp_path, 0, grant_time_ns=10, hold_duration_ns=10)
    write_hold(tmp_path, 1, grant_time_ns=19, hold_duration_ns=10)
    result = run_interlock("check", tmp_path)
    assert result.returncode == 1
    assert 'exclusion: lock 1 of node 1 incarnation 1 holds "seat" in EX' in result.stdout
    report = json.loads(run_interlock("check", tmp_path, "--json").stdout)
    assert report["violation_counts"]["exclusion"] == 1
    assert [violation["promise"] for violation in report["violations"]] == ["exclusion"]


def test_empty_directory_is_a_usage_error(tmp_path):
    result = run_interlock("check", tmp_path)
    assert result.returncode == 2
    assert "no client's *.history file" in result.stderr
