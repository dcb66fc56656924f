# case: ORDER-1 @race
"""A request without a `queued` event is overtaken by a later conflicting one. Needs root and nft.

Node 0 masters every name. Node 3 makes the earlier requests, and its links have a round trip of 0.6
s.
--case same-node    The delay gets node 3 demoted. It makes the later request too, 0.3 s afterwards.
--case other-node   Node 1 makes the later request 0.7 s afterwards, 0.4 s after the earlier one
reached the master.
                    Control of both: the requests start after the demotion, so none crosses a change
                    of epoch.
--case backlog      After the demotion, 4,200 requests fill request_window. A running transaction
makes the later
                    request 0.15 s afterwards. Control: without the 4,200 requests.
"""

import argparse
import sys
import time

from harness import run_reproduction
from link_fixture import SlowLinkCluster
from packet_filter import enter_private_namespace


def collect_granted_ids(client):
    granted_ids = set()
    while isinstance(push := client.read_push(0.1), list):
        granted_ids |= {push[1]} if push[0] == "granted" else set()
    return granted_ids


def count_overtaken_requests(case, is_control):
    with SlowLinkCluster(4) as cluster:
        earlier, later = cluster.connect(3), cluster.connect(1 if case == "other-node" else 3)
        later.acquire_lock("@0/first", "EX")
        time.sleep(1)
        cluster.delay_links({3}, 0.6)
        time.sleep(4 if is_control or case == "backlog" else 0)
        if case == "backlog" and not is_control:
            burst_client = cluster.connect(3)
            for index in range(4200):
                burst_client.send("LOCK", f"@0/burst/{index}", "EX", "ASYNC", "NOTXN")
            for _ in range(4200):
                burst_client.read_reply()
        lead_s = {"same-node": 0.3, "other-node": 0.7, "backlog": 0.15}[case]
        schedule = sorted(
            (index * 0.02 + is_later * lead_s, is_later, index)
            for index in range(1 if case == "backlog" else 40)
            for is_later in (False, True)
        )
        start_time = time.monotonic()
        for offset_s, is_later, index in schedule:
            time.sleep(max(0, start_time + offset_s - time.monotonic()))
            options = [] if case == "backlog" else ["NOTXN"]
            (later if is_later else earlier).acquire_lock(
                f"@0/seat/{index}", "EX", "ASYNC", *options
            )
        time.sleep(3)
        earlier_count, later_count = (
            len(collect_granted_ids(client)) for client in (earlier, later)
        )
        assert earlier_count + later_count == len(schedule) // 2, (earlier_count, later_count)
        print(
            f"{case}: the later request was granted first in {later_count} of"
            f" {len(schedule) // 2} pairs"
        )
        return later_count


def run_cases():
    enter_private_namespace()
    sys.argv.remove("--in-namespace")
    cases = ["same-node", "other-node", "backlog"]
    parser = argparse.ArgumentParser()
    parser.add_argument("--control", action="store_true")
    parser.add_argument("--case", choices=cases, action="append")
    arguments = parser.parse_args()
    counts = {
        case: count_overtaken_requests(case, arguments.control) for case in arguments.case or cases
    }
    return any(counts.values()), f"overtaken requests: expected 0, actual {counts}"


run_reproduction(run_cases)
