# case: OPS-171
"""`--highest-token` with a leading zero is read as an octal number, so later tokens are too low.

Expected: after `accept-image` or `reset-voters`, the next token exceeds the decimal value.
--control omits the zero.
"""

import signal

from field_fixture import (IS_CONTROL, connect_client, create_disk_service, create_voters,
                           erase_voter_states, run_checked_command, start_nodes, stop_nodes)
from harness import run_reproduction

TOKEN = 10**17
OPTIONS = ("--highest-token", f"{'' if IS_CONTROL else '0'}{TOKEN}")


def get_first_token(cluster):
    start_nodes(cluster)
    client = connect_client(cluster, 0)
    return int(client.execute("LOCK.TOKEN", client.acquire_lock("seat", "EX")))


def replace_records():
    with create_voters(1) as cluster:
        stop_nodes(cluster.start(), signal.SIGKILL)
        erase_voter_states(cluster)
        run_checked_command(cluster, "reset-voters", *OPTIONS)
        tokens = [get_first_token(cluster)]
    with create_disk_service(1) as cluster:
        stop_nodes(cluster.start())
        cluster.disk.terminate()
        cluster.disk.wait()
        run_checked_command(cluster, "accept-image", *OPTIONS)
        cluster.start_disk()
        tokens.append(get_first_token(cluster))
    return min(tokens) <= TOKEN, f"expected: tokens above {TOKEN}; actual: {tokens}"


run_reproduction(replace_records)
