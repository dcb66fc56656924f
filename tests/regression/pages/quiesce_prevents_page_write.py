# case: PAGE-8
"""A quiesced node refuses the lock that the write of its unwritten page needs, so quiesce fails.

A client of node 0 has a cached EX lock outside any transaction when `quiesce 0` starts. It then
attaches its changed page and releases the lock. Its checkpoint locks the page again, writes it and
confirms it. Expected: that lock is granted, since the node has an unwritten page, and `quiesce`
exits with 0. A refusal of the attachment is also correct. --control attaches before `quiesce`.
"""

import sys
import time

from harness import Cluster, run_reproduction, start_thread

WAIT_MS = 12_000


def run_scenario():
    is_control = "--control" in sys.argv
    with Cluster(4) as cluster:
        client, results = cluster.connect(0), []
        lock = client.acquire_lock("page/1", "EX", "NOTXN")
        if is_control:
            assert client.execute("PAGE.SET", lock, 1, "sold") == "OK"
        command = start_thread(
            lambda: results.append(cluster.run_operator_command("quiesce", 0, "--wait", WAIT_MS))
        )
        time.sleep(3)
        if not is_control:
            client.execute("PAGE.SET", lock, 1, "sold")
        assert client.execute("UNLOCK", lock) == "OK"
        reply = None
        while command.is_alive() and client.execute("PAGE.UNWRITTEN"):
            if isinstance(reply := client.execute("LOCK", "page/1", "PR", "NOTXN"), int):
                assert client.execute("PAGE.WRITTEN", "page/1", 1) == "OK"
                assert client.execute("UNLOCK", reply) == "OK"
            time.sleep(0.2)
        command.join()
        return results[0].returncode != 0, (
            f"last LOCK: {reply}; quiesce: {results[0].stdout.split('.')[0]}"
        )


run_reproduction(run_scenario)
