# case: API-101
"""An attached process whose user was removed still converts up, prepares and fills a quota.

Trigger: a process is attached to the lockspace `sales`, and holds locks. It usually converts its PR
locks to EX. The operator removes its user, and the command returns.

Expected: the session "can release [its locks], convert them down, cancel its requests and end its
transaction. Any other request ... is refused" (docs/reference/lockspaces.md). So the conversion
from PR to EX, the prepare and the persistent conversion get `permission_denied`, and no orphan
remains after the process has ended. Its new transactions use none of the lockspace's quota.

`--control` makes the same calls on the socket.
"""

import sys
import time

import harness
from client_program import LibraryClient

SOURCE = r"""
#include <vector>
int main(int, char** arguments) {
  Node node = require_value(Node::attach(arguments[1], "sales"));
  for (int index = 0; index < 3000; ++index) {
    Transaction transaction = require_value(node.begin_transaction());
    const std::string name = "@1/row/" + std::to_string(index);
    require_ok(node.convert(require_value(transaction.acquire(name, Mode::PR)), Mode::EX));
  }
  Transaction first = require_value(node.begin_transaction());
  require_value(first.acquire("seat/1", Mode::EX));
  Transaction second = require_value(node.begin_transaction());
  const LockId write_lock = require_value(second.acquire("seat/2", Mode::EX));
  const LockId read_lock = require_value(second.acquire("@1/seat/3", Mode::PR));
  report_step("locked");

  std::string accepted_calls = "accepted:";
  accepted_calls += node.convert(read_lock, Mode::EX).is_ok() ? " PR-to-EX" : "";
  accepted_calls += first.prepare("sale-4711").is_ok() ? " prepare" : "";
  accepted_calls +=
      node.convert(write_lock, Mode::EX, {.persistent = true}).is_ok() ? " persistent" : "";
  std::vector<Transaction> transactions;
  for (int count = 0; count < 200; ++count) {
    if (Result<Transaction> transaction = node.begin_transaction(); transaction.is_ok()) {
      static_cast<void>(transaction->set_victim_cost(1));
      transactions.push_back(*std::move(transaction));
    }
  }
  report_step(accepted_calls);
  std::_Exit(0);
}
"""


def set_users(cluster, users):
    result = cluster.run_operator_command("lockspace", "set", "sales", "--users", users)
    assert result.returncode == 0, result


def connect(cluster):
    client = cluster.connect(0)
    assert client.execute("SELECT", "sales") == "OK"
    return client


def reproduce():
    with harness.Cluster(2) as cluster:
        result = cluster.run_operator_command("lockspace", "create", "sales", "--users", "all",
                                              "--max-transaction-count", 100)
        assert result.returncode == 0, result
        if "--control" in sys.argv:
            client = connect(cluster)
            write_lock, read_lock = (client.acquire_lock(f"seat/{mode}", mode)
                                     for mode in ("EX", "PR"))
            set_users(cluster, "none")
            commands = [("CONVERT", read_lock, "EX"), ("TXN.PREPARE", "sale-4711"),
                        ("CONVERT", write_lock, "EX", "PERSISTENT"), ("TXN.COST", 1)]
            problems = [command[0] for command in commands if client.execute(*command) == "OK"]
            end_session = client.close
        else:
            program = LibraryClient(cluster, SOURCE, cluster.directory / "node-0.sock")
            program.read_step()
            set_users(cluster, "none")
            problems = [f"{call} was accepted" for call in program.run_next_step().split()[1:]]
            end_session = program.start_next_step
        set_users(cluster, "all")  # For this script. The process stays without permission.
        observer = connect(cluster)
        if not isinstance(reply := observer.execute("LOCK", "seat/4", "EX"), int):
            problems.append(f"a permitted session got {reply}")
        end_session()
        time.sleep(0.5)
        if orphans := observer.execute("ORPHAN.LIST"):
            problems.append(f"{len(orphans)} orphans remain")
        return bool(problems), "; ".join(problems) or "every call was refused"


if __name__ == "__main__":
    harness.run_reproduction(reproduce)
