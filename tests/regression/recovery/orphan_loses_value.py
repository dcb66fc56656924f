# case: REC-32
"""A change of master invalidates a value block although a PR orphan survives.

--control keeps the lock with its connection.
"""

import sys

from harness import Cluster, run_reproduction


def reproduce():
    with Cluster(3) as cluster:
        client = cluster.connect(1)
        lock_id = client.acquire_lock("@2/row", "EX", "PERSISTENT")
        assert client.execute("VALUE.SET", lock_id, "value") == "OK"
        assert client.execute("CONVERT", lock_id, "PR") == "OK"
        if "--control" not in sys.argv:
            assert client.execute("TXN.END", "ORPHAN") == 1
        assert cluster.run_operator_command("drain", 2).returncode == 0
        value = client.execute("VALUE.GET", client.acquire_lock("@2/row", "PR"))
        return value != "value", f"expected: 'value'; actual: {value!r}"


run_reproduction(reproduce)
