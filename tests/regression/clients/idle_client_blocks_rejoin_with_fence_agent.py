# case: SOCK-8
"""With a fence agent, a socket client that was idle at an eviction keeps its node from rejoining.

The node rejoins only once its client processes have ended, and "a database must exit when it gets
`fenced`". This client does so, and retries after `retryable`, as the manual says. It is between two
transactions when its node is evicted. Expected: it gets `fenced` or a grant, and the node rejoins.
With --control, it holds a lock at the eviction. With --pause, a pause causes the eviction.
"""

import subprocess
import sys
import time

from harness import run_reproduction, wait_until
from operator_fixture import IS_CONTROL, FenceAgentCluster, is_healthy

CLIENT_SOURCE = """
import sys, time, redis
client = redis.Redis(unix_socket_path=sys.argv[1], single_connection_client=True)
client.execute_command("LOCK", "seat", "EX")
if sys.argv[2] == "False":
    client.execute_command("UNLOCKALL")
print("ready", flush=True)
input()
while True:
    try:
        client.execute_command("LOCK", "fare", "EX")
        client.execute_command("UNLOCKALL")
    except redis.ResponseError as error:
        print(error, file=sys.stderr, flush=True)
        if not str(error).startswith("TRYAGAIN"):
            sys.exit(1)
    time.sleep(0.1)
"""


def reproduce():
    with FenceAgentCluster(3) as cluster:
        process = cluster.start_process(
            "client", sys.executable, "-c", CLIENT_SOURCE, "node-2.sock", IS_CONTROL,
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        assert process.stdout.readline(), cluster.read_log("client")
        if "--pause" in sys.argv:
            cluster.pause_node(2)
        else:
            assert cluster.run_operator_command("evict", 2).returncode == 0
        assert wait_until(lambda: cluster.is_fenced(2), 15)
        cluster.resume_node(2)
        time.sleep(1)
        print(file=process.stdin, flush=True)
        has_rejoined = wait_until(lambda: time.sleep(0.2) or is_healthy(cluster), 25)
        print(cluster.run_operator_command("status").stdout)
        last_error = cluster.read_log("client").strip().rpartition("\n")[2]
        return not has_rejoined, (
            f"has_rejoined={has_rejoined}; the client's exit status is {process.poll()}, and its "
            f"last error {last_error}")


run_reproduction(reproduce)
