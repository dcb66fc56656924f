# case: PREP-19
"""After `upgrade finalize`, a prepared transaction with an `interlock/page/` name is not adoptable.

The name was valid when it was prepared. Expected: the transaction can be adopted, or `finalize`
refuses while such a lock exists. With --control, the name has another prefix.
"""

from harness import run_reproduction
from upgrade_fixture import IS_CONTROL, ReleaseCluster


def reproduce():
    cluster = ReleaseCluster(2)
    cluster.edit_configs("[disk]", "initial_protocol_version = 7\n[disk]")
    with cluster:
        client = cluster.connect(0)
        client.acquire_lock("seat", "EX")
        client.acquire_lock("ticketing/page/7" if IS_CONTROL else "interlock/page/7", "EX")
        assert client.execute("TXN.PREPARE", "sale") == "OK"
        assert client.execute("TXN.END", "ORPHAN") == 2
        result = cluster.run_operator_command("upgrade", "finalize")
        reply = cluster.connect(1).execute("TXN.ADOPT", "sale")
        return not isinstance(reply, list), (
            f"finalize exits with {result.returncode}, and TXN.ADOPT replies {reply!r}")


run_reproduction(reproduce)
