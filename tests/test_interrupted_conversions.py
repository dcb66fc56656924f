"""Values and tokens after a conversion that is unacknowledged, or undone after its grant."""

import signal

import pytest

from support.cluster import TOLERANT_TIMING, pause_process
from support.resp import get_error_code
from support.waiting import wait_until
from test_attached_faults import attach  # noqa: F401


def read_value(client, name, mode):
    lock_id = client.acquire_lock(name, mode)
    value = client.run_command("VALUE.GET", lock_id)
    assert client.run_command("UNLOCK", lock_id) == "OK"
    return value


def convert_in_pause(cluster, client, lock_id, mode):
    """Converts down while node 0, the master, and the disk are paused."""
    processes = [cluster.disk, cluster.nodes[0]]
    for process in processes:
        pause_process(process)
    reply = client.run_command("CONVERT", lock_id, mode, "TIMEOUT", 1)
    for process in processes:
        process.send_signal(signal.SIGCONT)
    return reply


@pytest.mark.parametrize("options", [(), ("PERSISTENT",)], ids=["ordinary", "persistent"])
@pytest.mark.parametrize("mode", ["NL", "CR"])
def test_unacknowledged_conversion_writes_its_value_and_no_later_one(create_cluster, mode, options):
    cluster = create_cluster(3, TOLERANT_TIMING).start()
    writer, reader = cluster.connect(1), cluster.connect(2)
    reader.keep_value("@0/row", "old")
    lock_id = writer.acquire_lock("@0/row", "PW", *options)
    assert writer.run_command("VALUE.SET", lock_id, "written") == "OK"
    assert get_error_code(convert_in_pause(cluster, writer, lock_id, mode)) == "UNACKNOWLEDGED"
    assert get_error_code(writer.run_command("VALUE.SET", lock_id, "refused")) == "ERR"
    # A demotion of the paused master may invalidate the value.
    assert read_value(reader, "@0/row", "PR") in (b"written", None)
    assert writer.run_command("CONVERT", lock_id, "EX") == "OK"
    assert writer.run_command("VALUE.SET", lock_id, "staged") == "OK"
    assert read_value(reader, "@0/row", "NL") in (b"written", None)
    assert writer.run_command("UNLOCK", lock_id) == "OK"
    assert read_value(reader, "@0/row", "NL") in (b"staged", None)


@pytest.mark.parametrize("name", ["@0/row", "@1/row"], ids=["local", "remote"])
def test_undone_conversion_leaves_its_higher_token(cluster, attach, name):  # noqa: F811
    process, client = attach(cluster, 0), cluster.connect(2)
    assert process.run_call(f"acquire {name} PW") == "ok"
    first_token = int(process.run_call(f"token {name}"))
    assert process.run_call(f"request_conversion {name} EX") == "ok"
    wait_until(lambda: [lock[b"held_mode"] for lock in query_locks(client, name)] == [b"EX"],
               "the node has granted the conversion")
    assert process.run_call(f"cancel {name}") == "ok"
    assert process.run_call(f"request_conversion {name} PW") == "ok"
    assert [process.run_call("poll"), process.run_call("poll")] == ["cancelled", "ok"]
    second_token = int(process.run_call(f"token {name}"))
    assert second_token > first_token
    assert process.run_call("end") == "ok"
    assert int(client.run_command("LOCK.TOKEN", client.acquire_lock(name, "PW"))) > second_token


def query_locks(client, name):
    return [dict(zip(fields[::2], fields[1::2]))
            for fields in client.run_command("LOCK.QUERY", name)]
