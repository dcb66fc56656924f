# case: SOCK-1
"""After LOCKSLOST for MULTI, the commands of the block run at once, without the lost locks.

redis-rb, with its default settings, holds PR on a seat and reads that it is free. The node
terminates its connection (`idle_transaction_timeout_ms`), and another client sells the seat.
redis-rb then sends MULTI, LOCK.ATLEAST, DISK.WRITE, UNLOCKALL and EXEC, reconnects, and repeats
them. Expected: it gets an error, no command of the block runs, and the other sale stays.

--kill terminates the connection with CLIENT KILL instead.
--control sends the same three commands as a pipeline without MULTI.
"""

import subprocess
import sys

import harness

IS_KILL = "--kill" in sys.argv
RUBY_SOURCE = """
require "redis"
$stdout.sync = true
client = Redis.new(path: ARGV[0])
client.call("LOCK", "seat", "PR")
raise "the seat is sold" unless client.call("DISK.READ", 0, 1) == "\\0"
puts client.call("CLIENT", "ID")
$stdin.gets
begin
  replies = client.public_send(ARGV[1]) do |block|
    block.call("LOCK.ATLEAST", "seat", "EX")
    block.call("DISK.WRITE", 0, "A", "seat")
    block.call("UNLOCKALL")
  end
  puts "success #{replies}"
rescue Redis::BaseError => error
  puts error.message
end
"""


def check_block():
    config = "" if IS_KILL else "[sessions]\nidle_transaction_timeout_ms = 1000\n"
    with harness.Cluster(2, extra_config=config) as cluster:
        program = cluster.start_process(
            "ruby", "ruby", "-e", RUBY_SOURCE, cluster.directory / "node-0.sock",
            "pipelined" if "--control" in sys.argv else "multi",
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        client_id = int(program.stdout.readline())
        if IS_KILL:
            assert cluster.connect(0).execute("CLIENT", "KILL", "ID", client_id) == 1
        seller = cluster.connect(1)
        seller.acquire_lock("seat", "EX")
        assert seller.execute("DISK.READ", 0, 1) == "\0"
        assert seller.execute("DISK.WRITE", 0, "B", "seat") == "OK"
        assert seller.execute("UNLOCKALL") == 1
        outcome = program.communicate("\n", 30)[0].strip()
        seller.acquire_lock("seat", "PR")
        owner = seller.execute("DISK.READ", 0, 1)
        return owner != "B" or outcome.startswith("success"), (
            "expected: an error, and the seat keeps the confirmed 'B';"
            f" actual: {outcome[:40]!r}, and the seat has {owner!r}")


harness.run_reproduction(check_block)
