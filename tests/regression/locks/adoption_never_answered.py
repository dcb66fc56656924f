# case: LOCK-11
"""An adoption on a name with a queued request recalls one chain of direct grants after another.

No node fails. Node 0 masters the name, node 1 holds it in EX, and node 2 waits for EX. A handler on
node 3 calls adopt_lock for the name.

Expected: the adoption fails within 3 s, since a member holds the name in an incompatible mode.
--control has no waiter.
"""

import sys
import time

from harness import Cluster, run_reproduction
from recovery_fixture import HANDLER_CONFIG, RecoveryHandler


def reproduce():
    with Cluster(4, extra_config=HANDLER_CONFIG) as cluster:
        handler = RecoveryHandler(cluster, 3)
        holder, waiter = map(cluster.connect, (1, 2))
        name = next(name for name in map("row/{}".format, range(1000))
                    if holder.execute("LOCATE", name)[0] == 0)
        holder.acquire_lock(name, "EX")
        if "--control" not in sys.argv:
            waiter_lock = waiter.acquire_lock(name, "EX", "ASYNC")
            assert waiter.read_push()[:2] == ["queued", waiter_lock]
        time.sleep(0.3)
        assert holder.execute("LOCATE", name) == [0, 0]

        start_time = time.monotonic()
        outcome = handler.run_commands(f"adopt_lock {name} EX")
        elapsed_s = time.monotonic() - start_time

        # Each new chain takes a token of node 0, so this shows whether the recalls continue.
        first_token = int(holder.execute("LOCK.TOKEN", holder.acquire_lock("@0/before", "EX")))
        time.sleep(1)
        last_token = int(holder.execute("LOCK.TOKEN", holder.acquire_lock("@0/after", "EX")))
    return elapsed_s > 3, (f"{outcome=} {elapsed_s=:.3f} "
                           f"later_token_increase={last_token - first_token}")


run_reproduction(reproduce)
