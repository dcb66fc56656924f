# case: API-112
# case: API-112 --terminate
"""The termination of a process ends only one of its handles, and it keeps writing without its lock.

A process holds EX in a transaction of the lockspace `sales`, which like every new one has no disk
access. It writes a counter through its handle of `default`, without a pause. Node 1 waits for PR.
idle_transaction_timeout_ms is 500. Expected: the process is not idle. In any case, it gets no write
confirmed once node 1 has the lock.

--terminate has no idle timeout, and runs `interlock terminate`.
--control takes the lock and writes through one handle.
"""

import sys
import time

import harness
from client_program import LibraryClient

CLIENT_SOURCE = r"""
int main(int, char** arguments) {
  const bool is_control = std::string_view(arguments[1]) == "--control";
  Node default_node = require_value(Node::attach("node-0.sock"));
  Node sales_node = require_value(Node::attach("node-0.sock", "sales"));
  Node& disk_node = is_control ? sales_node : default_node;
  Transaction transaction = require_value(sales_node.begin_transaction());
  require_value(transaction.acquire("seat", Mode::EX));
  std::cout << format_transaction_id(transaction.get_id()) << std::endl;
  for (std::uint64_t counter = 1;
       disk_node.write_disk(0, std::as_bytes(std::span(&counter, 1))).is_ok(); ++counter) {
  }
}
"""


def read_counter(client):
    return int.from_bytes(client.execute("DISK.READ", 0, 8).encode("latin-1"), "little")


def check_writes():
    is_control, is_manual = "--control" in sys.argv, "--terminate" in sys.argv
    config = "" if is_manual else "[sessions]\nidle_transaction_timeout_ms = 500\n"
    with harness.Cluster(2, extra_config=config) as cluster:
        access = ("--disk-access", "read_write") if is_control else ()
        result = cluster.run_operator_command(
            "lockspace", "create", "sales", "--users", "all", *access)
        assert result.returncode == 0, result.stderr
        client = LibraryClient(cluster, CLIENT_SOURCE, "--control" if is_control else "")
        transaction_id = client.read_step()
        waiter, reader = cluster.connect(1), cluster.connect(1)
        assert waiter.execute("SELECT", "sales") == "OK"
        waiter.send("LOCK", "seat", "PR", "NOTXN", "TIMEOUT", 4000)
        if is_manual:
            result = cluster.run_operator_command("terminate", transaction_id)
            assert result.returncode == 0, result.stderr
        reply = waiter.read_reply()
        if not isinstance(reply, int):
            assert not is_manual and reply.startswith("TIMEOUT"), reply
            return False, "the process has kept its lock"
        first_counter = read_counter(reader)
        time.sleep(1)
        write_count = read_counter(reader) - first_counter
        return write_count != 0, (
            f"expected: no write while node 1 holds PR; actual: write_count={write_count}")


harness.run_reproduction(check_writes)
