# case: LOCK-5
# case: LOCK-5 --drain
"""`unquiesce`, `drain` or `undrain` during a recovery blocks names that the failed node never used.

Node 4 crashes without any lock, and its recovery waits for a handler. Every name is granted. The
operator then runs `unquiesce 2` (the default), `drain 2` (--drain) or `undrain 2` (--undrain).
Expected: every name is still granted, whether the command takes effect, is deferred or refuses.
With --control, the command is omitted.
"""

import sys
import time

from harness import NO_REPLY, run_reproduction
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
    command = next((name for name in ("drain", "undrain") if f"--{name}" in sys.argv), "unquiesce")
    with ReleaseCluster(5, extra_config="[sessions]\nhas_recovery_handler = true\n") as cluster:
        cluster.wait_until_serving()
        if command != "drain":
            result = cluster.run_operator_command(command.removeprefix("un"), 2)
            assert result.returncode == 0, result
        time.sleep(1)
        cluster.stop_node(4)
        time.sleep(2)
        assert "recovery_pending" in cluster.list_status_codes()
        assert not list_blocked_names(cluster, "before"), "the crash alone blocks names"
        if not IS_CONTROL:
            result = cluster.run_operator_command(command, 2)
            print(f"{command} exits with {result.returncode}: {result.stdout}{result.stderr}")
        time.sleep(2)
        blocked_names = list_blocked_names(cluster, "after")
        if not blocked_names:
            return False, f"0 of {NAME_COUNT} unused names are blocked"
        start_time = time.monotonic()
        reply = cluster.connect(0).execute("LOCK", blocked_names[0], "EX")
        return reply == NO_REPLY or not isinstance(reply, int), (
            f"{len(blocked_names)} of {NAME_COUNT} unused names are blocked after `{command}`; a "
            f"plain request gets {reply!r} after {time.monotonic() - start_time:.1f} s")


run_reproduction(reproduce)
