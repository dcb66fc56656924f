# case: SOCK-2
"""LOCKSLOST for a repeated EXEC is an additional reply, which shifts all later ones by one.

redis-rb holds a lock and has a read timeout of 0.5 s. The node pauses for 0.7 s, which evicts
nobody, while redis-rb sends MULTI, LEASE and EXEC. It times out, reconnects and repeats them.
After a refusal it restarts its transaction with SESSION.BEGIN. It then sends a try-lock for a name
that another node holds in EX. Expected: the repeated block fails, and the try-lock gets CONFLICT.

--control sends LEASE without MULTI and EXEC.
"""

import subprocess
import sys
import time

import harness

RUBY_SOURCE = """
require "redis"
$stdout.sync = true
client = Redis.new(path: ARGV[0], read_timeout: 0.5)
def run_step(client)
  puts "success #{yield}"
rescue Redis::BaseError => error
  puts error.message.split.first
  client.call("SESSION.BEGIN") if error.message.match?(/LOCKSLOST|EXECABORT/)
end
client.call("LOCK", "fare", "PR")
puts "locked"
$stdin.gets
run_step(client) do
  ARGV[1] == "True" ? client.call("LEASE") : client.multi { |block| block.call("LEASE") }
end
run_step(client) { client.call("LOCK", "free seat", "EX", "NOWAIT") }
run_step(client) { client.call("LOCK", "held seat", "EX", "NOWAIT") }
"""


def check_replies():
    with harness.Cluster(2, extra_config="[timing]\nsuspicion_timeout_ms = 3000\n") as cluster:
        holder = cluster.connect(1)
        holder.acquire_lock("held seat", "EX")
        program = cluster.start_process(
            "ruby", "ruby", "-e", RUBY_SOURCE, cluster.directory / "node-0.sock",
            "--control" in sys.argv, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True,
            bufsize=1)
        assert program.stdout.readline() == "locked\n", cluster.read_log("ruby")
        time.sleep(0.2)
        cluster.pause_node(0)
        program.stdin.write("\n")
        time.sleep(0.7)
        cluster.resume_node(0)
        outcomes = program.stdout.read().splitlines()
        assert len(outcomes) == 3, cluster.read_log("ruby")
        assert holder.execute("UNLOCKALL") == 1
        return outcomes[0].startswith("success") or outcomes[2].startswith("success"), (
            "expected: an error for the repeat, and CONFLICT for the name that node 1 holds in EX;"
            f" actual: repeat {outcomes[0]!r}, free name {outcomes[1]!r},"
            f" held name {outcomes[2]!r}")


harness.run_reproduction(check_replies)
