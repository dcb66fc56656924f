# case: REC-50
"""In a healthy cluster, `interlock purge` must release and count any number of orphans.

The link to their keeper has a round trip of 40 ms, so that 40,000 orphans take as long as two
million do on a fast link. --control omits that delay. Needs nft and a private network namespace.
"""

import sys

from harness import encode_command, run_reproduction
from link_fixture import SlowLinkCluster

ORPHAN_COUNT = 40_000
BATCH_SIZE = 1000


def purge_orphans():
    with SlowLinkCluster(3, linked_ids=(0, 1)) as cluster:
        owner = cluster.connect(1)
        for start in range(0, ORPHAN_COUNT, BATCH_SIZE):
            owner.socket.sendall(b"".join(
                encode_command("LOCK", f"row/{index}", "EX", "PERSISTENT", "ASYNC")
                for index in range(start, start + BATCH_SIZE)))
            assert all(owner.read_push()[0] == "granted" for _ in range(BATCH_SIZE))
        owner.replies.clear()
        assert owner.execute("TXN.END", "ORPHAN") == ORPHAN_COUNT
        for proxy in cluster.proxies.values():
            proxy.round_trip_s = 0 if "--control" in sys.argv else 0.04
        purge = cluster.run_operator_command("purge", "--prefix", "row/")
        actual = (purge.returncode, purge.stdout, len(cluster.connect(2).execute("ORPHAN.LIST")))
        expected = (0, f"Purged {ORPHAN_COUNT} orphan locks.\n", 0)
        return actual != expected, f"expected: {expected}; actual: {actual} {purge.stderr!r}"


run_reproduction(purge_orphans)
