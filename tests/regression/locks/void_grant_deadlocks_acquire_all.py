# case: LOCK-17
"""Two persistent acquire_all() calls must not deadlock when the master of their first name crashes.

Node 2 is drained, and has a round trip of 0.4 s to the keeper, which stands for a slow write of the
lock log. Its call has both grants and awaits that write. The call of node 3 queues for the first
name, whose master is then killed. With --control node 2 is not drained.
"""

import itertools
import subprocess
import sys
import time

from harness import compile_program, run_reproduction
from link_fixture import SlowLinkCluster

SOURCE = r"""
#include <interlock/interlock.hpp>
#include <iostream>
using namespace interlock;
// Arguments: the socket and two names. Each input line starts one transaction.
int main(int, char** arguments) {
  Node node = *Node::attach(arguments[1]);
  const LockSpecification specifications[] = {{arguments[2], Mode::EX}, {arguments[3], Mode::EX}};
  std::cout << "ready" << std::endl;
  for (std::string line; getline(std::cin, line);) {
    Transaction transaction = *node.begin_transaction();
    LockId locks[2];
    const Status status = transaction.acquire_all(specifications, locks, {.persistent = true});
    (void)transaction.end();
    std::cout << get_status_code_name(status.get_code()) << std::endl;
  }
}
"""


def find_name(client, prefix, directory_id):
    return next(name for name in map(f"{prefix}/{{}}".format, itertools.count())
                if client.execute("LOCATE", name)[0] == directory_id)


def reproduce():
    with SlowLinkCluster(4, linked_ids=(0, 2)) as cluster:
        program = compile_program(cluster.directory / "booker", SOURCE)
        if "--control" not in sys.argv:
            assert cluster.run_operator_command("drain", 2).returncode == 0
        client = cluster.connect(0)
        names = find_name(client, "customer", 1), find_name(client, "seat", 3)
        bookers = [cluster.start_process("booker", program, f"node-{node_id}.sock", *names,
                                         stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True,
                                         bufsize=1) for node_id in (2, 3)]
        assert all(booker.stdout.readline() == "ready\n" for booker in bookers)
        cluster.delay_links({2}, 0.4)
        for booker in bookers:
            booker.stdin.write("\n")
            time.sleep(0.03)
        cluster.stop_node(1)
        outcomes = [booker.stdout.readline().strip() for booker in bookers]
        return "deadlock" in outcomes, f"outcomes of the two calls: {outcomes}"


run_reproduction(reproduce)
