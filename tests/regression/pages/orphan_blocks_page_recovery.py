# case: PAGE-1
# case: PAGE-1 --exclusive
# case: PAGE-16 --written
"""The recovery of a page never ends if the failed node kept an orphan on that page.

Node 0, the oldest member, attaches an unwritten page and releases it. A session of node 1 reads the
page in PR, prepares its transaction and disconnects, so node 0 keeps that orphan. Node 0 is killed.
The handler follows docs/reference/pages.md: it must take EX or PW, and must not skip the page. The
coordinator keeps sending PREPARED.END. Expected: one of them succeeds, and the recovery completes
within TIMEOUT_S. --control lets node 2 attach the page and fail instead. --exclusive prepares EX.
--written attaches a page that the disk already has.
"""

import sys
import time

from client_program import LibraryClient
from harness import Cluster, run_reproduction, wait_until
from recovery_fixture import HANDLER_CONFIG

TIMEOUT_S = 30
SOURCE = r"""
#include <set>

int main(int, char** arguments) {
  Node node = require_value(Node::attach("node-1.sock"));
  CompletionQueue membership = require_value(node.create_queue());
  CompletionQueue queue = require_value(node.create_queue());
  require_ok(membership.subscribe_membership(nullptr));
  report_step("subscribed");
  Event request;
  while (request.type != EventType::recovery_requested) {
    membership.poll({&request, 1}, 1s);
  }
  std::cout << "requested" << std::endl;
  std::set<std::string> failures;
  LockId lock = LockId::none;
  const auto is_granted = [&](const std::string& step, const Result<LockId>& result) {
    lock = require_value(result);
    const Event outcome = wait_for_outcome(queue);
    failures.insert(step + "=" + std::string(get_status_code_name(outcome.status)));
    return outcome.type == EventType::granted;
  };
  const auto try_take_page = [&] {
    if (is_granted("adopt_EX", queue.adopt_lock(nullptr, "page/1", Mode::EX, nullptr)) ||
        is_granted("adopt_PW", queue.adopt_lock(nullptr, "page/1", Mode::PW, nullptr))) {
      return true;
    }
    if (!is_granted("NL", queue.request_lock(nullptr, "page/1", Mode::NL, {.timeout = 20ms}, {}))) {
      return false;
    }
    require_ok(queue.request_conversion(lock, Mode::EX, {.timeout = 1s, .fail_if_retained = true},
                                        nullptr));
    return is_granted("conversion", lock) || (require_ok(node.release(lock)), false);
  };
  const auto end_time =
      std::chrono::steady_clock::now() + std::chrono::seconds(std::stoi(arguments[1]));
  for (; std::chrono::steady_clock::now() < end_time; std::this_thread::sleep_for(100ms)) {
    if (try_take_page()) {
      require_ok(node.release(lock, {.invalidate_value = true}));
      require_ok(node.complete_recovery(request.incarnation));
      report_step("completed");
    }
  }
  std::string text;
  for (const std::string& failure : failures) {
    text += failure + " ";
  }
  report_step(text);
}
"""


def run_scenario():
    failed_id = 2 if "--control" in sys.argv else 0
    with Cluster(3, extra_config=HANDLER_CONFIG) as cluster:
        handler = LibraryClient(cluster, SOURCE, TIMEOUT_S)
        handler.read_step()
        writer, session, coordinator = (cluster.connect(node_id) for node_id in (failed_id, 1, 1))
        lock = writer.acquire_lock("page/1", "EX")
        page_flags = ["ONDISK"] if "--written" in sys.argv else []
        assert writer.execute("PAGE.SET", lock, 1, "sold", *page_flags) == "OK"
        assert writer.execute("UNLOCK", lock) == "OK"
        session.acquire_lock("page/1", "EX" if "--exclusive" in sys.argv else "PR")
        assert session.execute("TXN.PREPARE", "booking-1") == "OK"
        session.close()
        assert wait_until(lambda: coordinator.execute("ORPHAN.LIST"), 10)
        time.sleep(0.5)
        cluster.stop_node(failed_id)
        handler.run_next_step()
        end_time = time.monotonic() + TIMEOUT_S
        while not isinstance(reply := coordinator.execute("PREPARED.END", "booking-1"), int):
            if time.monotonic() > end_time:
                break
            time.sleep(0.2)
        outcome = handler.read_step(TIMEOUT_S + 20)
        return outcome != "completed", f"handler: {outcome}; last PREPARED.END: {reply}"


run_reproduction(run_scenario)
