# case: API-9
"""A rollback converts down a cached lock that another transaction now holds.

A cached lock has NL. The first transaction attaches it, gets EX from hold_at_least() after
a savepoint, and detaches it. The second attaches it, and gets EX from hold_at_least(). The first
then rolls back. The second has released nothing, so node 1 must not get EX. There is no fault.

--control rolls back before the second transaction attaches the lock.
"""

import sys

import harness
from client_program import LibraryClient

IS_CONTROL = "--control" in sys.argv
CLIENT_SOURCE = r"""
int main(int, char** arguments) {
  const bool is_control = std::string_view(arguments[1]) == "True";
  Node node = require_value(Node::attach("node-0.sock"));
  Lock cached_lock = require_value(node.acquire("page", Mode::NL));

  Transaction first = require_value(node.begin_transaction());
  const Savepoint savepoint = require_value(first.create_savepoint());
  require_ok(first.attach(cached_lock.get_id()));
  require_value(first.hold_at_least("page", Mode::EX));
  require_ok(first.detach(cached_lock.get_id()));
  if (is_control) {
    require_ok(first.roll_back_to(savepoint));
  }

  Transaction second = require_value(node.begin_transaction());
  require_ok(second.attach(cached_lock.get_id()));
  // This request waits if the EX of the first transaction is a lock of its own.
  const bool is_granted = second.hold_at_least("page", Mode::EX, {.timeout = 200ms}).is_ok();
  if (!is_control) {
    require_ok(first.roll_back_to(savepoint));
  }
  if (!is_granted) {
    require_value(second.hold_at_least("page", Mode::EX));
  }
  report_step("holds_EX");
}
"""


def check_exclusion():
    with harness.Cluster(2) as cluster:
        client = LibraryClient(cluster, CLIENT_SOURCE, IS_CONTROL)
        client.read_step()
        reply = cluster.connect(1).execute("LOCK", "page", "EX", "TIMEOUT", 1000)
        is_granted = isinstance(reply, int)
        return (
            is_granted,
            (
                "expected: EX on node 1 times out while the second transaction holds EX; "
                f"actual: {'granted' if is_granted else reply}"
            ),
        )


harness.run_reproduction(check_exclusion)
