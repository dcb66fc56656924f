"""A cluster starts on the image and membership record of an earlier version, and loses nothing.

fixtures/generate_image.py describes their content.
"""

import gzip
import json
import re

import pytest
from support.cluster import REPOSITORY, run_interlock
from support.operator_commands import get_report
from support.waiting import wait_until

DATA_SIZE = 1 << 20


def make_expected_data():
    data = bytearray(DATA_SIZE)
    for offset, value in ((0, b"first bytes"), (4000, bytes(range(256)) * 40),
                          (DATA_SIZE - 10, b"last bytes")):
        data[offset:offset + len(value)] = value
    return bytes(data)


def verify_fields(actual, expected):
    """A later version may add fields to an event, and reword its description."""
    for key, value in expected.items():
        if isinstance(value, dict):
            verify_fields(actual[key], value)
        elif key != "description":
            assert actual[key] == value, (key, actual)


def verify_content(cluster, fixture_directory):
    expected_events = json.loads((fixture_directory / "events.json").read_text())
    events = get_report(cluster, "events")["events"]
    for actual, expected in zip(events[:len(expected_events)], expected_events, strict=True):
        verify_fields(actual, expected)
    client = cluster.connect(0)
    chunk_size = 1 << 18
    chunks = [client.run_command("DISK.READ", offset, chunk_size)
              for offset in range(0, DATA_SIZE, chunk_size)]
    assert b"".join(chunks) == make_expected_data()
    assert client.get_info()["incarnation"] > expected_events[-1]["epoch"]
    problems = [entry["message"] for entry in get_report(cluster, "status", status=1)["problems"]]
    for pattern in (r"node 2 \(incarnation 5\).*recovery handler", r"node 4 .*`interlock admit`"):
        assert any(re.search(pattern, message) for message in problems), problems


@pytest.mark.parametrize("format_name", ["format-1", "format-2"])
def test_cluster_starts_on_image_of_earlier_release(create_cluster, format_name):
    fixture_directory = REPOSITORY / "tests/fixtures" / format_name
    cluster = create_cluster(5)
    cluster.config_file.write_text(re.sub(r"(?m)^cluster_id = .*$", f'cluster_id = "{format_name}"',
                                          cluster.config_file.read_text()))
    image = gzip.decompress((fixture_directory / "disk.img.gz").read_bytes())
    (cluster.directory / "disk.img").write_bytes(image)
    if format_name != "format-1":  # Later formats record the identity of their file.
        assert run_interlock("accept-image", "--config", cluster.config_file,
                             "--highest-token", 0).returncode == 0
        cluster.start_disk()
        for node_id in (1, 2, 3):  # Node 0 would wait for them on this copy.
            get_report(cluster, "evict", node_id, "--keep-out")
        cluster.disk.terminate()
        cluster.disk.wait()
    # The second start reads what this version has stored.
    for _ in range(2):
        cluster.start_disk()
        cluster.start_node(0, confirms_image=format_name == "format-1")
        wait_until(lambda: str(cluster.get_info(0)["member_ids"]) == "0", "node 3 is evicted")
        verify_content(cluster, fixture_directory)
        for process in (cluster.nodes[0], cluster.disk):
            process.kill()
            process.wait()


def test_keep_out_evicts_stopped_members_of_an_incompatible_version(create_cluster):
    cluster = create_cluster(5)
    cluster.config_file.write_text(re.sub(r"(?m)^cluster_id = .*$", 'cluster_id = "format-1"',
                                          cluster.config_file.read_text()))
    (cluster.directory / "disk.img").write_bytes(
        gzip.decompress((REPOSITORY / "tests/fixtures/format-1/disk.img.gz").read_bytes()))
    cluster.start_disk()
    assert run_interlock("evict", 9, "--keep-out", "--config", cluster.config_file).returncode != 0
    assert get_report(cluster, "status", status=1)["members"] == [0, 3]
    assert get_report(cluster, "evict", 3, "--keep-out")["is_kept_out"]
    report = get_report(cluster, "status", status=1)
    assert (report["members"], report["kept_out_nodes"]) == ([], [3, 4])
    assert {entry["node"] for entry in report["departures"] if entry["needs_recovery"]} >= {0, 3}
    cluster.start_node(0, confirms_image=True)
    assert cluster.connect(0).run_command("DISK.READ", 0, 11) == b"first bytes"


def test_backup_of_format_2_is_verified_and_restored(create_cluster):
    """Version 0.3.2 wrote the fixture, from a 1 MiB disk with `sold` at its start and its end."""
    cluster = create_cluster(1)
    cluster.config_file.write_text(re.sub(r"(?m)^cluster_id = .*$", 'cluster_id = "backup"',
                                          cluster.config_file.read_text()))
    content = gzip.decompress((REPOSITORY / "tests/fixtures/backup-0.3.2.gz").read_bytes())
    backup_file = cluster.directory / "backup"
    for backup, is_intact in ((content.replace(b"sold", b"free"), False), (content, True)):
        backup_file.write_bytes(backup)
        result = run_interlock("restore", backup_file, "--config", cluster.config_file,
                               "--highest-token", 0)
        assert (result.returncode == 0) == is_intact, result
    client = cluster.start().connect(0)
    for offset in (0, DATA_SIZE - 4):
        assert client.run_command("DISK.READ", offset, 4) == b"sold"
