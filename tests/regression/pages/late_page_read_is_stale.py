# case: PAGE-3 @race
"""An asynchronous read_page that outlasts its lock overwrites a later grant's page, as `current`.

A cache on node 0 holds PR, and calls CompletionQueue::read_page while node 1, which has version 1,
is paused for less than a second. On a blocking notice it converts to NL. Node 2 attaches version 2.
The cache converts to PR again on the same queue, and its grant has version 2. Node 1 resumes.
Expected: the read ends before that grant, or without `current`, or with version 2.

--control: node 1 is not paused.
"""

import sys
import time

from client_program import LibraryClient
from harness import Cluster, run_reproduction

SOURCE = r"""
int main(int, char** arguments) {
  Node node = require_value(Node::attach("node-0.sock"));
  CompletionQueue queue = require_value(node.create_queue());
  const Lock lock = require_value(node.acquire(arguments[1], Mode::PR, {}, &queue));
  std::string frame = "....";
  GrantData read_data{std::as_writable_bytes(std::span(frame))};
  GrantData grant_data{read_data.page_buffer};
  std::string history;
  bool has_read_ended = false;
  const auto describe = [&](const char* name, const Event& event, const GrantData& data) {
    const bool is_current = event.status == StatusCode::ok && data.page_state == PageState::current;
    history += name + (is_current ? "=current:" + std::to_string(data.page_version) : "=other");
    history += " ";
  };
  const auto wait_for_event = [&](EventType type) {
    for (Event event;;) {
      if (queue.poll({&event, 1}, 1s) == 1) {
        if (event.type == EventType::page_read) {
          has_read_ended = true;
          describe("page_read", event, read_data);
        }
        if (event.type == type) {
          return event;
        }
      }
    }
  };
  report_step("locked");
  require_ok(queue.read_page(lock.get_id(), read_data, nullptr));
  std::cout << "reading" << std::endl;
  wait_for_event(EventType::blocking);
  require_ok(queue.request_conversion(lock.get_id(), Mode::NL, {}, nullptr));
  wait_for_event(EventType::granted);
  report_step("converted");
  require_ok(queue.request_conversion(lock.get_id(), Mode::PR, {.grant_data = &grant_data}, {}));
  describe("granted", wait_for_event(EventType::granted), grant_data);
  report_step("granted");
  if (!has_read_ended) {
    wait_for_event(EventType::page_read);
  }
  report_step(history + "frame=" + frame + (node.is_lease_valid() ? " lease=1" : " lease=0"));
}
"""


def attach_page(client, lock, version, data):
    assert client.execute("PAGE.SET", lock, version, data) == "OK"
    assert client.execute("UNLOCK", lock) == "OK"


def run_scenario():
    with Cluster(3) as cluster:
        name = "@0/page/1"
        first_writer, second_writer = cluster.connect(1), cluster.connect(2)
        attach_page(first_writer, first_writer.acquire_lock(name, "EX"), 1, "free")
        cache = LibraryClient(cluster, SOURCE, name)
        cache.read_step()
        if "--control" not in sys.argv:
            cluster.pause_node(1)
        pause_time = time.monotonic()
        cache.run_next_step()
        time.sleep(0.05)
        attach_page(second_writer, second_writer.acquire_lock(name, "EX"), 2, "sold")
        cache.read_step()
        cache.run_next_step()
        cluster.resume_node(1)
        pause_s = time.monotonic() - pause_time
        history = cache.run_next_step()
        assert "granted=current:2" in history, history
        is_stale = "frame=sold" not in history or "granted=current:2 page_read=current:1" in history
        return is_stale, f"under PR, expected frame=sold; actual after {pause_s=:.2f}: {history}"


run_reproduction(run_scenario)
