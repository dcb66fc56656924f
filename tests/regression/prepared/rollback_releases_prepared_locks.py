# case: PREP-16
"""A rollback to a savepoint from before the prepare releases and lowers prepared locks.

A Python transaction creates a savepoint, takes two seats in EX, and prepares. It then rolls back
to the savepoint, and the block exits without end(). Expected: the rollback is refused,
or leaves the prepared locks, since "only an explicit end releases it". A manual that names the
rollback under "End" in docs/reference/prepared-transactions.md is accepted too.

--control: no rollback.
"""

import contextlib
import re
import sys

import interlock
from harness import REPOSITORY, Cluster, run_reproduction


def does_manual_name_rollback():
    manual = (REPOSITORY / "docs/reference/prepared-transactions.md").read_text()
    section = re.search(r"^## End\n(.*?)^## ", manual, re.M | re.S)[1]
    return re.search("rollback|roll_back", section, re.I) is not None


def run_scenario():
    with Cluster(2) as cluster:
        with interlock.Client(cluster.directory / "node-1.sock") as client:
            with client.begin_transaction() as transaction:
                transaction.hold_at_least("seat/1", "PR")
                savepoint = transaction.create_savepoint()
                transaction.hold_at_least("seat/1", "EX")
                transaction.acquire("seat/2", "EX")
                transaction.prepare("sale-1")
                if "--control" not in sys.argv:
                    with contextlib.suppress(interlock.InterlockError):
                        transaction.roll_back_to(savepoint)
        other = cluster.connect(0)
        free_names = [name for name in ("seat/1", "seat/2")
                      if isinstance(other.execute("LOCK", name, "PR", "NOWAIT"), int)]
        prepared_count = len(other.execute("PREPARED.LIST"))
        return bool(free_names) and not does_manual_name_rollback(), (
            f"expected: no PR beside the prepared EX; actual: {free_names=}, {prepared_count=}")


run_reproduction(run_scenario)
