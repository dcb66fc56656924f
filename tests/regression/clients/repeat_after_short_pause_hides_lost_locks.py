# case: SOCK-3 @exclusive
"""A repeat after a pause of the node below 500 ms runs, although it hides a loss of locks.

redis-rb has a read timeout of 0.25 s. It holds PR on a seat and reads that it is free, while
another client waits for EX. The node pauses for 0.35 s, which evicts nobody. redis-rb times out on
its next command, closes the connection, and repeats the command on a new one. The close gives the
seat to the other client, which sells it. Expected: the repeat gets LOCKSLOST, and that sale stays.

--control pauses the node for 0.7 s, with a read timeout of 0.5 s.
"""

import subprocess
import sys
import time

import harness

READ_TIMEOUT_S, PAUSE_S = (0.5, 0.7) if "--control" in sys.argv else (0.25, 0.35)
TRIAL_COUNT = 5
RUBY_SOURCE = """
require "redis"
$stdout.sync = true
client = Redis.new(path: ARGV[0], read_timeout: ARGV[1].to_f)
name, offset = ARGV[2], ARGV[3]
client.call("LOCK", name, "PR")
raise "the seat is sold" unless client.call("DISK.READ", offset, 1) == "\\0"
puts "free"
$stdin.gets
begin
  client.call("LOCK", name + "/fare", "PR")
  puts "continues"
  $stdin.gets
  client.call("LOCK.ATLEAST", name, "EX")
  puts client.call("DISK.WRITE", offset, "A", name)
rescue Redis::BaseError => error
  puts error.message
end
"""


def run_trial(cluster, offset):
    """Return the outcome of the repeat, and the byte of the seat."""
    name = f"seat/{offset}"
    program = cluster.start_process(
        "ruby", "ruby", "-e", RUBY_SOURCE, cluster.directory / "node-0.sock", READ_TIMEOUT_S, name,
        offset, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
    assert program.stdout.readline() == "free\n", cluster.read_log("ruby")
    seller = cluster.connect(1)
    seller.send("LOCK", name, "EX")
    time.sleep(0.7)
    cluster.pause_node(0)
    program.stdin.write("\n")
    time.sleep(PAUSE_S)
    cluster.resume_node(0)
    outcome = program.stdout.readline().split()[0]
    if not isinstance(seller.read_reply(3), int):  # The connection has survived.
        program.kill()
        seller.close()
        return "kept", "B"
    assert seller.execute("DISK.WRITE", offset, "B", name) == "OK"
    assert seller.execute("UNLOCKALL") == 1
    program.communicate("\n", 30)
    return outcome, seller.execute("DISK.READ", offset, 1)


def check_repeats():
    with harness.Cluster(2, extra_config="[timing]\nsuspicion_timeout_ms = 3000\n"
                         if "--control" in sys.argv else "") as cluster:
        results = [run_trial(cluster, offset) for offset in range(TRIAL_COUNT)]
        return any(outcome == "continues" for outcome, _ in results), (
            f"expected: each repeat fails, and each seat keeps 'B'; actual: {results}")


harness.run_reproduction(check_repeats)
