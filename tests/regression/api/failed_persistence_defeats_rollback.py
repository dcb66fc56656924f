# case: API-120
"""A failed request for persistence keeps a rollback from lowering the lock.

A transaction holds CR, sets a savepoint, and raises the lock to PR with hold_at_least(). Its
conversion to a persistent PR times out, since the disk is paused. Expected: the rollback returns
the lock to CR, as that conversion has changed nothing. --control omits the conversion.
"""

import signal
import sys

import harness
from client_program import LibraryClient
from support.cluster import pause_process

CLIENT_SOURCE = r"""
int main(int argument_count, char**) {
  Node node = require_value(Node::attach("node-0.sock"));
  Transaction transaction = require_value(node.begin_transaction());
  const LockId lock = require_value(transaction.acquire("table", Mode::CR));
  const Savepoint savepoint = require_value(transaction.create_savepoint());
  require_value(transaction.hold_at_least("table", Mode::PR));
  report_step("raised");
  const Status status = argument_count > 1
                            ? Status(StatusCode::timeout, "omitted")
                            : node.convert(lock, Mode::PR, {.timeout = 50ms, .persistent = true});
  report_step(get_status_code_name(status.get_code()));
  require_ok(transaction.roll_back_to(savepoint));
  report_step(
      get_mode_name(*require_value(transaction.hold_at_least("table", Mode::NL)).prior_mode));
}
"""
TIMING = "[timing]\nlease_period_ms = 3000\nsuspicion_timeout_ms = 10000\n"


def check_rollback():
    with harness.Cluster(1, extra_config=TIMING) as cluster:
        client = LibraryClient(cluster, CLIENT_SOURCE, *sys.argv[1:])
        client.read_step()
        pause_process(cluster.disk)
        outcome = client.run_next_step()
        cluster.disk.send_signal(signal.SIGCONT)
        assert outcome in ("timeout", "retryable"), outcome
        held_mode = client.run_next_step()
        return held_mode != "CR", f"mode after the rollback: expected CR, actual {held_mode}"


harness.run_reproduction(check_rollback)
