# case: PAGE-7
"""Pages that are on the disk use up max_lock_count of a lockspace, and nothing frees those locks.

A client holds one lock at a time. It attaches each of PAGE_COUNT pages with ONDISK, and releases
its lock. The node keeps an NL lock for each cached copy, and evicts copies only for lack of memory.
Expected: a client without a lock and without an unwritten page gets a new lock within TIMEOUT_S.
--control attaches no page. --default-lockspace sets limits.max_lock_count instead of a quota.
"""

import sys
import time

from harness import Cluster, run_reproduction

MAX_LOCK_COUNT = 2000
PAGE_COUNT = 3000
TIMEOUT_S = 15


def acquire_with_retries(client, name):
    deadline = time.monotonic() + TIMEOUT_S
    while not isinstance(reply := client.execute("LOCK", name, "EX"), int):
        if time.monotonic() > deadline:
            break
        time.sleep(0.1)
    return reply


def run_scenario():
    is_default = "--default-lockspace" in sys.argv
    config = f"[limits]\nmax_lock_count = {MAX_LOCK_COUNT}\n" if is_default else ""
    with Cluster(2, extra_config=config) as cluster:
        client = cluster.connect(0)
        if not is_default:
            result = cluster.run_operator_command(
                "lockspace", "create", "reports", "--users", "all",
                "--max-lock-count", MAX_LOCK_COUNT)
            assert result.returncode == 0, result.stderr
            assert client.execute("SELECT", "reports") == "OK"
        for index in range(PAGE_COUNT):
            lock = acquire_with_retries(client, f"page/{index}")
            if not isinstance(lock, int):
                assert client.execute("PAGE.UNWRITTEN") == []
                return True, f"lock {index}, with no other lock held, for {TIMEOUT_S} s: {lock}"
            if "--control" not in sys.argv:
                assert client.execute("PAGE.SET", lock, 1, "x" * 8192, "ONDISK") == "OK"
            assert client.execute("UNLOCK", lock) == "OK"
        return False, f"all {PAGE_COUNT} locks were granted"


run_reproduction(run_scenario)
