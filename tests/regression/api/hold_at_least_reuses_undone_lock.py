# case: API-6 @race
"""The library releases a lock that hold_at_least() has reported as held.

Variant acquire_all (no fault): one thread of a transaction waits in acquire_all({seat, busy}), and
node 1 holds `busy`. A second thread gets EX on the seat from hold_at_least(). acquire_all() times
out. Variant lease_lapse (one thread): request_lock(seat, EX, timeout) has an unpolled grant when
hold_at_least() returns EX. The queue is polled while the disk service is paused for 0.7 s. In both,
the transaction is still running and has released nothing, so node 1 must not get EX.

--control calls hold_at_least() after the first request has had its outcome.
"""

import signal
import sys
import time

import harness
from client_program import LibraryClient

IS_CONTROL = "--control" in sys.argv
CLIENT_SOURCE = r"""
int main(int, char** arguments) {
  const bool is_control = std::string_view(arguments[1]) == "True";
  const std::string_view name = arguments[2];
  Node node = require_value(Node::attach("node-0.sock"));
  CompletionQueue queue = require_value(node.create_queue());
  Transaction transaction = require_value(node.begin_transaction());
  Status hold_status;
  const auto hold_seat = [&] {
    hold_status = transaction.hold_at_least(name, Mode::EX, {.timeout = 3s}).get_status();
  };

  if (name == "acquire_all") {
    std::jthread worker([&] {
      const LockSpecification specifications[] = {{name, Mode::EX}, {"busy", Mode::EX}};
      LockId locks[2];
      static_cast<void>(transaction.acquire_all(specifications, locks, {.timeout = 600ms}));
    });
    std::this_thread::sleep_for(200ms);
    if (!is_control) {
      hold_seat();
    }
  } else {
    require_value(queue.request_lock(&transaction, name, Mode::EX, {.timeout = 300ms}, nullptr));
    std::this_thread::sleep_for(100ms);
    if (!is_control) {
      hold_seat();
    }
    report_step("requested");
    wait_for_outcome(queue);
    report_step("polled");
  }
  if (is_control) {
    hold_seat();
  }
  report_step(get_status_code_name(hold_status.get_code()));
}
"""


def run_variant(cluster, competitor, variant):
    """Return whether the transaction and `competitor` both hold EX."""
    client = LibraryClient(cluster, CLIENT_SOURCE, IS_CONTROL, variant)
    status = client.read_step()
    if variant == "lease_lapse":
        cluster.disk.send_signal(signal.SIGSTOP)
        time.sleep(0.6)
        client.start_next_step()
        time.sleep(0.1)
        cluster.disk.send_signal(signal.SIGCONT)
        client.read_step()
        status = client.run_next_step()
    reply = competitor.execute("LOCK", variant, "EX", "TIMEOUT", 1500)
    print(f"{variant}: hold_at_least(EX) on node 0: {status}; LOCK EX on node 1: {reply}")
    return status == "ok" and isinstance(reply, int)


def check_exclusion():
    with harness.Cluster(2) as cluster:
        competitor = cluster.connect(1)
        competitor.acquire_lock("busy", "EX")
        results = {
            variant: run_variant(cluster, competitor, variant)
            for variant in ("acquire_all", "lease_lapse")
        }
        return any(results.values()), f"expected: one EX holder; actual: two EX holders={results}"


harness.run_reproduction(check_exclusion)
