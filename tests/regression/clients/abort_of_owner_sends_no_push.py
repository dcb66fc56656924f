# case: CLIENT-23
"""`interlock abort` of an owner's transaction does not ask its client to roll back.

Trigger: no fault. The aborted ID is the one that LOCK.QUERY shows for the contended locks of an
OWNER, as for a Python thread. --control puts both locks in the connection's transaction.
"""

import sys

from harness import NO_REPLY, Cluster, run_reproduction

OPTIONS = [] if "--control" in sys.argv else ["OWNER", 1]


def run_scenario():
    with Cluster(1) as cluster:
        blocker, owner = cluster.connect(0), cluster.connect(0)
        blocker.acquire_lock("inner", "EX")
        owner.acquire_lock("outer", "EX", *OPTIONS)
        owner.acquire_lock("inner", "EX", "ASYNC", *OPTIONS)
        assert owner.read_push()[0] == "queued"
        cluster.connect(0).acquire_lock("outer", "EX", "ASYNC")
        assert owner.read_push()[0] == "blocking"
        owner.execute("PING")  # Its reply follows the attachment of both locks.
        fields = blocker.execute("LOCK.QUERY", "outer")[0]
        result = cluster.run_operator_command("abort", fields[fields.index("transaction") + 1])
        assert result.returncode == 0, result.stdout + result.stderr
        names = [push[0] for push in iter(lambda: owner.read_push(1), NO_REPLY)]
    return "abort" not in names, f"expected: an abort push; actual: {names}"


run_reproduction(run_scenario)
