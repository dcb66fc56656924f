# case: API-103 @race @manual
"""A queue that is not polled for a few seconds silently loses blocking notices.

An attached process has LOCK_COUNT cached locks on a table, and releases each on its notice. It
polls again only DELAY_S after another node has requested EX. Expected: each lock gets its notice,
or the queue reports a failure, so that the request is granted. --control polls without the delay.
"""

import sys
import time

from client_program import LibraryClient
from harness import NO_REPLY, Cluster, run_reproduction

LOCK_COUNT = 5_000_000
DELAY_S = 14
SOURCE = r"""
int main(int, char** arguments) {
  Node node = require_value(Node::attach(arguments[1]));
  CompletionQueue queue = require_value(node.create_queue());
  const long lock_count = std::atol(arguments[2]);
  std::vector<Event> events(256);
  for (long request_count = 0, grant_count = 0; grant_count < lock_count;) {
    for (; request_count < std::min(lock_count, grant_count + 400); ++request_count) {
      require_value(queue.request_lock(nullptr, "table", Mode::CW, {}, nullptr));
    }
    for (const Event& event : std::span(events).first(queue.poll(events, 1s))) {
      grant_count += event.type == EventType::granted ? 1 : 0;
    }
  }
  report_step("held");
  long notice_count = 0;
  while (const std::size_t count = queue.poll(events, 3s)) {
    for (const Event& event : std::span(events).first(count)) {
      if (event.type != EventType::blocking) {
        std::_Exit((std::cout << "failure" << std::endl, 0));
      }
      ++notice_count;
      require_ok(queue.release(event.lock, {}, nullptr));
    }
  }
  report_step(std::to_string(notice_count));
}
"""


def reproduce():
    with Cluster(2, extra_config="[policy]\nis_demotion_enabled = false\n") as cluster:
        holder = LibraryClient(cluster, SOURCE, cluster.directory / "node-1.sock", LOCK_COUNT)
        holder.read_step(60)
        waiter = cluster.connect(0)
        waiter.send("LOCK", "table", "EX")
        time.sleep(0 if "--control" in sys.argv else DELAY_S)
        holder.start_next_step()
        notice_count = holder.read_step(60)
        reply = waiter.read_reply(5)
    return reply == NO_REPLY, f"notices: {notice_count} of {LOCK_COUNT}; reply to EX: {reply}"


run_reproduction(reproduce)
