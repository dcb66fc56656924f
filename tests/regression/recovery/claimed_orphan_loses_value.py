# case: REC-39 @race
"""After its adopter has failed, a PR orphan restores no value block at a new master.

Node 0 is killed between its claim and its grant. --control kills it without an adoption.
"""

import sys
import time

from harness import run_reproduction, wait_until
from link_fixture import SlowLinkCluster
from packet_filter import enter_private_namespace

NAME = "@2/row"
ROUND_TRIP_S = 0.3


def reproduce():
    with SlowLinkCluster(3) as cluster:
        adopter, keeper = cluster.connect(0), cluster.connect(1)
        lock_id = keeper.acquire_lock(NAME, "EX", "PERSISTENT")
        assert keeper.execute("VALUE.SET", lock_id, "value") == "OK"
        assert keeper.execute("CONVERT", lock_id, "PR") == "OK"
        assert keeper.execute("TXN.END", "ORPHAN") == 1
        cluster.proxies[2, 0].round_trip_s = ROUND_TRIP_S
        if "--control" not in sys.argv:
            adopter.send("LOCK", NAME, "PR", "ADOPT")
        time.sleep(1.5 * ROUND_TRIP_S)
        cluster.stop_node(0)

        def is_recovered():
            info = keeper.get_info()
            return (info["members"], info["unrecovered"]) == ("2", "0")

        assert wait_until(is_recovered, 10), keeper.get_info()
        assert cluster.run_operator_command("drain", 2).returncode == 0
        value = keeper.execute("VALUE.GET", keeper.acquire_lock(NAME, "PR"))
        return value != "value", f"expected: 'value'; actual: {value!r}"


enter_private_namespace()
run_reproduction(reproduce)
