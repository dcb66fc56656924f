# case: API-114
"""A try-lock conflicts with the lock that its thread has just released, with no write in flight.

A second handle of the process has one write that completed long ago, but whose event is unpolled.
Another thread makes lock calls on that handle. The main thread takes and releases private names
with no_wait on the first handle.

Expected: every try-lock is granted, as on 0.5.0.

--control polls the event of the write first.
"""

import sys

from client_program import LibraryClient
from harness import Cluster, run_reproduction

SOURCE = r"""
int main(int, char** arguments) {
  Node node = require_value(Node::attach("node-0.sock"));
  Node sibling = require_value(Node::attach("node-0.sock"));
  CompletionQueue write_queue = require_value(sibling.create_queue());
  const std::byte flag{1};
  require_ok(write_queue.write_disk(0, {&flag, 1}, true, nullptr));
  std::this_thread::sleep_for(1s);
  Event events[8];
  if (std::stoi(arguments[1]) != 0) {
    write_queue.poll(events, 1s);
  }
  std::atomic<bool> is_stopped = false;
  std::thread thread([&] {
    CompletionQueue queue = require_value(sibling.create_queue());
    for (int index = 0; !is_stopped; ++index) {
      const std::string name = "other/" + std::to_string(index);
      require_ok(queue.release(
          require_value(queue.request_lock(nullptr, name, Mode::EX, {}, nullptr)), {}, nullptr));
      queue.poll(events, 0s);
      if (index % 64 == 0) {
        (void)sibling.get_statistics();  // Bounds the backlog.
      }
    }
  });
  int conflict_count = 0;
  for (int index = 0; index < 10000; ++index) {
    const auto lock =
        node.acquire("@0/private/" + std::to_string(index / 4), Mode::EX, {.no_wait = true});
    conflict_count += lock.get_status().get_code() == StatusCode::conflict;
  }
  is_stopped = true;
  thread.join();
  report_step(std::to_string(conflict_count));
}
"""


def run_scenario():
    with Cluster(2) as cluster:
        count = int(LibraryClient(cluster, SOURCE, int("--control" in sys.argv)).read_step(90))
        return count != 0, f"{count} of 10000 try-locks on private names got conflict"


run_reproduction(run_scenario)
