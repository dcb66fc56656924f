# case: DISK-118 @race
"""D5: with `local`, a read of a fenced node succeeds, and returns the next holder's bytes.

Node 1 holds a lock in PR, and reads the seat, which is FREE. Its process is paused just before the
pread() of that read; strace only holds the thread there until SIGSTOP arrives. The node is evicted
and fenced. Node 0 gets EX, and writes SOLD. Then node 1 resumes.

Expected: the read gets `fenced`, or returns FREE, or the process is killed, as for a write.

--control: the process is paused just after the pread().
"""

import signal
import subprocess
import time

from harness import run_reproduction
from voters_fixture import IS_CONTROL, Deployment, read_line

READER_SOURCE = r"""
#include <interlock/interlock.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argument_count, char** arguments) {
  interlock_node* node;
  interlock_lock* lock;
  setlinebuf(stdout);
  if (interlock_node_open(arguments[1], atoi(arguments[2]), NULL, &node) ||
      interlock_node_acquire(node, "seat", 4, INTERLOCK_PR, NULL, NULL, NULL, &lock))
    return 2;
  puts("ready");
  getchar();
  char bytes[5] = "";
  const interlock_status status = interlock_node_read_disk(node, 4096, bytes, 4);
  printf("%s %s\n", interlock_get_status_name(status), status ? "" : bytes);
}
"""
ATTEMPT_COUNT = 5


def write_seat(client, value):
    client.acquire_lock("seat", "EX")
    assert client.execute("DISK.WRITE", 4096, value, "seat") == "OK"
    client.execute("UNLOCKALL")


def read_across_fence():
    with Deployment(2) as cluster:
        cluster.start_services()
        cluster.start_process("node-0")
        client = cluster.wait_for_client(0)
        write_seat(client, "FREE")
        reader = cluster.start_embedded_node(1, READER_SOURCE)
        assert read_line(reader) == "ready", cluster.read_log("node-1")
        cluster.wait_until_healthy()
        time.sleep(0.5)
        tracer = cluster.spawn_process(
            "strace", "strace", "--follow-forks", "--output=/dev/null", "--trace=pread64",
            f"--inject=pread64:delay_{'exit' if IS_CONTROL else 'enter'}=30s",
            f"--attach={reader.pid}", stderr=subprocess.PIPE)
        assert b"attached" in tracer.stderr.readline()
        reader.stdin.write("\n")
        time.sleep(0.2)
        reader.send_signal(signal.SIGSTOP)
        write_seat(client, "SOLD")
        tracer.kill()
        tracer.wait()
        reader.send_signal(signal.SIGCONT)
        return read_line(reader)


def repeat_reads():
    outcomes = [read_across_fence() for _ in range(ATTEMPT_COUNT)]
    return "ok SOLD" in outcomes, f"expected: `fenced` or `ok FREE`; actual: {outcomes}"


run_reproduction(repeat_reads)
