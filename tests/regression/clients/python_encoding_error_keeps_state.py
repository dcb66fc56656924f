# case: CLIENT-190
# case: CLIENT-190 --join
"""A Python call whose argument cannot be encoded raises, but changes the client's state.

`prepare(uuid.uuid4())` raises TypeError, and sends nothing. The exit of the transaction's block
must then release its persistent lock, as it does after any refused prepare. It leaves an orphan,
which blocks the name on all nodes until somebody purges it.

--join: after begin_transaction(join_id=uuid.uuid4()) has raised, the client must be able to begin
a transaction. Each later call gets "transaction  has not ended".
--control: the argument is an empty string, which the node refuses.
"""

import contextlib
import sys
import uuid

import interlock
from harness import Cluster, run_reproduction

INVALID_ID = "" if "--control" in sys.argv else uuid.uuid4()
ARGUMENT_ERRORS = (TypeError, interlock.CommandError)


def check_join(client):
    with contextlib.suppress(*ARGUMENT_ERRORS):
        client.begin_transaction(join_id=INVALID_ID).end()
    try:
        client.begin_transaction().end()
    except interlock.CommandError as error:
        return True, f"expected: a new transaction; actual: {error!r}"
    return False, "a new transaction has begun"


def check_prepare(client):
    with contextlib.suppress(*ARGUMENT_ERRORS), client.begin_transaction() as transaction:
        transaction.acquire("seat/1", "EX", persistent=True)
        transaction.prepare(INVALID_ID)
        transaction.end()
    names = [orphan.name for orphan in client.list_orphans()]
    return bool(names), f"expected: no orphan; actual: {names}"


def reproduce_fault():
    with Cluster(1) as cluster, interlock.Client(cluster.directory / "node-0.sock") as client:
        return check_join(client) if "--join" in sys.argv else check_prepare(client)


run_reproduction(reproduce_fault)
