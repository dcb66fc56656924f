# case: PAGE-9
"""After PAGE.SET, TXN.ROLLBACK does not undo the raise of LOCK.ATLEAST.

A transaction holds a page in PR, sets a savepoint, raises the lock to EX with LOCK.ATLEAST, and
sends PAGE.SET. Expected: the rollback returns the lock to PR, and another node gets PR.
--control sends VALUE.SET instead of PAGE.SET.
"""

import sys

from harness import Cluster, run_reproduction


def run_scenario():
    with Cluster(2) as cluster:
        writer, reader = cluster.connect(0), cluster.connect(1)
        lock = writer.execute("LOCK.ATLEAST", "page/1", "PR")[0]
        savepoint = writer.execute("TXN.SAVEPOINT")
        assert writer.execute("LOCK.ATLEAST", "page/1", "EX") == [lock, "PR", "EX"]
        if "--control" in sys.argv:
            assert writer.execute("VALUE.SET", lock, "sold") == "OK"
        else:
            assert writer.execute("PAGE.SET", lock, 1, "sold") == "OK"
        changes = writer.execute("TXN.ROLLBACK", savepoint)
        reply = reader.execute("LOCK", "page/1", "PR", "NOWAIT")
        return changes != [[lock, "PR"]] or not isinstance(reply, int), (
            f"TXN.ROLLBACK: expected {[[lock, 'PR']]}, actual {changes}; PR on node 1: {reply}"
        )


run_reproduction(run_scenario)
