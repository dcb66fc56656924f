# case: CLIENT-101 @race
"""The Python client of 0.4.0 adopts a prepared transaction with a range lock, and then loses it.

It raises ValueError on the reply, but its connection keeps the transaction, so nobody can adopt or
end it, and the client can begin no other. Expected: the adoption works, or is refused and changes
nothing. With --control, the transaction has no range lock. Needs INTERLOCK_PREVIOUS_RELEASE.
"""

import os
import subprocess
import sys
import time

from harness import run_reproduction
from upgrade_fixture import IS_CONTROL, ReleaseCluster, get_previous_binary

CLIENT_SOURCE = """
import sys, time, interlock
client = interlock.Client(sys.argv[1])
try:
    client.adopt_prepared_transaction("sale").end(orphan=True)
    print("ok", flush=True)
except Exception as error:
    print(repr(error), flush=True)
time.sleep(60)
"""


def reproduce():
    with ReleaseCluster(2) as cluster:
        owner = cluster.connect(0)
        owner.acquire_lock("seat", "EX", *(() if IS_CONTROL else ("INTRANGE", 1, 5)))
        assert owner.execute("TXN.PREPARE", "sale") == "OK"
        assert owner.execute("TXN.END", "ORPHAN") == 1
        process = cluster.start_process(
            "client", sys.executable, "-c", CLIENT_SOURCE, cluster.get_socket_path(1),
            env={**os.environ, "PYTHONPATH": get_previous_binary().parents[2] / "python"},
            stdout=subprocess.PIPE, text=True)
        outcome = process.stdout.readline().strip()
        assert outcome, cluster.read_log("client")
        time.sleep(1)
        reply = owner.execute("PREPARED.END", "sale")
        return reply != 1, f"the adoption gives {outcome}, and PREPARED.END then {reply!r}"


run_reproduction(reproduce)
