# case: DISK-111
"""D5: with voters, `interlock evict` reports a fence, but the storage takes the node's writes.

Node 1 is embedded, holds a lock, and is cut off from the voters. It is the only member, since node
0 has stopped. The operator runs `interlock evict 1 --keep-out`, which prints "Evicted and fenced".
A second later, the program writes.

Expected: "When that returns, the disk refuses the node's I/O". A command that fails, or that does
not report a fence, is accepted too.

--control: node 0 runs, and fences node 1 on the storage within that second.
"""

import time

from harness import run_reproduction
from support.namespaces import list_two_way_links
from voters_fixture import IS_CONTROL, VOTER_NAMES, Deployment, read_line

PROGRAM_SOURCE = r"""
#include <interlock/interlock.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argument_count, char** arguments) {
  interlock_node* node;
  interlock_lock* lock;
  setlinebuf(stdout);
  if (interlock_node_open(arguments[1], atoi(arguments[2]), NULL, &node) ||
      interlock_node_acquire(node, "seat", 4, INTERLOCK_EX, NULL, NULL, NULL, &lock) ||
      interlock_node_write_disk(node, 0, "FREE", 4, true))
    return 2;
  puts("ready");
  getchar();
  puts(interlock_get_status_name(interlock_node_write_disk(node, 0, "LATE", 4, false)));
  getchar();
}
"""


def write_after_eviction():
    with Deployment(2, has_network=True) as cluster:
        cluster.start_services()
        cluster.start_process("node-0")
        cluster.wait_for_client(0).close()
        program = cluster.start_embedded_node(1, PROGRAM_SOURCE)
        assert read_line(program) == "ready", cluster.read_log("node-1")
        if not IS_CONTROL:
            cluster.stop_process("node-0")
        cluster.network.block(list_two_way_links(["node-1"], VOTER_NAMES))
        result = cluster.run_command("evict", 1, "--keep-out")
        report = (result.stdout + result.stderr).splitlines()[0]
        time.sleep(1)
        program.stdin.write("\n")
        status = read_line(program)
        if not IS_CONTROL:
            cluster.start_process("node-0")
        content = cluster.wait_for_client(0, 40).execute("DISK.READ", 0, 4)
        return "and fenced" in report and content != "FREE", (
            f"expected: the disk keeps FREE; actual: `evict` exits with {result.returncode} and "
            f"{report!r}, the later write gets {status!r}, and the disk has {content!r}")


run_reproduction(write_after_eviction)
