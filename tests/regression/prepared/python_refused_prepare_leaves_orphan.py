# case: PREP-17
"""After a prepare that a full lock log has refused, a Python block must release its locks.

Trigger: a Python transaction takes a persistent lock and a plain one. The lock log then fills, and
prepare() raises TryAgainError with the cause `limit`, which leaves the transaction "Unchanged".
Expected: the exit of the block releases both locks, as after ConflictError. With --control, the
prepare is refused with ConflictError instead. The script needs 4.5 GiB of memory.
"""

import contextlib
import subprocess
import sys
import tempfile

import interlock
from client_program import LibraryClient
from harness import Cluster, run_reproduction

TIMING = "[timing]\nlease_period_ms = 5000\nsuspicion_timeout_ms = 30000\n"
SOURCE = r"""
int main(int, char** arguments) {
  Node node = require_value(Node::attach(arguments[1]));
  std::vector<Transaction> transactions;
  for (const std::size_t lock_count : {5000, 200, 10, 1}) {
    for (Status status; status.is_ok() && transactions.size() < 1000;) {
      Transaction& transaction = transactions.emplace_back(require_value(node.begin_transaction()));
      std::vector<std::string> names(lock_count);
      std::vector<LockSpecification> specifications;
      for (std::string& name : names) {
        name = std::to_string(transactions.size() * 100000 + specifications.size());
        name.resize(255, '/');
        specifications.push_back({name, Mode::CR});
      }
      std::vector<LockId> locks(lock_count);
      require_ok(transaction.acquire_all(specifications, locks));
      status = transaction.prepare(std::to_string(transactions.size()));
      require_ok(status.get_retry_cause() == RetryCause::limit ? Status() : status);
    }
  }
  report_step("full");
}
"""


@contextlib.contextmanager
def use_tmpfs_for_temporary_files():
    """A prepare can wait for a whole checkpoint, and is refused if that takes 8.5 s."""
    with tempfile.TemporaryDirectory() as tempfile.tempdir:
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4g", "tmpfs", tempfile.tempdir],
                       check=True)
        try:
            yield
        finally:
            subprocess.run(["umount", "--lazy", tempfile.tempdir], check=True)


def reproduce():
    with (use_tmpfs_for_temporary_files(), Cluster(1, extra_config=TIMING) as cluster,
          interlock.Client(str(cluster.directory / "node-0.sock")) as client):
        other = cluster.connect(0)
        other.acquire_lock("other", "EX")
        assert other.execute("TXN.PREPARE", "used") == "OK"
        is_control = "--control" in sys.argv
        try:
            with client.begin_transaction() as transaction:
                transaction.acquire("seat/1", "EX", persistent=True)
                for index in range(10):
                    transaction.acquire(f"fare/{index}/".ljust(255, "x"), "EX")
                if not is_control:
                    assert LibraryClient(cluster, SOURCE, "node-0.sock").read_step(200) == "full"
                transaction.prepare("used" if is_control else "sale-1")
            raise AssertionError("the prepare has succeeded")
        except (interlock.TryAgainError, interlock.ConflictError) as error:
            refusal = repr(error)
        assert is_control or "limit" in refusal, refusal
        orphan_count = len(client.list_orphans(name="seat/1"))
        return orphan_count != 0, f"{refusal}; {orphan_count=}"


run_reproduction(reproduce)
