"""The write of a paused and evicted node never follows a survivor's read, on a real Ceph."""

import contextlib
import os
import subprocess
import time

import pytest
from local_ceph import start_ceph_cluster

from support.cluster import REPOSITORY, TOLERANT_TIMING
from support.rbd_cluster import create_rbd_cluster
from support.resp import get_error_code
from support.waiting import TIMEOUT

# Debian's librbd is not instrumented.
pytestmark = [pytest.mark.release_only, pytest.mark.exclusive_cpus]

OBJECT_SIZE = 4 << 20
FENCE_LEASE_S = 0.3
# Only `interlock evict` removes a node.
FENCE_TIMING = TOLERANT_TIMING.replace("5000", f"{FENCE_LEASE_S * 1000:.0f}")
FENCE_OFFSETS = [index * OBJECT_SIZE for index in range(8)]


@pytest.fixture(name="ceph", scope="module")
def provide_ceph_with_late_maps():
    """On loopback, an OSD would otherwise learn of a blocklisting before any client could write."""
    with start_ceph_cluster({"ms_inject_delay_type": "mon", "ms_inject_delay_probability": 1,
                             "ms_inject_delay_max": 0.3}) as ceph:
        yield ceph


def has_late_write(cluster, trial_index):
    """Node 1 is paused with writes to send, is evicted, and resumes after node 0 has read."""
    survivor = cluster.connect(0)
    writers = [cluster.connect(1) for _ in FENCE_OFFSETS]
    name = f"@0/trial/{trial_index}"
    for writer, offset in zip(writers, FENCE_OFFSETS):
        writer.acquire_lock(name, "CW")
        assert writer.run_command("DISK.WRITE", offset, "before", name) == "OK"
    for writer, offset in zip(writers, FENCE_OFFSETS):
        writer.send_pipeline([("DISK.WRITE", offset, b"%06d" % index, name) for index in range(50)])
    time.sleep(trial_index % 10 / 1000)
    cluster.pause_node(1)
    time.sleep(FENCE_LEASE_S)  # So that the grant waits for the fence alone.
    survivor.send_command("LOCK", name, "PR")
    eviction = cluster.spawn_process("evict", "evict", 1)
    # Evictions less than 2 s apart count as one lasting failure, which refuses waiting requests.
    reply = survivor.read_reply()
    deadline = time.monotonic() + TIMEOUT
    while get_error_code(reply) == "TRYAGAIN" and time.monotonic() < deadline:
        reply = survivor.run_command("LOCK", name, "PR")
    assert isinstance(reply, int), reply
    # One read, since each read may tell an OSD of the fence.
    read = ("DISK.READ", FENCE_OFFSETS[trial_index % len(FENCE_OFFSETS)], 6)
    first_value = survivor.run_command(*read)
    cluster.resume_node(1)
    for writer in writers:
        with contextlib.suppress(EOFError, ConnectionError):
            assert [writer.read_reply() for _ in range(50)]
    assert eviction.wait() == 0
    cluster.wait_for_members([0, 1])
    second_value = survivor.run_command(*read)
    assert isinstance(first_value, bytes) and isinstance(second_value, bytes)
    cluster.close_clients()
    print(f"{trial_index=} {first_value=} {second_value=}")
    return first_value != second_value


def iterate_fence_trials(ceph, trial_count, survivor_prefix=()):
    with create_rbd_cluster(ceph, 2, FENCE_TIMING) as cluster:
        cluster.start_disk()
        cluster.spawn_node(0, survivor_prefix)
        cluster.spawn_node(1)
        cluster.wait_for_members([0, 1])
        for trial_index in range(trial_count):
            yield has_late_write(cluster, trial_index)


@pytest.mark.parametrize("trial_count", [8, pytest.param(
    int(os.environ.get("INTERLOCK_FENCE_TRIAL_COUNT", 1000)), marks=pytest.mark.manual, id="full")])
def test_write_of_evicted_node_never_follows_read_of_survivor(ceph, trial_count):
    assert list(iterate_fence_trials(ceph, trial_count)) == [False] * trial_count


def test_fence_trial_detects_missing_map_barrier(ceph, tmp_path):
    library = tmp_path / "skip_map_barrier.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library,
                    REPOSITORY / "tests/support/skip_map_barrier.c"], check=True)
    with contextlib.closing(
            iterate_fence_trials(ceph, 100, ("env", f"LD_PRELOAD={library}"))) as trials:
        assert any(trials)
