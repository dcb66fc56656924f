# case: PREP-5
"""A refused prepare must not remove the persistence that a later conversion was granted.

Trigger: while the keeper, node 0, is paused for a moment, a process submits a prepare with a used
global ID to its queue, and then converts the transaction's lock to its own mode with `persistent`.
The prepare gets `conflict`, and the process is killed.
Expected: if the conversion has succeeded, the lock is an orphan. With --control, the conversion
follows the prepare's outcome.
"""

import sys
import time

from client_program import LibraryClient
from harness import Cluster, run_reproduction, wait_until
from prepared_fixture import execute_until_answered, list_entries

TIMING = "[timing]\nsuspicion_timeout_ms = 5000\n"
SOURCE = r"""
int main(int, char** arguments) {
  Node node = require_value(Node::attach(arguments[1]));
  CompletionQueue queue = require_value(node.create_queue());
  Transaction transaction = require_value(node.begin_transaction());
  const LockId lock = require_value(transaction.acquire("@2/seat", Mode::EX));
  report_step("locked");
  require_ok(queue.prepare_transaction(transaction, "sale-1", nullptr));
  Event event;
  const auto wait_for_prepare = [&] {
    while (event.type != EventType::prepared && queue.poll({&event, 1}, 10s) == 1) {
    }
  };
  arguments[2][0] == '1' ? wait_for_prepare() : std::this_thread::sleep_for(200ms);
  const Status status = node.convert(lock, Mode::EX, {.persistent = true});
  wait_for_prepare();
  report_step(std::string(get_status_code_name(event.status)) + " " +
              std::string(get_status_code_name(status.get_code())));
}
"""


def reproduce():
    with Cluster(3, extra_config=TIMING) as cluster:
        client = cluster.connect(2)
        client.acquire_lock("other", "EX")
        assert client.execute("TXN.PREPARE", "sale-1") == "OK"
        process = LibraryClient(cluster, SOURCE, "node-1.sock", int("--control" in sys.argv))
        assert process.read_step() == "locked"
        cluster.pause_node(0)
        process.start_next_step()
        time.sleep(0.6)
        cluster.resume_node(0)
        prepare_result, conversion_result = process.read_step().split()
        assert prepare_result != "ok", "the global ID was used twice"
        process.process.kill()
        has_orphan = wait_until(lambda: list_entries(client, "ORPHAN.LIST"), 2)
        reply = execute_until_answered(client, "LOCK", "@2/seat", "EX", "NOWAIT", "NOTXN")
        return (conversion_result == "ok" and not has_orphan,
                f"{prepare_result=} {conversion_result=} {has_orphan=}; LOCK EX NOWAIT: {reply}")


run_reproduction(reproduce)
