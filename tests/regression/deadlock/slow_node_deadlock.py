# case: DL-7 @race
# case: DL-7 1.2:23:2:3:0:@1/:both @race
"""A deadlock through a slow node lasts more than 2 s. Needs root and nft.

Four nodes, of which node 0 is the resolver. Two transactions close a cycle just after the delay
begins. The time counts from the later `queued` event, which is a lower bound of the cycle's age. A
case is
ROUND_TRIP_S:SLOW_IDS:VICTIM_NODE:OTHER_NODE:OFFSET_S:NAME_PREFIX:CLOSING_PARTY. Control: no delay.
"""

import argparse
import sys
import time

from harness import run_reproduction
from link_fixture import SlowLinkCluster
from packet_filter import enter_private_namespace


DEFAULT_CASES = [
    "0.6:0:0:1:0:@0/:victim",  # The slow node is the resolver.
    "0.8:0:0:1:0:@2/:other",  # The same, with a healthy master.
    "0.9:3:3:1:0:@2/:other",  # The slow node is neither resolver nor master.
    "0.8:23:2:3:0:@1/:both",  # Two slow nodes.
]


def measure_deadlock(case, is_control):
    """Return the seconds from the later `queued` to the deadlock error, or None if the cycle ended
    otherwise."""
    round_trip_s, slow_ids, victim_node, other_node, offset_s, prefix, closing_party = case.split(
        ":"
    )
    closing_indexes = {"victim": [0], "other": [1], "both": [0, 1]}[closing_party]
    with SlowLinkCluster(4) as cluster:
        clients = [cluster.connect(int(victim_node)), cluster.connect(int(other_node))]
        for index, client in enumerate(clients):
            assert client.execute("TXN.COST", index) == "OK"
            client.acquire_lock(f"{prefix}seat/{index}", "EX")
        for index in {0, 1} - set(closing_indexes):
            clients[index].acquire_lock(f"{prefix}seat/{1 - index}", "EX", "ASYNC")
            assert clients[index].read_push()[0] == "queued"
        time.sleep(1)
        cluster.delay_links(set(map(int, slow_ids)), 0 if is_control else float(round_trip_s))
        time.sleep(float(offset_s))
        start_time = time.monotonic()
        for index in closing_indexes:
            clients[index].send("LOCK", f"{prefix}seat/{1 - index}", "EX", "ASYNC")
        queued_times, outcome = [], None
        while outcome is None and (elapsed_s := time.monotonic() - start_time) < 12:
            for client in clients:
                push = client.read_push(0.002)
                if push[0] == "queued":
                    queued_times.append(round(elapsed_s, 2))
                elif push[0] in ("failed", "granted", "fenced"):
                    outcome = push[-1]
        print(f"{case}: queued at {queued_times} s, {outcome} at {elapsed_s:.2f} s")
        is_cycle = outcome in (None, "DEADLOCK") and len(queued_times) == len(closing_indexes)
        return round(elapsed_s - queued_times[-1], 2) if is_cycle else None


def run_cases():
    enter_private_namespace()
    sys.argv.remove("--in-namespace")
    parser = argparse.ArgumentParser()
    parser.add_argument("--control", action="store_true")
    parser.add_argument("cases", nargs="*", default=DEFAULT_CASES)
    arguments = parser.parse_args()
    durations = {case: measure_deadlock(case, arguments.control) for case in arguments.cases}
    return (
        any((value or 0) > 2 for value in durations.values()),
        f"deadlock duration: expected at most 2 s, actual {durations}",
    )


run_reproduction(run_cases)
