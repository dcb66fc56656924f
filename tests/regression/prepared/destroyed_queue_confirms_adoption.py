# case: PREP-2
"""An adoption whose grant the application never receives must leave the orphan.

Trigger: a process requests the adoption of an orphan on a CompletionQueue, in a transaction, and
leaves the scope without a poll, as after an exception. The queue is destroyed before the
transaction.
Expected: "If its lock ends before the application has received the grant, the orphan remains"
(docs/reference/transaction-support.md). With --control, the transaction is destroyed first.
"""

import sys

from client_program import LibraryClient
from harness import Cluster, run_reproduction
from prepared_fixture import list_entries

SOURCE = r"""
int main(int, char** arguments) {
  Node node = require_value(Node::attach(arguments[1]));
  {
    std::optional<Transaction> transaction = require_value(node.begin_transaction());
    CompletionQueue queue = require_value(node.create_queue());
    require_value(
        queue.request_lock(&*transaction, "seat/1", Mode::EX, {.adopt_orphan = true}, nullptr));
    std::this_thread::sleep_for(500ms);
    if (arguments[2][0] == '1') {
      transaction.reset();
    }
  }
  std::this_thread::sleep_for(500ms);
  report_step("destroyed");
}
"""


def reproduce():
    with Cluster(2) as cluster:
        client = cluster.connect(0)
        client.acquire_lock("seat/1", "EX", "PERSISTENT")
        assert client.execute("TXN.END", "ORPHAN") == 1
        process = LibraryClient(cluster, SOURCE, "node-1.sock", int("--control" in sys.argv))
        assert process.read_step() == "destroyed"
        orphan_count = len(list_entries(client, "ORPHAN.LIST", "NAME", "seat/1"))
        reply = client.execute("LOCK", "seat/1", "EX", "NOWAIT")
        return orphan_count != 1, f"{orphan_count=}; LOCK seat/1 EX NOWAIT: {reply}"


run_reproduction(reproduce)
