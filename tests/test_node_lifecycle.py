"""`interlock node`: its files, its leave, its fence and rejoin, and its fatal errors."""

import signal

import pytest

from support.cluster import TOLERANT_TIMING, pause_process, run_interlock
from support.disk_access import verify_refused_rejoins
from support.resp import get_error_code
from support.waiting import TIMEOUT, wait_until


def test_writes_its_files_after_the_join_and_replaces_stale_ones(create_cluster):
    cluster = create_cluster(1)
    node = cluster.spawn_node(0)
    with pytest.raises(AssertionError):
        wait_until(cluster.get_socket_file(0).exists, "the socket exists", timeout=0.3)
    cluster.start_disk()
    cluster.wait_for_members([0])
    assert (cluster.directory / "node-0.pid").read_text() == f"{node.pid}\n"
    cluster.stop_node(0, signal.SIGKILL)
    assert cluster.get_socket_file(0).exists()
    cluster.start_node(0)
    assert cluster.connect(0).acquire_lock("row", "EX")


def test_sigterm_ends_a_join(create_cluster):
    cluster = create_cluster(1)
    node = cluster.spawn_node(0)

    def has_blocked_sigterm():
        with open(f"/proc/{node.pid}/status") as status:
            mask = next(line for line in status if line.startswith("SigBlk")).split()[1]
        return int(mask, 16) >> (signal.SIGTERM - 1) & 1

    wait_until(has_blocked_sigterm, "the node handles SIGTERM")
    assert cluster.stop_node(0) == 0


def test_sigterm_leaves_gracefully(create_cluster):
    # With this timing, an eviction in place of the leave would log a fence.
    cluster = create_cluster(2, TOLERANT_TIMING).start()
    holder, waiter = cluster.connect(0, protocol=3), cluster.connect(1, protocol=3)
    waiter.keep_value("row")
    holder.acquire_lock("row", "EX")
    lock_id = waiter.queue_lock("row", "PR")
    assert cluster.stop_node(0) == 0
    assert holder.read_outcome() == ("fenced",)
    assert waiter.read_push() == ("granted", lock_id, "PR")
    assert waiter.run_command("VALUE.GET", lock_id) is None
    assert not cluster.get_socket_file(0).exists()
    assert not (cluster.directory / "node-0.pid").exists()
    assert "evicted" not in cluster.read_log("node-1")


def test_duplicate_id_fails_and_leaves_the_live_node_alone(create_cluster):
    cluster = create_cluster(2, TOLERANT_TIMING).start()
    holder = cluster.connect(0)
    holder.acquire_lock("row", "EX")
    result = run_interlock("node", "--config", cluster.config_file, "--id", 0)
    assert result.returncode != 0 and "in use" in result.stderr
    assert cluster.get_info(0)["process_id"] == cluster.nodes[0].pid
    assert (cluster.directory / "node-0.pid").read_text() == f"{cluster.nodes[0].pid}\n"
    assert not cluster.connect(1).can_lock("row")
    assert holder.run_command("UNLOCKALL") == 1


def test_configuration_errors_exit_with_status_2(create_cluster):
    cluster = create_cluster(1)
    result = run_interlock("node", "--config", cluster.config_file, "--id", 5)
    assert result.returncode == 2 and "no node with id 5" in result.stderr
    result = run_interlock("node", "--config", cluster.directory / "missing.toml", "--id", 0)
    assert result.returncode == 2 and "missing.toml" in result.stderr


def test_empty_disk_stops_the_node(create_cluster):
    cluster = create_cluster(1).start()
    client = cluster.connect(0, protocol=3)
    cluster.disk.kill()
    cluster.disk.wait()
    for name in ("disk.img", "disk.state"):
        (cluster.directory / name).unlink()
    cluster.start_disk()
    verify_refused_rejoins(cluster, 0, "empty")
    assert client.read_push() == ("fenced",)
    assert cluster.stop_node(0) == 0


@pytest.mark.bug("API-59")
def test_connections_that_lose_locks_stay_fenced_and_the_node_rejoins(create_cluster):
    cluster = create_cluster(2).start()
    survivor = cluster.connect(1, protocol=3)
    holder, waiter, idle = cluster.connect(0), cluster.connect(0), cluster.connect(0)
    listener = cluster.connect(0, protocol=3)
    first_incarnation = idle.get_info()["incarnation"]
    lock_id = holder.acquire_lock("@0/row", "EX")
    survivor.acquire_lock("awaited", "EX")
    waiter.send_command("LOCK", "awaited", "EX")
    async_lock = listener.queue_lock("awaited", "PR")
    unguarded, cache, part = (cluster.connect(0) for _ in range(3))
    unguarded.allow_unguarded_writes()
    cache.acquire_lock("page", "NL", "NOTXN")
    assert part.run_command("TXN.JOIN", survivor.run_command("TXN.ID")) == "OK"
    cluster.wait_for_pending_requests(0, 2)

    cluster.pause_node(0)
    commands = [
        ("VALUE.GET", lock_id), ("LOCK", "@0/row", "EX", "NOWAIT"), ("DISK.WRITE", 0, "late"),
        ("DISK.READ", 0, 1), ("VALUE.SET", lock_id, "x"), ("CONVERT", lock_id, "NL"),
        ("CANCEL", lock_id), ("UNLOCK", lock_id), ("UNLOCKALL",), ("LOCK", "new", "NL"),
        ("TXN.ID",), ("LOCATE", "new")]
    holder.send_pipeline(commands)
    survivor.acquire_lock("@0/row", "EX")
    cluster.resume_node(0)
    reconnected = cluster.connect(0)

    assert [get_error_code(holder.read_reply()) for _ in commands] == ["FENCED"] * len(commands)
    assert get_error_code(waiter.read_reply()) == "FENCED"
    assert listener.read_push() == ("failed", async_lock, "FENCED")
    assert listener.read_push() == ("fenced",)
    cluster.wait_for_members([0, 1])
    for client in (holder, unguarded, cache):
        assert set(map(get_error_code, client.run_pipeline(commands))) == {"FENCED"}
        assert client.run_command("PING") == "PONG"
    assert get_error_code(part.run_command("LOCK", "new", "EX")) == "FENCED"
    for client in (waiter, idle, listener, part):
        assert not client.can_lock("@0/row") and client.can_lock("new")
    assert reconnected.get_info()["incarnation"] > first_incarnation
    assert not reconnected.can_lock("@0/row") and reconnected.can_lock("new")
    assert reconnected.run_command("DISK.READ", 0, 4) == bytes(4)


def test_disk_outage_delays_grants_and_not_timeouts(create_cluster):
    cluster = create_cluster(2).start()
    holder, client = cluster.connect(0), cluster.connect(1)
    holder.acquire_lock("row", "EX")
    pause_process(cluster.disk)
    wait_until(lambda: not client.get_info()["lease_valid"], "the lease has lapsed")
    assert get_error_code(client.run_command("LOCK", "row", "EX", "TIMEOUT", 10)) == "TIMEOUT"
    client.send_command("LOCK", "free", "EX")
    assert not client.has_input(0.7)
    cluster.disk.send_signal(signal.SIGCONT)
    assert client.read_reply() > 0
    assert holder.run_command("UNLOCKALL") == 1


def test_restart_waits_for_the_port_of_a_dying_predecessor(create_cluster):
    cluster = create_cluster(1).start()
    for _ in range(5):
        predecessor = cluster.nodes[0]
        predecessor.kill()
        successor = cluster.start_node(0)
        assert cluster.get_info(0)["process_id"] == successor.pid
        predecessor.wait(TIMEOUT)
