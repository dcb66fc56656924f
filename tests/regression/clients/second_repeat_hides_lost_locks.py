# case: SOCK-4
"""A repeat that has itself timed out consumes the record, so the next repeat runs without locks.

redis-py has a read timeout of 0.3 s and three retries. It holds PR on a seat and reads that it is
free, while another client waits for EX. The node pauses for 0.75 s, which evicts nobody. The next
command and its first repeat time out. The close of the first connection gives the seat to the other
client, which sells it. Expected: the second repeat gets LOCKSLOST, and that sale stays.

--control has a read timeout of 0.5 s, so that there is only one repeat.
"""

import subprocess
import sys
import threading
import time

import harness

READ_TIMEOUT_S = 0.5 if "--control" in sys.argv else 0.3
PAUSE_S = 0.75
TRIAL_COUNT = 5
# It is newer than the node, so only the loss of its own connection can cause a refusal.
CLIENT_SOURCE = """
import sys, redis, redis.backoff, redis.retry
call = redis.Redis(
    unix_socket_path="node-0.sock", single_connection_client=True, retry_on_timeout=True,
    socket_timeout=float(sys.argv[1]), retry=redis.retry.Retry(redis.backoff.NoBackoff(), 3)
).execute_command
name, offset = sys.argv[2:]
call("LOCK", name, "PR")
print(call("DISK.READ", offset, 1) == bytes(1), flush=True)
input()
try:
    call("LOCK", f"{name}/fare", "PR")
    print("continues", flush=True)
    input()
    call("LOCK.ATLEAST", name, "EX")
    call("DISK.WRITE", offset, "A", name)
except redis.RedisError as error:
    print(error, flush=True)
"""


def run_trial(cluster, offset):
    """Return the outcome of the repeated command, and the byte of the seat."""
    name = f"seat/{offset}"
    program = cluster.start_process(
        "client", sys.executable, "-c", CLIENT_SOURCE, READ_TIMEOUT_S, name, offset,
        stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
    assert program.stdout.readline() == "True\n", cluster.read_log("client")
    seller = cluster.connect(1)
    seller.send("LOCK", name, "EX")
    time.sleep(0.7)
    cluster.pause_node(0)
    threading.Timer(PAUSE_S, cluster.resume_node, [0]).start()
    program.stdin.write("\n")
    outcome = program.stdout.readline().split()[0]
    assert isinstance(seller.read_reply(), int)
    assert seller.execute("DISK.WRITE", offset, "B", name) == "OK"
    assert seller.execute("UNLOCKALL") == 1
    program.communicate("\n", 30)
    return outcome, seller.execute("DISK.READ", offset, 1)


def check_repeats():
    with harness.Cluster(2, extra_config="[timing]\nsuspicion_timeout_ms = 3000\n") as cluster:
        results = [run_trial(cluster, offset) for offset in range(TRIAL_COUNT)]
        return any(outcome == "continues" for outcome, _ in results), (
            f"expected: each repeat fails, and each seat keeps 'B'; actual: {results}")


harness.run_reproduction(check_repeats)
