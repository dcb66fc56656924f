# case: API-101
"""An attached process whose user was removed must not make its locks persistent.

Trigger: a process that is attached to the lockspace `sales` holds two locks. The operator runs
`lockspace set sales --users none`. The process then prepares its transaction, and converts its
other lock to its own mode with `persistent`.
Expected: both are refused, as on the socket, since it can only release, convert down, cancel and
end (docs/reference/lockspaces.md). So no orphan outlives it. With --control, it makes neither call.
"""

import sys

from client_program import LibraryClient
from harness import Cluster, run_reproduction, wait_until
from prepared_fixture import list_entries, require_command

SOURCE = r"""
int main(int, char** arguments) {
  Node node = require_value(Node::attach(arguments[1], "sales"));
  Transaction prepared = require_value(node.begin_transaction());
  Transaction other = require_value(node.begin_transaction());
  require_value(prepared.acquire("seat/1", Mode::EX));
  const LockId lock = require_value(other.acquire("seat/2", Mode::EX));
  report_step("locked");
  const Status new_lock_status = other.acquire("seat/3", Mode::EX).get_status();
  std::string report(get_status_code_name(new_lock_status.get_code()));
  if (arguments[2][0] == '0') {
    for (const Status& status :
         {prepared.prepare("sale-1"), node.convert(lock, Mode::EX, {.persistent = true})}) {
      report += " " + std::string(get_status_code_name(status.get_code()));
    }
  }
  report_step(report);
}
"""


def reproduce():
    with Cluster(2) as cluster:
        require_command(cluster, "lockspace", "create", "sales", "--users", "all")
        process = LibraryClient(cluster, SOURCE, "node-1.sock", int("--control" in sys.argv))
        assert process.read_step() == "locked"
        require_command(cluster, "lockspace", "set", "sales", "--users", "none")
        new_lock_result, *results = process.run_next_step().split()
        assert new_lock_result == "permission_denied", new_lock_result
        process.process.kill()
        require_command(cluster, "lockspace", "set", "sales", "--users", "all")
        client = cluster.connect(0)
        assert client.execute("SELECT", "sales") == "OK"
        wait_until(lambda: len(list_entries(client, "ORPHAN.LIST")) == 2, 1)
        names = [entry["name"] for entry in list_entries(client, "ORPHAN.LIST")]
        return "ok" in results, f"prepare and conversion: {results}; orphans: {names}"


run_reproduction(reproduce)
