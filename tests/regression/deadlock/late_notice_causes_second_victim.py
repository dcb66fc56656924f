# case: DL-100
# case: DL-107 --costs @exclusive
"""A cycle loses two requests, because a round runs between the blocking notices of one request.

Two sessions hold `table` in CW, and each waits for a catalog row that the DDL transaction holds.
DDL then requests `table` in EX, which closes both cycles at the same instant. The DDL request is
on both. Expected: no cycle loses two requests, so the victim is DDL alone, or else both sessions.
Actual: the first session is cancelled, and then DDL too, which breaks that cycle a second time.

By default no fault is injected: 5,000 other CW locks on `table` belong to the second session's
node, and are older than that session's lock.
--pause: there are no other holders, and that node pauses for 0.1 s.
--no-holders: there are no other holders, and no pause. The race is then less frequent.
--costs: the victim costs are 0 for the first session, 1 for DDL and 2 for the second session.
--control: the second session does not wait, so the request closes only one cycle.
"""

import sys
import time

from harness import Cluster, run_reproduction
from support.resp import encode_command

HAS_PAUSE = "--pause" in sys.argv
HOLDER_COUNT = 0 if {"--pause", "--no-holders"} & set(sys.argv) else 5000
TRIAL_COUNT = 10 if HAS_PAUSE else 30
SECOND_NODE = 2


def acquire_locks(client, names, mode):
    for offset in range(0, len(names), 250):
        batch = names[offset:offset + 250]
        client.socket.sendall(b"".join(encode_command("LOCK", name, mode) for name in batch))
        assert all(isinstance(client.read_reply(), int) for _ in batch)


def queue_request(client, name):
    client.acquire_lock(name, "EX", "ASYNC")
    assert client.read_push()[0] == "queued"


def find_table_name(client, index):
    """Return a name whose directory node is node 1."""
    names = (f"table/{index}/{suffix}" for suffix in range(1000))
    return next(name for name in names if client.execute("LOCATE", name)[0] == 1)


def run_trial(cluster, index):
    """Return the roles that got the deadlock error."""
    clients = {"ddl": cluster.connect(1), "first": cluster.connect(0),
               "second": cluster.connect(SECOND_NODE)}
    ddl, first, second = clients.values()
    table = find_table_name(ddl, index)
    holders = cluster.connect(SECOND_NODE)
    acquire_locks(holders, [table] * HOLDER_COUNT, "CW")
    if "--costs" in sys.argv:
        for client, victim_cost in ((ddl, 1), (second, 2)):
            assert client.execute("TXN.COST", victim_cost) == "OK"
    # By the number of locks, the preferred victim is `first`, then `ddl`, then `second`.
    acquire_locks(ddl, [f"catalog/{index}/{row}" for row in range(4)], "EX")
    acquire_locks(second, [f"seat/{index}/{row}" for row in range(8)], "EX")
    for row, session in enumerate((first, second)):
        session.acquire_lock(table, "CW")
        if session is first or "--control" not in sys.argv:
            queue_request(session, f"catalog/{index}/{row}")
    time.sleep(0.05)
    if HAS_PAUSE:
        cluster.pause_node(SECOND_NODE)
    ddl.send("LOCK", table, "EX", "ASYNC")
    if HAS_PAUSE:
        time.sleep(0.1)
        cluster.resume_node(SECOND_NODE)
    victims = set()
    deadline = time.monotonic() + 3
    while time.monotonic() < deadline:
        for role, client in clients.items():
            if client.read_push(0.002)[-1] == "DEADLOCK":
                victims.add(role)
                deadline = time.monotonic() + (0.1 if "ddl" in victims else 0.6)
    for client in (holders, *clients.values()):
        client.close()
    if HAS_PAUSE:
        cluster.wait_until_healthy()
    return victims


def run_trials():
    with Cluster(3) as cluster:
        outcomes = [run_trial(cluster, index) for index in range(TRIAL_COUNT)]
    assert all(outcomes), "a trial had no victim"
    fault_count = sum("ddl" in victims and len(victims) > 1 for victims in outcomes)
    return (fault_count > 0,
            f"cycles that lost both requests: expected 0, actual {fault_count} of {TRIAL_COUNT}")


run_reproduction(run_trials)
