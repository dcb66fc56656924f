"""A command that a library repeats on a new connection, after the first has lost its locks."""

import select
import subprocess
import time

import pytest

from support.cluster import TOLERANT_TIMING
from support.resp import get_error_code
from support.waiting import TIMEOUT

READ_TIMEOUT = 0.15


def interrupt_request(cluster, name, held_names):
    """Closes a connection that holds `held_names` and waits. Returns its blocker and command."""
    holder, client = cluster.connect(1, protocol=3), cluster.connect(0)
    holder.acquire_lock(name, "EX")
    for held_name in held_names:
        client.acquire_lock(held_name, "EX")
    command = ("LOCK", name, "EX", "TIMEOUT", 30_000)
    client.send_command(*command)
    assert holder.read_push()[0] == "blocking"
    time.sleep(READ_TIMEOUT)
    client.close()
    return holder, command


@pytest.mark.bug("API-56")
@pytest.mark.parametrize("trial", range(5))
def test_immediate_repeat_is_refused_once(cluster, name, trial):
    holder, command = interrupt_request(cluster, name, [f"{name}/first"])
    successor = cluster.connect(0)
    successor.send_pipeline([("CLIENT", "SETNAME", "worker"), command])
    holder.run_command("UNLOCKALL")
    assert successor.read_reply() == "OK"
    assert get_error_code(successor.read_reply()) == "LOCKSLOST"
    assert successor.run_command(*command) > 0


@pytest.mark.bug("API-56")
def test_repeat_is_refused_if_the_reply_was_unread(cluster, name):
    client = cluster.connect(0)
    client.acquire_lock(f"{name}/first", "EX")
    client.send_command("DISK.READ", 0, 1)
    assert client.has_input(TIMEOUT)
    time.sleep(READ_TIMEOUT)
    client.close()
    assert get_error_code(cluster.connect(0).run_command("DISK.READ", 0, 1)) == "LOCKSLOST"


@pytest.mark.bug("API-56")
def test_repeated_pipeline_is_refused_if_an_earlier_lock_is_lost(cluster, name):
    holder, command = interrupt_request(cluster, name, [f"{name}/earlier", f"{name}/pipelined"])
    holder.run_command("UNLOCKALL")
    replies = cluster.connect(0).run_pipeline([("LOCK", f"{name}/pipelined", "EX"), command])
    assert list(map(get_error_code, replies)) == [None, "LOCKSLOST"]


@pytest.mark.parametrize("held_count", [0, 2])
def test_repeat_that_loses_no_lock_runs(cluster, name, held_count):
    held_names = [f"{name}/{index}" for index in range(held_count)]
    holder, command = interrupt_request(cluster, name, held_names)
    holder.run_command("UNLOCKALL")
    successor = cluster.connect(0)
    for held_name in held_names:
        successor.acquire_lock(held_name, "EX")
    assert successor.run_command(*command) > 0


def test_unrelated_connections_are_not_refused(cluster, name):
    older = cluster.connect(0)
    older.run_command("PING")
    holder, command = interrupt_request(cluster, name, [f"{name}/first"])
    holder.run_command("UNLOCKALL")
    assert older.run_pipeline([command, ("UNLOCKALL",)])[1] == 1
    newer = cluster.connect(0)
    assert newer.run_pipeline([("LOCK", f"{name}/other", "EX"), ("UNLOCKALL",)])[1] == 1
    output = subprocess.check_output(
        ["redis-cli", "-s", cluster.get_socket_file(0), *map(str, command)], timeout=TIMEOUT)
    assert int(output) > 0
    assert get_error_code(cluster.connect(0).run_command(*command)) == "LOCKSLOST"


@pytest.mark.bug("API-56")
def test_repeat_is_refused_after_a_termination(cluster, name):
    holder, client = cluster.connect(1, protocol=3), cluster.connect(0)
    client_id = client.run_command("CLIENT", "ID")
    holder.acquire_lock(name, "EX")
    client.acquire_lock(f"{name}/first", "EX")
    client.send_command("LOCK", name, "EX")
    assert holder.read_push()[0] == "blocking"
    assert cluster.connect(0).run_command("CLIENT", "KILL", "ID", client_id) == 1
    holder.run_command("UNLOCKALL")
    assert get_error_code(cluster.connect(0).run_command("LOCK", name, "EX")) == "LOCKSLOST"


@pytest.mark.bug("API-56")
@pytest.mark.parametrize("is_evicted", [False, True])
def test_repeat_is_refused_after_a_pause_of_the_node(create_cluster, is_evicted):
    cluster = create_cluster(2, "" if is_evicted else TOLERANT_TIMING).start()
    client = cluster.connect(0)
    client.acquire_lock("first", "EX")
    cluster.pause_node(0)
    client.send_command("LOCK", "second", "EX")
    time.sleep(0.6)
    if is_evicted:
        cluster.connect(1).acquire_lock("first", "EX")
    client.close()
    successor = cluster.connect(0)
    successor.send_command("LOCK", "second", "EX")
    cluster.resume_node(0)
    assert get_error_code(successor.read_reply()) == "LOCKSLOST"


RUBY_SOURCE = """
require "redis"
$stdout.sync = true
client = Redis.new(path: ARGV[0])
client.call("LOCK", ARGV[1] + "/first", "EX")
begin
  puts client.call("LOCK", ARGV[1], "EX")
rescue Redis::CommandError => error
  puts error.message
end
"""


@pytest.mark.bug("API-56")
def test_redis_rb_gets_an_error_after_its_read_timeout(cluster, name):
    """redis-rb repeats a command after 5 s. The holder releases once that repeat is queued."""
    def list_waiting_transactions():
        return [lock[b"transaction"] for lock in holder.run_command("LOCK.QUERY", name)[1:]]

    holder = cluster.connect(1, protocol=3)
    holder.acquire_lock(name, "EX")
    with subprocess.Popen(["ruby", "-e", RUBY_SOURCE, cluster.get_socket_file(0), name],
                          stdout=subprocess.PIPE, text=True) as program:
        transaction_ids = set()
        while not select.select([program.stdout], [], [], 0.05)[0]:
            transaction_ids.update(list_waiting_transactions())
            if len(transaction_ids) > 1:
                holder.run_command("UNLOCKALL")
        assert program.stdout.read().startswith("LOCKSLOST ")


@pytest.mark.bug("API-56")
def test_redis_rb_gets_an_error_after_a_termination_between_two_commands(cluster, name):
    source = RUBY_SOURCE.replace("begin", 'puts client.call("CLIENT", "ID")\n$stdin.gets\nbegin')
    with subprocess.Popen(["ruby", "-e", source, cluster.get_socket_file(0), name], text=True,
                          stdin=subprocess.PIPE, stdout=subprocess.PIPE) as program:
        client_id = int(program.stdout.readline())
        assert cluster.connect(0).run_command("CLIENT", "KILL", "ID", client_id) == 1
        cluster.connect(1).acquire_lock(f"{name}/first", "EX")
        assert program.communicate("\n", TIMEOUT)[0].startswith("LOCKSLOST ")
