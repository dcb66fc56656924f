# case: API-10
"""A rollback converts a lock below the mode that it had at the savepoint.

After a first savepoint, a transaction converts its lock to CR, raises it to PR with
hold_at_least(), and requests EX, which queues. It rolls back, which leaves that conversion and PR
alone, and cancels. It confirms that it holds PR, creates a second savepoint, raises the lock to PW,
and rolls back to the second savepoint. It must hold PR, so node 1 must not get PW. There is no
fault, and only one thread.

--control leaves the conversion to CR out.
"""

import sys

import harness
from client_program import LibraryClient

IS_CONTROL = "--control" in sys.argv
CLIENT_SOURCE = r"""
int main(int, char** arguments) {
  const bool is_control = std::string_view(arguments[1]) == "True";
  Node node = require_value(Node::attach("node-0.sock"));
  CompletionQueue queue = require_value(node.create_queue());
  Lock reader = require_value(node.acquire("table", Mode::CR));
  Transaction transaction = require_value(node.begin_transaction());
  const LockId lock = require_value(transaction.acquire("table", Mode::NL));

  const Savepoint first_savepoint = require_value(transaction.create_savepoint());
  if (!is_control) {
    require_ok(node.convert(lock, Mode::CR));
  }
  require_value(transaction.hold_at_least("table", Mode::PR));
  require_ok(queue.request_conversion(lock, Mode::EX, {}, nullptr));
  require_ok(transaction.roll_back_to(first_savepoint));
  require_value(transaction.cancel_requests());
  wait_for_outcome(queue);

  require_value(transaction.hold_at_least("table", Mode::PR));
  const Savepoint second_savepoint = require_value(transaction.create_savepoint());
  require_value(transaction.hold_at_least("table", Mode::PW));
  require_ok(transaction.roll_back_to(second_savepoint));
  report_step(
      get_mode_name(*require_value(transaction.hold_at_least("table", Mode::NL)).prior_mode));
}
"""


def check_rollback():
    with harness.Cluster(2) as cluster:
        held_mode = LibraryClient(cluster, CLIENT_SOURCE, IS_CONTROL).read_step()
        reply = cluster.connect(1).execute("LOCK", "table", "PW", "TIMEOUT", 1000)
        is_granted = isinstance(reply, int)
        return (
            is_granted,
            (
                f"expected: held mode PR, PW on node 1 TIMEOUT; actual: held mode {held_mode}, PW"
                f" on node 1 {'granted' if is_granted else reply.get_code()}"
            ),
        )


harness.run_reproduction(check_rollback)
