# case: DL-105 @race
# case: DL-105 --crash @race
"""A queued conversion of a range from PR to CW must not cause a deadlock error without a cycle.

A reader and a converter hold one range in PR. A waiter holds a row, and queues for the range in CW.
The converter queues a conversion to CW, and then requests the row. There is no cycle: once the
reader releases, both get CW, and the waiter can end.

The trigger is a round trip of 60 ms between the range's master and the waiter's node. With --crash
no link is delayed, and the master, which holds no lock, is killed while all requests are queued.
--control uses plain locks in place of the ranges.
"""

import itertools
import sys
import time

from harness import run_reproduction
from link_fixture import SlowLinkCluster

RANGE = () if "--control" in sys.argv else ("INTRANGE", 0, 10)
IS_CRASH = "--crash" in sys.argv
MASTER_ID, WAITER_ID = 1, 2
TRIAL_COUNT = 200 if IS_CRASH else 10


def find_names(client, prefix, directory_id):
    names = (f"{prefix}/{index}" for index in itertools.count())
    return list(itertools.islice(
        (name for name in names if client.execute("LOCATE", name)[0] == directory_id), TRIAL_COUNT))


def wait_until_queued(client):
    while (push := client.read_push())[0] == "blocking":
        pass
    assert push[0] == "queued", push


def queue_requests(cluster, seat_name, row_name):
    reader, converter, waiter = cluster.connect(0), cluster.connect(0), cluster.connect(WAITER_ID)
    reader.acquire_lock(seat_name, "PR", *RANGE)
    lock_id = converter.acquire_lock(seat_name, "PR", *RANGE)
    waiter.acquire_lock(row_name, "EX")
    waiter.acquire_lock(seat_name, "CW", *RANGE, "ASYNC")
    wait_until_queued(waiter)
    assert converter.execute("CONVERT", lock_id, "CW", "ASYNC") == "OK"
    wait_until_queued(converter)
    time.sleep(0.01 if IS_CRASH else 0)
    converter.acquire_lock(row_name, "EX", "ASYNC")
    wait_until_queued(converter)
    return reader, converter, waiter


def count_victims(trials):
    victim_count = 0
    for client in itertools.chain.from_iterable(trials):
        client.execute("PING")
        victim_count += sum(push[0] == "failed" and push[2] == "DEADLOCK" for push in client.pushes)
    return victim_count


def reproduce():
    with SlowLinkCluster(3, linked_ids=(MASTER_ID, WAITER_ID)) as cluster:
        client = cluster.connect(0)
        names = list(zip(find_names(client, "seat", MASTER_ID), find_names(client, "row", 0)))
        cluster.delay_links({WAITER_ID}, 0 if IS_CRASH else 0.06)
        trials = [queue_requests(cluster, *pair) for pair in names]
        if IS_CRASH:
            time.sleep(0.5)
            print(f"victims before the crash: {count_victims(trials)}")
            cluster.stop_node(MASTER_ID)
        time.sleep(2.5)
        victim_count = count_victims(trials)
        return victim_count != 0, f"{victim_count} deadlock errors in {TRIAL_COUNT} acyclic trials"


run_reproduction(reproduce)
