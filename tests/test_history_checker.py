"""The checker of tests/history_check on short synthetic histories."""

import re
import struct
import subprocess

import pytest

from support.cluster import BINARY

# The layouts and constants of tests/history_check/history.hpp.
HEADER = struct.Struct("=7I4x3q21Q")
RECORD = struct.Struct("=10q3Q4I6B2x")
MODES = ("NL", "CR", "CW", "PR", "PW", "EX")
END_TYPES = ("held", "released", "invalidated", "orphaned", "converted_up", "converted_down")
PERSISTENT, CONVERSION, DOWN_CONVERSION = 2, 16, 32
UNACKNOWLEDGED, UNCERTAIN_PERSISTENCE = 1 << 15, 1 << 16
PERSISTENT_RESOURCE = 11 << 28
MILLISECOND_NS = 10**6


def encode_grant(mode, call_ms, end_ms, end_type="released", flags=0, token=0, read_version=0,
                 written_version=0, timeout_ms=None, lock_number=1):
    """Returns the record of a request that is granted 2 ms after its call."""
    deadline_ms = 0 if timeout_ms is None else call_ms + timeout_ms
    times_ms = (call_ms, call_ms, 0, deadline_ms, call_ms + 2, end_ms, 0, 0, 0, deadline_ms)
    return RECORD.pack(*(time_ms * MILLISECOND_NS for time_ms in times_ms), token, read_version,
                       written_version, PERSISTENT_RESOURCE, 1, lock_number, flags, 0, 0,
                       MODES.index(mode), 0, END_TYPES.index(end_type), 1)


def list_violated_checks(directory, *histories):
    """Checks one history for each node. All leases last for 100 s."""
    for node_id, records in enumerate(histories):
        header = HEADER.pack(node_id, 64 + node_id, node_id + 1, 0, 0, 0, len(records),
                             10**11, 0, 10**11, *[0] * 21)
        (directory / f"{node_id}.history").write_bytes(header + b"".join(records))
    result = subprocess.run([BINARY.with_name("history_checker"), directory], text=True,
                            capture_output=True, check=False)
    checks = re.findall(r"^(\w+) +checked=\d+ +violations=[1-9]", result.stdout, re.MULTILINE)
    assert result.returncode == bool(checks), result
    assert f" in {sum(map(len, histories))} requests" in result.stdout
    return checks


@pytest.mark.parametrize("call_ms, token, read_version, expected_checks", [
    (30, 3, 11, []),
    (15, 3, 0, ["exclusion"]),
    (30, 2, 11, ["fencing_token"]),
    (30, 3, 10, ["value_not_stale"]),
    (30, 3, 12, ["value_not_stale"]),
])
def test_writer_after_two_writers(tmp_path, call_ms, token, read_version, expected_checks):
    earlier = [encode_grant("EX", 1, 5, token=1, written_version=10),
               encode_grant("EX", 10, 20, token=2, written_version=11, lock_number=2)]
    later = [encode_grant("EX", call_ms, 40, token=token, read_version=read_version)]
    assert list_violated_checks(tmp_path, earlier, later) == expected_checks


@pytest.mark.parametrize("timeout_ms, read_version, expected_checks", [
    (1, 11, []),
    (1, 10, ["value_not_stale"]),
    (None, 11, ["unacknowledged_cause"]),
])
def test_reader_after_an_unacknowledged_conversion(tmp_path, timeout_ms, read_version,
                                                   expected_checks):
    writer = [encode_grant("EX", 1, 5, token=1, written_version=10),
              encode_grant("PW", 10, 20, "converted_down", token=2, written_version=11,
                           lock_number=2),
              encode_grant("NL", 20, 50, flags=CONVERSION | DOWN_CONVERSION | UNACKNOWLEDGED,
                           timeout_ms=timeout_ms, lock_number=2)]
    reader = [encode_grant("PR", 30, 40, read_version=read_version)]
    assert list_violated_checks(tmp_path, writer, reader) == expected_checks


@pytest.mark.parametrize("flags, expected_checks", [
    (PERSISTENT, ["orphan_lasts"]),
    (PERSISTENT | UNCERTAIN_PERSISTENCE, []),
])
def test_grant_beside_an_orphan(tmp_path, flags, expected_checks):
    orphan = [encode_grant("EX", 1, 10, "orphaned", flags, token=1)]
    later = [encode_grant("EX", 20, 30, token=2)]
    assert list_violated_checks(tmp_path, orphan, later) == expected_checks
