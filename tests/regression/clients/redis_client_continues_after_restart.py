# case: SOCK-6
"""A stock Redis client continues without its locks after a restart of its node, and sells twice.

The client has default settings. It holds PR on a seat, and reads that it is free. Its node is
stopped with SIGTERM and started, as in a rolling restart, and another client sells the seat. The
client then sends LOCK.ATLEAST and DISK.WRITE. Expected: one of them fails, and the sale stays.

The default library is redis-rb. --python uses redis-py with its pool. --crash sends SIGKILL.
--control: the client upgrades with CONVERT, as the manual advises.
"""

import signal
import subprocess
import sys

from harness import Cluster, run_reproduction

RUBY_SOURCE = """
require "redis"
$stdout.sync = true
client = Redis.new(path: ARGV[0])
lock = client.call("LOCK", "seat", "PR")
puts client.call("DISK.READ", 0, 1) == "\\0"
$stdin.gets
begin
  lease = client.call("LEASE")
  client.call(ARGV[1], ARGV[1] == "CONVERT" ? lock : "seat", "EX")
  puts "success #{client.call("DISK.WRITE", 0, "A", "seat")} LEASE=#{lease}"
rescue Redis::BaseError => error
  puts error.message
end
"""
PYTHON_SOURCE = """
import sys, redis
call = redis.Redis(unix_socket_path=sys.argv[1]).execute_command
lock = call("LOCK", "seat", "PR")
print(str(call("DISK.READ", 0, 1) == b"\\0").lower(), flush=True)
input()
try:
    lease = call("LEASE")
    call(sys.argv[2], lock if sys.argv[2] == "CONVERT" else "seat", "EX")
    print("success", call("DISK.WRITE", 0, "A", "seat"), f"LEASE={lease}")
except redis.RedisError as error:
    print(error)
"""


def run_scenario():
    command = ((sys.executable, "-c", PYTHON_SOURCE) if "--python" in sys.argv
               else ("ruby", "-e", RUBY_SOURCE))
    with Cluster(2) as cluster:
        program = cluster.start_process(
            "client", *command, cluster.directory / "node-0.sock",
            "CONVERT" if "--control" in sys.argv else "LOCK.ATLEAST",
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        assert program.stdout.readline() == "true\n", cluster.read_log("client")
        cluster.stop_node(0, signal.SIGKILL if "--crash" in sys.argv else signal.SIGTERM)
        cluster.start_node(0)
        seller = cluster.connect(1)
        seller.acquire_lock("seat", "EX")
        assert seller.execute("DISK.WRITE", 0, "B", "seat") == "OK"
        assert seller.execute("UNLOCKALL") == 1
        cluster.wait_until_healthy()
        outcome = program.communicate("\n", 30)[0].strip()
        seller.acquire_lock("seat", "PR")
        owner = seller.execute("DISK.READ", 0, 1)
        return owner != "B", (f"expected: an error, and the seat keeps the confirmed 'B';"
                              f" actual: {outcome[:50]!r}, and the seat has {owner!r}")


run_reproduction(run_scenario)
