# case: PAGE-4
# case: PAGE-4 --socket
"""A commit number falls if the process holds the lock through another handle than the issuing one.

A process on node 0 has one transaction with an EX lock in `default` and one in a second lockspace.
It issues the transaction's commit numbers with the first handle, and then releases the second lock.
Node 1 takes that lock. Expected: its commit number is at least the last issued one. --control
issues the numbers with the second handle. --socket uses two connections instead of two handles.
"""

import sys

from client_program import LibraryClient
from harness import Cluster, run_reproduction

ISSUE_COUNT = 100
SOURCE = r"""
int main(int, char** arguments) {
  Node first = require_value(Node::attach("node-0.sock"));
  Node second = require_value(Node::attach("node-0.sock", "fares"));
  Transaction first_part = require_value(first.begin_transaction());
  Transaction second_part = require_value(second.join_transaction(first_part.get_id()));
  require_value(first_part.acquire("seat/1", Mode::EX));
  require_value(second_part.acquire("fare/1", Mode::EX));
  CommitNumber number = 0;
  for (int count = std::stoi(arguments[2]); count != 0; --count) {
    number = require_value((std::stoi(arguments[1]) ? second : first).issue_commit_number());
  }
  require_ok(second_part.end({.acknowledge = true}));
  report_step(std::to_string(number));
}
"""


def issue_on_socket(first, second, is_control):
    assert second.execute("SELECT", "fares") == "OK"
    assert second.execute("TXN.JOIN", first.execute("TXN.ID")) == "OK"
    first.acquire_lock("seat/1", "EX")
    second.acquire_lock("fare/1", "EX")
    issuer = second if is_control else first
    numbers = [int(issuer.execute("COMMITNUMBER.ISSUE")) for _ in range(ISSUE_COUNT)]
    assert second.execute("TXN.END") == 1
    return numbers[-1]


def run_scenario():
    is_control = "--control" in sys.argv
    with Cluster(2) as cluster:
        result = cluster.run_operator_command("lockspace", "create", "fares", "--users", "all")
        assert result.returncode == 0, result.stderr
        first, second, successor = cluster.connect(0), cluster.connect(0), cluster.connect(1)
        assert successor.execute("SELECT", "fares") == "OK"
        if "--socket" in sys.argv:
            issued_number = issue_on_socket(first, second, is_control)
        else:
            process = LibraryClient(cluster, SOURCE, int(is_control), ISSUE_COUNT)
            issued_number = int(process.read_step())
        successor.acquire_lock("fare/1", "EX")
        number = int(successor.execute("COMMITNUMBER.GET"))
        return number < issued_number, (
            f"commit number of the next holder: expected at least {issued_number}, actual {number}"
        )


run_reproduction(run_scenario)
