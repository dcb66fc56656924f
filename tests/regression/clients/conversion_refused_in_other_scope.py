# case: CLIENT-13
"""A Python conversion raises CommandError because another thread waits inside the lock's block.

Thread 1 is inside `with page:` and waits for another lock. Thread 2, inside a `with` block of its
own, converts `page` from PR to EX, which must wait 0.5 s for a reader. There is no fault and no
deadlock, so the conversion must be granted.

--control lets thread 1 finish its wait first.
"""

import sys
import threading
import time

import harness
import interlock


def check_conversion():
    with harness.Cluster(2) as cluster:
        other_client = cluster.connect(1)
        other_client.acquire_lock("page", "PR")
        if "--control" not in sys.argv:
            other_client.acquire_lock("row", "EX")
        client = interlock.Client(str(cluster.directory / "node-0.sock"))
        page = client.acquire("page", "PR")

        def wait_in_scope():
            with page, client.acquire("row", "EX"):
                time.sleep(60)

        harness.start_thread(wait_in_scope)
        time.sleep(0.5)
        timer = threading.Timer(0.5, other_client.execute, ["UNLOCKALL"])
        timer.start()
        try:
            with client.acquire("latch", "EX"):
                page.convert("EX", timeout=10)
            outcome = "granted"
        except interlock.CommandError as error:
            outcome = repr(error)
        timer.join()
        return outcome != "granted", f"expected: granted; actual: {outcome}"


harness.run_reproduction(check_conversion)
