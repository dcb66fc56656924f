# case: PREP-21 @race
"""Bookings of other keys must not keep a prepared range lock from being adopted.

A prepared orphan holds [0, 10) of one name in EX. Sessions on two nodes book other, disjoint ranges
of that name with acquire_all(), and never conflict. TXN.ADOPT must succeed promptly. With --control
the sessions take the same locks with two calls.
"""

import itertools
import subprocess
import sys
import time

from harness import Cluster, compile_program, run_reproduction

SOURCE = r"""
#include <interlock/interlock.hpp>
#include <iostream>
#include <thread>
using namespace interlock;
// Arguments: the socket, the name, the first key, and "all" or "each".
int main(int, char** arguments) {
  Node node = *Node::attach(arguments[1]);
  for (int index = 0; index < 32; ++index) {
    std::thread([&, key = std::stoi(arguments[3]) + index] {
      const KeyRange range = make_integer_range(key, key + 1);
      for (long number = key;; number += 1000) {
        const std::string row = "customer/" + std::to_string(number);
        const LockSpecification specifications[] = {{row, Mode::EX},
                                                    {arguments[2], Mode::EX, &range}};
        LockId locks[2];
        Transaction transaction = *node.begin_transaction();
        if (arguments[4] == std::string("all")) {
          (void)transaction.acquire_all(specifications, locks);
        } else {
          (void)transaction.acquire(row, Mode::EX);
          (void)transaction.acquire_range(arguments[2], range, Mode::EX);
        }
        std::this_thread::sleep_for(std::chrono::microseconds(std::rand() % 4000));
        (void)transaction.end();
      }
    }).detach();
  }
  std::cin.get();
}
"""


def reproduce():
    with Cluster(3) as cluster:
        program = compile_program(cluster.directory / "booker", SOURCE)
        client = cluster.connect(0)
        name = next(name for name in map("seat/{}".format, itertools.count())
                    if client.execute("LOCATE", name)[0] == 0)
        client.acquire_lock(name, "EX", "INTRANGE", 0, 10)
        assert client.execute("TXN.PREPARE", "sale") == "OK"
        assert client.execute("TXN.END", "ORPHAN") == 1
        for node_id in (1, 2):
            cluster.start_process(
                "booker", program, f"node-{node_id}.sock", name, 100 * node_id,
                "each" if "--control" in sys.argv else "all", stdin=subprocess.PIPE)
        time.sleep(1)
        outcomes = []
        for _ in range(3):
            start_time = time.monotonic()
            reply = client.execute("TXN.ADOPT", "sale")
            outcomes.append(("adopted" if isinstance(reply, list) else reply[:40],
                             round(time.monotonic() - start_time, 3)))
            client.execute("TXN.END", "ORPHAN")
        has_fault = any(outcome != "adopted" or elapsed_s > 1 for outcome, elapsed_s in outcomes)
        return has_fault, f"outcomes of TXN.ADOPT, with their seconds: {outcomes}"


run_reproduction(reproduce)
