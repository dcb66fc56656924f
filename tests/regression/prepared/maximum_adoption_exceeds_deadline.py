# case: PREP-190 @manual
# case: PREP-190 --socket @manual
# case: PREP-190 --slow-link @manual
"""The library cannot adopt a prepared transaction of the maximum size within one deadline.

No node fails, and the orphaned transaction of 65,536 locks has no competitor. With
default_lock_timeout_ms=200, adopt_prepared_transaction must succeed, as TXN.ADOPT does. It applies
that timeout to all the locks together, and has no option for another, so each attempt times out.

--slow-link: no default timeout, but links with a round trip of 80 ms. Each attempt then reaches the
bound of 8.5 s, and gets `retryable` with a message that blames a recovery.
--socket: the adopter sends TXN.ADOPT.
--control: neither the timeout nor the delay.
"""

import sys
import time

from client_program import LibraryClient
from harness import Cluster, run_reproduction, wait_until
from link_fixture import SlowLinkCluster, acquire_persistent_locks

HAS_SLOW_LINK = "--slow-link" in sys.argv and "--control" not in sys.argv
HAS_TIMEOUT = "--slow-link" not in sys.argv and "--control" not in sys.argv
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
    time.sleep(3)  # Lets the keeper log the last orphans.


def create_cluster():
    cluster = SlowLinkCluster(3) if HAS_SLOW_LINK else Cluster(3)
    with open(cluster.get_config_path(2), "a") as config:
        config.write("[sessions]\ndefault_lock_timeout_ms = 200\n" * HAS_TIMEOUT)
    return cluster


def reproduce_fault():
    with create_cluster() as cluster:
        session, observer = cluster.connect(1), cluster.connect(0)
        acquire_persistent_locks(session, b"seat/".ljust(250, b"0"), 65536)
        assert session.execute("TXN.PREPARE", "sale") == "OK"
        session.close()
        adopter = LibraryClient(cluster, SOURCE, cluster.directory / "node-2.sock")
        adopter.read_step()
        if HAS_SLOW_LINK:
            cluster.delay_links({0, 1, 2}, round_trip_s=0.08)
        wait_for_orphan(observer)
        start_time = time.monotonic()
        if "--socket" in sys.argv:
            reply = cluster.connect(2).execute("TXN.ADOPT", "sale", timeout_s=300)
            outcome = "ok" if isinstance(reply, list) else reply
        else:
            adopter.start_next_step()
            outcome = adopter.read_step(timeout_s=300)
        elapsed_s = time.monotonic() - start_time
    return outcome != "ok", f"expected: ok; actual: {outcome} after {elapsed_s:.1f} s"


run_reproduction(reproduce_fault)
