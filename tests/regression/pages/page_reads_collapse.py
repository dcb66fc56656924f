# case: PAGE-12 @race
"""A burst of page reads from one node never completes, and blocks all later reads from that node.

Node 0 keeps PAGE_COUNT unwritten pages of 64 KiB, within the default max_page_memory_mib. A process
of node 1 requests all of them in PR, on links with a round trip of 2 ms. After `unknown` it calls
read_page, as the manual says. Expected: it has every page within TIMEOUT_S, which is several times
the transfer time. --control keeps at most 200 requests pending.
"""

import sys

from client_program import LibraryClient
from harness import run_reproduction
from link_fixture import SlowLinkCluster
from packet_filter import enter_private_namespace

PAGE_COUNT = 3000
ROUND_TRIP_S = 0.002
TIMEOUT_S = 35
SOURCE = r"""
#include <vector>

std::string make_name(std::size_t index) { return "page/" + std::to_string(index); }

int main(int, char** arguments) {
  const std::size_t page_count = std::stoul(arguments[1]), window_size = std::stoul(arguments[2]);
  const std::chrono::seconds timeout(std::stoul(arguments[3]));
  Node writer = require_value(Node::attach("node-0.sock"));
  Node reader = require_value(Node::attach("node-1.sock"));
  std::vector<std::byte> frame(kMaxPageSize);
  for (std::size_t index = 0; index < page_count; ++index) {
    const ReleaseData data{.page = PageImage{frame, require_value(writer.issue_commit_number())}};
    require_ok(require_value(writer.acquire(make_name(index), Mode::EX))
                   .release({.acknowledge = true, .release_data = &data}));
  }
  report_step("attached");

  CompletionQueue queue = require_value(reader.create_queue());
  std::vector<GrantData> grants(page_count, GrantData{frame});
  std::size_t request_count = 0, received_count = 0, unknown_count = 0;
  const auto start_time = std::chrono::steady_clock::now();
  auto now = start_time, progress_time = start_time;
  for (; received_count < page_count && now < start_time + timeout;
       now = std::chrono::steady_clock::now()) {
    for (; request_count < std::min(page_count, received_count + window_size); ++request_count) {
      GrantData* const grant = &grants[request_count];
      require_value(queue.request_lock(nullptr, make_name(request_count), Mode::PR,
                                       {.grant_data = grant}, grant));
    }
    Event event;
    if (queue.poll({&event, 1}, 100ms) == 0 || event.type == EventType::queued) {
      continue;
    }
    GrantData* const grant = static_cast<GrantData*>(event.context);
    if (event.type == EventType::failed) {
      require_value(queue.request_lock(nullptr, make_name(grant - grants.data()), Mode::PR,
                                       {.grant_data = grant}, grant));
    } else if (event.status == StatusCode::ok && grant->page_state == PageState::current) {
      ++received_count;
      progress_time = now;
    } else {
      ++unknown_count;
      require_ok(queue.read_page(event.lock, *grant, grant));
    }
  }
  std::cout << received_count << ' ' << unknown_count << ' ' << (progress_time - start_time) / 1ms
            << std::endl;
  std::_Exit(0);
}
"""


def run_scenario():
    with SlowLinkCluster(2) as cluster:
        window_size = 200 if "--control" in sys.argv else PAGE_COUNT
        client = LibraryClient(cluster, SOURCE, PAGE_COUNT, window_size, TIMEOUT_S)
        client.read_step(60)
        cluster.delay_links({0}, ROUND_TRIP_S)
        client.start_next_step()
        report = client.read_step(TIMEOUT_S + 10)
        received_count, unknown_count, progress_ms = map(int, report.split())
        return received_count != PAGE_COUNT, (
            f"pages within {TIMEOUT_S} s: expected {PAGE_COUNT}, actual {received_count}, "
            f"the last one after {progress_ms} ms, {unknown_count=}"
        )


enter_private_namespace()
run_reproduction(run_scenario)
