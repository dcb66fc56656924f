# case: API-100
"""A terminated process loses a persistent CW to its own pending conversion, within its lease.

An attached process holds a persistent CW, and its conversion to PR waits for another CW holder. It
reads a remaining lease of about 3 s. An operator terminates it, and the other holder releases.
Expected: the process never receives the grant, so PR conflicts, both within that lease and with
the orphan afterwards.

--control omits the conversion.
"""

import sys
import time

import harness
from client_program import LibraryClient

CONFIG = "[timing]\nlease_period_ms = 3000\nsuspicion_timeout_ms = 10000\n"
CLIENT_SOURCE = r"""
int main(int, char** arguments) {
  Node node = require_value(Node::attach("node-0.sock"));
  CompletionQueue queue = require_value(node.create_queue());
  Transaction transaction = require_value(node.begin_transaction());
  const LockId lock = require_value(transaction.acquire("table", Mode::CW, {.persistent = true}));
  if (std::string_view(arguments[1]) != "True") {
    require_ok(queue.request_conversion(lock, Mode::PR, {}, nullptr));
  }
  report_step(format_transaction_id(transaction.get_id()));
  report_step(std::to_string(node.get_remaining_lease() / 1ms));
}
"""


def check_old_mode():
    with harness.Cluster(2, extra_config=CONFIG) as cluster:
        other_writer, reader = cluster.connect(1), cluster.connect(1)
        other_writer.acquire_lock("table", "CW")
        client = LibraryClient(cluster, CLIENT_SOURCE, "--control" in sys.argv)
        transaction_id = client.read_step()
        start_time = time.monotonic()
        lease_ms = int(client.run_next_step())
        operator = harness.start_thread(cluster.run_operator_command, "terminate", transaction_id)
        time.sleep(1)
        assert other_writer.execute("UNLOCKALL") == 1
        time.sleep(0.1)
        is_granted = isinstance(reader.execute("LOCK", "table", "PR", "NOWAIT"), int)
        elapsed_ms = round((time.monotonic() - start_time) * 1000)
        operator.join()
        orphans = reader.execute("ORPHAN.LIST", "NAME", "table")
        modes = [orphan[orphan.index("held_mode") + 1] for orphan in orphans]
        return is_granted or modes not in (["CW"], ["PW"]), (
            f"expected: no PR within lease_ms={lease_ms}, and an orphan in CW or PW;"
            f" actual: is_granted={is_granted} at elapsed_ms={elapsed_ms}, orphans {modes}")


harness.run_reproduction(check_old_mode)
