# case: PAGE-13 @race
"""Listing the unwritten pages of an empty lockspace stalls the node, and gets it evicted.

The lockspace `default` keeps PAGE_COUNT small unwritten pages on node 1, within the default
max_page_memory_mib. THREAD_COUNT threads of another lockspace, which has no page, each call
list_unwritten_pages once. Expected: node 1 stays a member. --control lists one page of `default`.
"""

import sys
import time

from client_program import LibraryClient
from harness import Cluster, run_reproduction

PAGE_COUNT = 200_000
THREAD_COUNT = 32
SOURCE = r"""
#include <vector>

int main(int, char** arguments) {
  Node writer = require_value(Node::attach("node-1.sock"));
  Node lister = require_value(Node::attach("node-1.sock", arguments[1]));
  const std::array<std::byte, 256> frame{};
  for (int index = std::stoi(arguments[2]); index != 0; --index) {
    const ReleaseData data{.page = PageImage{frame, 1}};
    require_ok(require_value(writer.acquire("@1/index/page/" + std::to_string(index), Mode::EX))
                   .release({.release_data = &data}));
  }
  report_step("attached");
  const auto start_time = std::chrono::steady_clock::now();
  std::vector<std::jthread> threads;
  for (int count = std::stoi(arguments[3]); count != 0; --count) {
    threads.emplace_back([&] { static_cast<void>(lister.list_unwritten_pages({}, 1)); });
  }
  threads.clear();
  report_step(std::to_string((std::chrono::steady_clock::now() - start_time) / 1ms));
}
"""


def run_scenario():
    with Cluster(3) as cluster:
        result = cluster.run_operator_command("lockspace", "create", "reports", "--users", "all")
        assert result.returncode == 0, result.stderr
        holder = cluster.connect(1)
        lock = holder.acquire_lock("seat/1", "EX")
        lockspace = "default" if "--control" in sys.argv else "reports"
        process = LibraryClient(cluster, SOURCE, lockspace, PAGE_COUNT, THREAD_COUNT)
        process.read_step(120)
        time.sleep(2)
        assert not isinstance(holder.execute("LOCK.TOKEN", lock), str), "evicted during the setup"
        duration_ms = process.run_next_step()
        time.sleep(2)
        reply = holder.execute("UNLOCK", lock)
        return reply != "OK", f"the listings took {duration_ms} ms; UNLOCK on node 1: {reply}"


run_reproduction(run_scenario)
