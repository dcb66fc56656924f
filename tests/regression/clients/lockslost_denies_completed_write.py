# case: SOCK-7
"""LOCKSLOST says that a DISK.WRITE has not run, although its first attempt has changed the disk.

redis-rb, with its default settings, increments a counter under EX. The disk service pauses for
5.5 s during the write. redis-rb times out after 5 s and repeats the write. The program does what
the reply and the manual say: after "this command has not run", it restarts the transaction.
Expected: one increment, or an error which does not deny that the write has run.

--control pauses the disk service for 3 s.
"""

import signal
import subprocess
import sys
import time

import harness

RUBY_SOURCE = """
require "redis"
$stdout.sync = true
client = Redis.new(path: ARGV[0])
attempt_count = 0
begin
  client.call("LOCK", "counter", "EX")
  value = client.call("DISK.READ", 0, 1).ord
  if (attempt_count += 1) == 1
    puts "read"
    $stdin.gets
  end
  client.call("DISK.WRITE", 0, (value + 1).chr, "counter")
  client.call("UNLOCKALL")
  puts "committed"
rescue Redis::BaseError => error
  puts error.message[0, 34]
  retry if error.message.include?("this command has not run") && attempt_count < 3
end
"""


def check_counter():
    with harness.Cluster(2) as cluster:
        program = cluster.start_process(
            "ruby", "ruby", "-e", RUBY_SOURCE, cluster.directory / "node-0.sock",
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
        assert program.stdout.readline() == "read\n", cluster.read_log("ruby")
        harness.pause_process(cluster.disk)
        program.stdin.write("\n")
        time.sleep(3 if "--control" in sys.argv else 5.5)
        cluster.disk.send_signal(signal.SIGCONT)
        outcomes = program.stdout.read().splitlines()
        reader = cluster.connect(1)
        reader.acquire_lock("counter", "PR")
        value = ord(reader.execute("DISK.READ", 0, 1))
        return value > 1, f"expected: counter=1; actual: counter={value} after {outcomes}"


harness.run_reproduction(check_counter)
