# case: OPS-106
"""No metric counts the refusals of a quiesced node, so InterlockRequestsRefused cannot fire.

The troubleshooting guide says that `interlock_refusals_total` names each cause of `retryable`,
`not_member` included. Expected: it, and the alert's series, count 20 refused transactions.
With --control, the refusals have the cause `limit`.
"""

from harness import run_reproduction, wait_until
from upgrade_fixture import IS_CONTROL, ReleaseCluster

REQUEST_COUNT = 20


def reproduce():
    cause = "limit" if IS_CONTROL else "not_member"
    with ReleaseCluster(3, extra_config="[limits]\nmax_lock_count = 1\n") as cluster:
        cluster.wait_until_serving()
        client = cluster.connect(2)
        if IS_CONTROL:
            client.acquire_lock("first", "EX")
        else:
            assert cluster.run_operator_command("quiesce", 2).returncode == 0
        for index in range(REQUEST_COUNT):
            reply = client.execute("LOCK", f"seat/{index}", "EX")
            assert reply.startswith(f"TRYAGAIN {cause}"), reply

        def get_counts():
            metrics = cluster.get_metrics(2)
            return (metrics.get(f'interlock_refusals_total{{cause="{cause}"}}', 0),
                    metrics['interlock_failed_requests_total{outcome="retryable"}'])

        is_counted = wait_until(lambda: min(get_counts()) >= REQUEST_COUNT, 3)
        return not is_counted, f"{REQUEST_COUNT} refusals, and the series have {get_counts()}"


run_reproduction(reproduce)
