# case: OPS-118
"""A quiesced node refuses conversions from NL, and `interlock_refusals_total` omits them.

Expected: the series with the cause `not_member` rises with each refusal.

--control sends new requests outside a transaction instead.
"""

from harness import run_reproduction
from upgrade_fixture import IS_CONTROL, ReleaseCluster

REFUSAL_COUNT = 5


def count_refusals():
    with ReleaseCluster(3) as cluster:
        cluster.wait_until_serving()
        client = cluster.connect(1)
        lock_id = client.acquire_lock("page", "NL", "NOTXN")
        assert cluster.run_operator_command("quiesce", 1).returncode == 0
        command = ("LOCK", "seat", "EX", "NOTXN") if IS_CONTROL else ("CONVERT", lock_id, "EX")
        for _ in range(REFUSAL_COUNT):
            reply = client.execute(*command)
            assert reply.startswith("TRYAGAIN not_member"), reply
        count = cluster.get_metrics(1)['interlock_refusals_total{cause="not_member"}']
        return count != REFUSAL_COUNT, f"expected: {REFUSAL_COUNT}; actual: {count} for {reply!r}"


run_reproduction(count_refusals)
