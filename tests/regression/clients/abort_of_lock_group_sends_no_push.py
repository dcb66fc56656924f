# case: CLIENT-23
"""`interlock abort` of a LOCK.GROUP's transaction does not ask its owner to roll back.

Trigger: no fault. The aborted ID is the one that LOCK.QUERY shows for grouped NOTXN locks, as for
nested Python `with` blocks. --control puts both locks in the connection's transaction.
"""

import sys

from harness import NO_REPLY, Cluster, run_reproduction

OPTIONS = [] if "--control" in sys.argv else ["NOTXN"]


def run_scenario():
    with Cluster(1) as cluster:
        blocker, owner = cluster.connect(0), cluster.connect(0)
        blocker.acquire_lock("inner", "EX")
        outer_id = owner.acquire_lock("outer", "EX", *OPTIONS)
        inner_id = owner.acquire_lock("inner", "EX", "ASYNC", *OPTIONS)
        assert owner.read_push()[0] == "queued"
        if OPTIONS:
            assert owner.execute("LOCK.GROUP", inner_id, outer_id) == 1
        fields = blocker.execute("LOCK.QUERY", "outer")[0]
        result = cluster.run_operator_command("abort", fields[fields.index("transaction") + 1])
        assert result.returncode == 0, result.stdout + result.stderr
        names = [push[0] for push in iter(lambda: owner.read_push(1), NO_REPLY)]
    return "abort" not in names, f"expected: an abort push; actual: {names}"


run_reproduction(run_scenario)
