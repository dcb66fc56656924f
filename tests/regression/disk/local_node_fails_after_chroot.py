# case: DISK-120
"""With `local`, an embedded node that has called chroot() fails when it first needs the lock log.

docs/reference/embedding.md: "The process may call `chroot` after `Node::open`. The new root needs
no `/proc`." Node 1 does that, and holds a lock. Then node 0, the keeper of the lock log, stops.

Expected: node 1 stays a member, keeps its lock, and writes durably.

--control: the program does not call chroot().
"""

import time

from harness import run_reproduction
from voters_fixture import IS_CONTROL, Deployment, read_line

PROGRAM_SOURCE = r"""
#include <interlock/interlock.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argument_count, char** arguments) {
  interlock_node* node;
  interlock_lock* lock;
  setlinebuf(stdout);
  if (interlock_node_open(arguments[1], atoi(arguments[2]), NULL, &node) ||
      interlock_node_acquire(node, "seat", 4, INTERLOCK_EX, NULL, NULL, NULL, &lock) ||
      (argument_count > 3 && (chroot(arguments[3]) || chdir("/"))))
    return 2;
  do {
    puts(interlock_get_status_name(interlock_node_write_disk(node, 0, "SOLD", 4, true)));
  } while (getchar() != EOF);
}
"""


def stop_keeper():
    with Deployment(2) as cluster:
        cluster.start_services()
        cluster.start_process("node-0")
        cluster.wait_for_client(0).close()
        root = cluster.directory / "root"
        root.mkdir()
        program = cluster.start_embedded_node(1, PROGRAM_SOURCE, *(() if IS_CONTROL else (root,)))
        assert read_line(program) == "ok", cluster.read_log("node-1")
        cluster.stop_process("node-0")
        time.sleep(2)
        status = f"exit status {program.poll()}"
        if program.poll() is None:
            program.stdin.write("\n")
            status = read_line(program)
        print(*cluster.read_log("node-1").splitlines()[-3:], sep="\n")
        return status != "ok", f"expected: the write under the lock is ok; actual: {status}"


run_reproduction(stop_keeper)
