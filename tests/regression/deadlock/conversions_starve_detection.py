# case: DL-4 @race
"""A cycle is not broken for as long as a held lock on it is converted repeatedly.

The peer links have a round trip of 30 ms. T1 holds `table` in CR, and has an ASYNC request for
`row` queued. T2 holds `row` in EX, and requests `table` in EX. Both requests stay queued, and T1
holds CR throughout.

Trigger: while it waits, T1 reads the table's value block every millisecond, by `CONVERT lock_id
CR`.
--control: T1 sends PING instead.

The script runs in its own network namespace, and needs unshare, ip and nft for the peer proxies.
"""

import os
import socket
import subprocess
import sys
import time
from functools import partial

from harness import NO_REPLY, Cluster, DelayProxy, run_reproduction, start_thread

DEADLOCK_BOUND_S = 2
ROUND_TRIP_S = 0.03
CONVERSION_TIME_S = 10
PROXY_SOURCE_ADDRESS = "127.0.0.2"
TABLE_NAME = "@1/table"


def redirect_peers_to_proxies(cluster):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    # The rules exempt the proxies' own connections by their source address.
    socket.create_connection = partial(
        socket.create_connection, source_address=(PROXY_SOURCE_ADDRESS, 0)
    )
    rules = ""
    for port in cluster.node_ports:
        proxy = DelayProxy(port)
        proxy.round_trip_s = ROUND_TRIP_S
        rules += f"ip saddr != {PROXY_SOURCE_ADDRESS} tcp dport {port} redirect to :{proxy.port}\n"
    ruleset = (
        f"table ip peers {{\nchain output {{\ntype nat hook output priority -100\n{rules}}}\n}}\n"
    )
    subprocess.run(["nft", "-f", "-"], input=ruleset, text=True, check=True)


def reproduce():
    cluster = Cluster(3)
    redirect_peers_to_proxies(cluster)
    with cluster:
        first, second = cluster.connect(1), cluster.connect(2)
        assert first.execute("TXN.COST", 1) == "OK"
        table_lock_id = first.acquire_lock(TABLE_NAME, "CR")
        second.acquire_lock("row", "EX")
        row_lock_id = first.acquire_lock("row", "EX", "ASYNC")
        assert first.read_push(5) == ["queued", row_lock_id, "EX"], "T1's request was not queued"
        command = ("PING",) if "--control" in sys.argv else ("CONVERT", table_lock_id, "CR")
        end_time = time.monotonic() + CONVERSION_TIME_S

        def repeat_command():
            while time.monotonic() < end_time:
                first.execute(*command)
                time.sleep(0.001)

        thread = start_thread(repeat_command)
        time.sleep(0.1)
        start_time = time.monotonic()
        reply = second.execute("LOCK", TABLE_NAME, "EX", timeout_s=CONVERSION_TIME_S + 5)
        elapsed_s = time.monotonic() - start_time
        end_time = 0
        thread.join()
    assert reply == NO_REPLY or reply.get_code() == "DEADLOCK", f"unexpected reply: {reply}"
    return (
        elapsed_s > DEADLOCK_BOUND_S,
        (
            f"expected: DEADLOCK within {DEADLOCK_BOUND_S} s; actual: {reply.split()[0]} after"
            f" {elapsed_s:.2f} s (T1 sends {command[0]} for at most {CONVERSION_TIME_S} s)"
        ),
    )


if "--in-namespace" in sys.argv:
    run_reproduction(reproduce)
for unshare_options in (["--net"], ["--net", "--map-root-user"]):
    if (
        subprocess.run(
            f"unshare {' '.join(unshare_options)} true", shell=True, capture_output=True
        ).returncode
        == 0
    ):
        os.execvp(
            "unshare", ["unshare", *unshare_options, sys.executable, *sys.argv, "--in-namespace"]
        )
print("set-up error: unshare cannot create a network namespace")
sys.exit(2)
