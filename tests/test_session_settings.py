"""The table [sessions] of the configuration."""

import grp
import os
import stat
import subprocess
import time

import pytest

from support.cluster import TOLERANT_TIMING, run_interlock
from support.lock_holder import HOLDER_PROGRAM, start_holder
from support.resp import get_error_code
from support.waiting import TIMEOUT


def configure_sessions(create_cluster, settings):
    return create_cluster(1, f"{TOLERANT_TIMING}[sessions]\n{settings}\n")


@pytest.mark.parametrize("settings, expected_mode", [
    ('socket_group = "{0.gr_name}"', 0o660),
    ('socket_group = "{0.gr_gid}"\nsocket_mode = "0666"', 0o666)], ids=["name", "number"])
def test_socket_has_the_configured_group_and_mode(create_cluster, settings, expected_mode):
    group = grp.getgrgid(1 if os.geteuid() == 0 else os.getegid())
    cluster = configure_sessions(create_cluster, settings.format(group)).start()
    attributes = cluster.get_socket_file(0).stat()
    assert (attributes.st_gid, stat.S_IMODE(attributes.st_mode)) == (group.gr_gid, expected_mode)


@pytest.mark.parametrize("setting", [
    'socket_group = "no such group"', 'socket_mode = "0680"', "socket_mode = 660"])
def test_invalid_setting_is_named(create_cluster, setting):
    cluster = create_cluster(1)
    cluster.start_disk()
    cluster.write_settings(f"[sessions]\n{setting}\n")
    result = run_interlock("node", "--config", cluster.config_file, "--id", 0)
    assert result.returncode == 2 and setting.split()[0] in result.stderr


def test_only_an_idle_transaction_is_terminated(create_cluster):
    cluster = configure_sessions(create_cluster, "idle_transaction_timeout_ms = 1000").start()
    idle, cache, waiter, active, unused = (cluster.connect(0, 3) for _ in range(5))
    cache.acquire_lock("cached", "EX", "NOTXN")
    waiter.send_pipeline([("LOCK", "own", "EX"), ("LOCK", "cached", "EX")])
    active.acquire_lock("active", "EX")
    start_time = time.monotonic()
    idle.acquire_lock("row", "EX")
    while not idle.has_input(0.02):
        assert active.run_command("PING") == "PONG" and time.monotonic() < start_time + TIMEOUT
    assert "idle_transaction_timeout_ms=1000" in idle.read_push()[1]
    assert time.monotonic() - start_time >= 0.99
    active.acquire_lock("row", "EX")
    assert [client.run_command("UNLOCKALL") for client in (active, cache, unused)] == [2, 1, 0]
    assert [type(waiter.read_reply()) for _ in range(2)] == [int, int]


def test_attached_process_is_terminated_when_idle_but_not_while_it_waits(create_cluster):
    cluster = configure_sessions(create_cluster, "idle_transaction_timeout_ms = 1000").start()
    cache = cluster.connect(0, 3)
    lock_id = cache.acquire_lock("waiter/cached", "EX", "NOTXN")
    with subprocess.Popen([HOLDER_PROGRAM, cluster.get_socket_file(0), "waiter"],
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as waiter:
        try:
            assert cache.read_push() == ("blocking", lock_id, "EX")
            start_time = time.monotonic()
            with start_holder(cluster.get_socket_file(0), "idle") as holder:
                cache.acquire_lock("idle", "EX", "NOTXN")
                assert time.monotonic() - start_time >= 0.99
                assert holder.communicate(timeout=TIMEOUT)[0] == "fenced\n"
            cache.close()
            assert waiter.stdout.readline() == "ready\n"
        finally:
            waiter.kill()


def test_default_lock_timeout_applies_to_requests_without_one(create_cluster):
    cluster = configure_sessions(create_cluster, "default_lock_timeout_ms = 500").start()
    holder, waiter = cluster.connect(0), cluster.connect(0, 3)
    holder.acquire_lock("row", "PR", "TIMEOUT", 60_000)
    lock_id = waiter.acquire_lock("row", "PR", "TIMEOUT", 60_000)
    cluster.connect(0, 3).queue_lock("row", "EX", "TIMEOUT", 60_000)
    assert get_error_code(waiter.run_command("CONVERT", lock_id, "EX")) == "TIMEOUT"
    assert get_error_code(cluster.connect(0).run_command("LOCK", "row", "EX")) == "TIMEOUT"
    attached = subprocess.run([HOLDER_PROGRAM, cluster.get_socket_file(0), "row"], timeout=TIMEOUT)
    assert attached.returncode == 1
    info = holder.get_info()
    assert (info["timeout_count"], info["pending_request_count"]) == (3, 1)
