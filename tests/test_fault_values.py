"""A writer's end leaves the value block invalid."""

import signal

import pytest

from support.fault_cluster import FAULT_TIMING

NAMES = [f"{prefix}page/{index}" for prefix in ("", "@0/", "@1/") for index in range(8)]


def kill_cluster(cluster, writer):
    for node_id in (1, 0):
        cluster.stop_node(node_id, signal.SIGKILL)
    cluster.start_node(1, confirms_image=True)


@pytest.mark.parametrize("end_writer", [
    lambda cluster, writer: writer.close(),
    lambda cluster, writer: cluster.stop_node(0),
    lambda cluster, writer: cluster.stop_node(0, signal.SIGKILL),
    lambda cluster, writer: cluster.pause_node(0),
    kill_cluster], ids=["close", "leave", "kill", "pause", "kill_cluster"])
def test_next_holder_reads_an_invalid_value(create_cluster, end_writer):
    cluster = create_cluster(2, FAULT_TIMING).start()
    writer, keeper = cluster.connect(0), cluster.connect(1)
    for index, name in enumerate(NAMES):
        keeper.keep_value(name)
        lock_id = writer.acquire_lock(name, "PR")
        assert writer.run_command("CONVERT", lock_id, ("PW", "EX")[index % 2]) == "OK"
    end_writer(cluster, writer)
    reader = cluster.connect(1)
    for name in NAMES:
        assert reader.run_command("VALUE.GET", reader.acquire_lock(name, "PR")) is None, name
