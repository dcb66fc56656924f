# case: NODE-10 @race
# case: NODE-10 --null-locks @race
"""Requests for a frozen hot table take quadratic time, and stall its new master.

Node 7 of 8 is the directory node of the table, and is killed. Its recovery is pending, so the table
is frozen. An index build holds the table in PR. 20,000 readers request CR, and 20,000 writers then
request CW. Meanwhile one session on each survivor locks and releases a name of that survivor.

Trigger: the readers precede the writers, so 20,000 requests are deferred when each writer arrives.
--null-locks: the readers request NL.
--control: the same requests, with the writers first.
"""

import subprocess
import sys
import time

from harness import Cluster, compile_program, run_reproduction, start_thread

FAILED_NODE_ID = 7
SURVIVOR_IDS = range(FAILED_NODE_ID)
TABLE_NAME = f"@{FAILED_NODE_ID}/table"
REQUEST_COUNT_PER_MODE = 20000
PROBE_TIME_S = 5
MAX_UNRELATED_WAIT_S = 1
READER_MODE = "NL" if "--null-locks" in sys.argv else "CR"
CONFIG = "[sessions]\nhas_recovery_handler = true\n"

CLIENT_SOURCE = r"""
#include <interlock/interlock.hpp>
#include <iostream>
using namespace interlock;

// Arguments: socket_path, table_name, request_count. Each input line is the mode of one batch.
int main(int, char** arguments) {
  Node node = *Node::attach(arguments[1]);
  CompletionQueue queue = *node.create_queue();
  std::vector<Transaction> transactions;
  std::cout << "ready" << std::endl;
  for (std::string mode; std::cin >> mode;) {
    for (int index = 0; index < std::stoi(arguments[3]); ++index) {
      if (Result<Transaction> transaction = node.begin_transaction(); transaction.is_ok()) {
        transactions.push_back(std::move(*transaction));
        static_cast<void>(
            queue.request_lock(&transactions.back(), arguments[2], *parse_mode(mode), {}, nullptr));
      }
    }
  }
}
"""


def reproduce():
    with Cluster(FAILED_NODE_ID + 1, extra_config=CONFIG) as cluster:
        program = compile_program(cluster.directory / "client", CLIENT_SOURCE, "-O1")
        probes = [cluster.connect(node_id) for node_id in SURVIVOR_IDS]
        index_build = cluster.connect(0)
        index_build.acquire_lock(TABLE_NAME, "PR")
        clients = [
            cluster.start_process(
                "client",
                program,
                cluster.directory / f"node-{node_id}.sock",
                TABLE_NAME,
                REQUEST_COUNT_PER_MODE // len(SURVIVOR_IDS),
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                text=True,
                bufsize=1,
            )
            for node_id in SURVIVOR_IDS
        ]
        assert all(
            client.stdout.readline() == "ready\n" for client in clients
        ), "a client did not attach"
        cluster.stop_node(FAILED_NODE_ID)
        for mode in ("CW", READER_MODE) if "--control" in sys.argv else (READER_MODE, "CW"):
            time.sleep(0.5)
            for client in clients:
                client.stdin.write(f"{mode}\n")
        wait_times_s, errors = [], set()
        end_time = time.monotonic() + PROBE_TIME_S

        def run_probe(node_id):
            while (start_time := time.monotonic()) < end_time:
                reply = probes[node_id].execute("LOCK", f"@{node_id}/unrelated", "EX")
                wait_times_s.append(time.monotonic() - start_time)
                if not isinstance(reply, int):
                    errors.add(f"node {node_id}: {reply.split()[0]}")
                    return
                probes[node_id].execute("UNLOCKALL")
                time.sleep(0.02)

        for thread in [start_thread(run_probe, node_id) for node_id in SURVIVOR_IDS]:
            thread.join()
        print(
            *(
                line
                for line in cluster.run_operator_command("events").stdout.splitlines()
                if " joined" not in line
            ),
            sep="\n",
        )
    return (
        bool(errors) or max(wait_times_s) > MAX_UNRELATED_WAIT_S,
        (
            "expected: unrelated requests on the survivors are granted within"
            f" {MAX_UNRELATED_WAIT_S} s; actual: longest wait {max(wait_times_s):.2f} s, errors"
            f" {sorted(errors)}"
        ),
    )


run_reproduction(reproduce)
