# case: LOCK-19
"""`drain` of the only serving node during a recovery blocks every name until the recovery ends.

Node 1 of two crashes without any lock and restarts, so it is demoted until its recovery ends. That
recovery waits for a handler, and every name is granted. The operator then runs `drain 0`.
Expected: every name is still granted, whether the command takes effect, is deferred or refuses.
With --control, the command is omitted.
"""

import time

from harness import run_reproduction, wait_until
from upgrade_fixture import IS_CONTROL, ReleaseCluster

NAME_COUNT = 200


def list_blocked_names(cluster, prefix):
    client = cluster.connect(0)
    names = [f"{prefix}/{index}" for index in range(NAME_COUNT)]
    blocked_names = [name for name in names if not isinstance(
        client.execute("LOCK", name, "EX", "FAILRETAINED"), int)]
    client.execute("TXN.END")
    return blocked_names


def reproduce():
    with ReleaseCluster(2, extra_config="[sessions]\nhas_recovery_handler = true\n") as cluster:
        cluster.wait_until_serving()
        cluster.stop_node(1)
        time.sleep(2)
        cluster.start_node(1)
        assert wait_until(lambda: "demoted" in cluster.list_status_codes(), 20)
        time.sleep(1)
        assert "recovery_pending" in cluster.list_status_codes()
        assert not list_blocked_names(cluster, "before"), "the crash alone blocks names"
        if not IS_CONTROL:
            result = cluster.run_operator_command("drain", 0)
            print(f"drain exits with {result.returncode}: {result.stdout}{result.stderr}")
        time.sleep(2)
        blocked_names = list_blocked_names(cluster, "after")
        if not blocked_names:
            return False, f"0 of {NAME_COUNT} unused names are blocked"
        start_time = time.monotonic()
        reply = cluster.connect(0).execute("LOCK", blocked_names[0], "EX")
        return not isinstance(reply, int), (
            f"{len(blocked_names)} of {NAME_COUNT} unused names are blocked after `drain 0`; a "
            f"plain request gets {reply!r} after {time.monotonic() - start_time:.1f} s")


run_reproduction(reproduce)
