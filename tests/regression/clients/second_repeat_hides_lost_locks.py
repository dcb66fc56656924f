# case: SOCK-4
"""A repeat that has itself timed out consumes the record, so the next repeat runs without locks.

redis-py has a read timeout of 0.3 s and three retries. It holds PR on a seat and reads that it is
free, while another client waits for EX. The node pauses for 0.75 s, which evicts nobody. The next
command and its first repeat time out. The close of the first connection gives the seat to the other
client, which sells it. Expected: the second repeat gets LOCKSLOST, and that sale stays.

--control has a read timeout of 0.5 s, so that there is only one repeat.
"""

import sys
import threading
import time

import harness
import redis
from redis.backoff import NoBackoff
from redis.retry import Retry

READ_TIMEOUT_S = 0.5 if "--control" in sys.argv else 0.3
PAUSE_S = 0.75
TRIAL_COUNT = 5


def run_trial(cluster, offset):
    """Return the outcome of the repeated command, and the byte of the seat."""
    name = f"seat/{offset}"
    client = redis.Redis(
        unix_socket_path=str(cluster.directory / "node-0.sock"), single_connection_client=True,
        socket_timeout=READ_TIMEOUT_S, retry_on_timeout=True, retry=Retry(NoBackoff(), 3))
    client.execute_command("SESSION.BEGIN")  # This process has lost locks in earlier trials.
    client.execute_command("LOCK", name, "PR")
    assert client.execute_command("DISK.READ", offset, 1) == b"\0"
    seller = cluster.connect(1)
    seller.send("LOCK", name, "EX")
    time.sleep(0.7)
    cluster.pause_node(0)
    threading.Timer(PAUSE_S, cluster.resume_node, [0]).start()
    try:
        client.execute_command("LOCK", f"{name}/fare", "PR")
        outcome = "continues"
    except redis.RedisError as error:
        outcome = str(error).split()[0]
    assert isinstance(seller.read_reply(), int)
    assert seller.execute("DISK.WRITE", offset, "B", name) == "OK"
    assert seller.execute("UNLOCKALL") == 1
    if outcome == "continues":
        client.execute_command("LOCK.ATLEAST", name, "EX")
        client.execute_command("DISK.WRITE", offset, "A", name)
    client.close()
    return outcome, seller.execute("DISK.READ", offset, 1)


def check_repeats():
    with harness.Cluster(2, extra_config="[timing]\nsuspicion_timeout_ms = 3000\n") as cluster:
        results = [run_trial(cluster, offset) for offset in range(TRIAL_COUNT)]
        return any(outcome == "continues" for outcome, _ in results), (
            f"expected: each repeat fails, and each seat keeps 'B'; actual: {results}")


harness.run_reproduction(check_repeats)
