# case: PREP-190
"""The library cannot adopt a large prepared transaction within the one deadline of its call.

No node fails, and the orphaned transaction of 5,000 locks has no competitor. With
default_lock_timeout_ms=1, adopt_prepared_transaction must succeed. It applies
that timeout to all the locks together, and has no option for another, so each attempt times out.

--control: the node has no default timeout.
"""

import sys

from client_program import LibraryClient
from harness import Cluster, run_reproduction, wait_until
from link_fixture import acquire_persistent_locks

HAS_TIMEOUT = "--control" not in sys.argv
SOURCE = r"""
int main(int, char** arguments) {
  Node node = require_value(Node::attach(arguments[1]));
  for (report_step("attached");;) {
    const Status status = node.adopt_prepared_transaction("sale").get_status();
    report_step(status.is_ok() ? "ok" : status.get_message());
  }
}
"""


def wait_for_orphan(client):
    def is_orphan():
        entries = client.execute("PREPARED.LIST")
        return dict(zip(entries[0][::2], entries[0][1::2]))["is_orphan"]

    assert wait_until(is_orphan, 30), "the prepared transaction has not become an orphan"


def create_cluster():
    cluster = Cluster(3)
    with open(cluster.get_config_path(2), "a") as config:
        config.write("[sessions]\ndefault_lock_timeout_ms = 1\n" * HAS_TIMEOUT)
    return cluster


def reproduce_fault():
    with create_cluster() as cluster:
        session, observer = cluster.connect(1), cluster.connect(0)
        acquire_persistent_locks(session, b"seat/".ljust(250, b"0"), 5000)
        assert session.execute("TXN.PREPARE", "sale") == "OK"
        assert session.execute("TXN.END", "ORPHAN") == 5000
        adopter = LibraryClient(cluster, SOURCE, cluster.directory / "node-2.sock")
        adopter.read_step()
        wait_for_orphan(observer)
        outcome = adopter.run_next_step()
    return outcome != "ok", f"expected: ok; actual: {outcome}"


run_reproduction(reproduce_fault)
