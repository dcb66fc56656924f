# case: SOCK-11
"""LOCKSLOST refuses the second half of a running MULTI block, whose UNLOCKALL publishes the first.

No fault is needed, and no lock is lost. A program for 0.5.0 has one connection per thread. One
sends a transfer as a block, which debits an account and then waits for the lock of the other. A
second connection of the process, which has released its lock, closes meanwhile. The manual says:
"In a MULTI block, the refusal aborts the block". Expected: both writes, or neither.

--control: the second connection stays open.
"""

import subprocess
import sys
import time

from harness import Cluster, run_reproduction, wait_until

CLIENT_SOURCE = """
import sys, threading, redis
def connect():
    return redis.Redis(unix_socket_path=sys.argv[1])
def run_transfer():
    pipeline = connect().pipeline()
    for command in (("LOCK", "a", "EX"), ("DISK.WRITE", 0, "D", "a"),
                    ("LOCK", "b", "EX"), ("DISK.WRITE", 1, "C", "b"), ("UNLOCKALL",)):
        pipeline.execute_command(*command)
    print([str(reply).split()[0] for reply in pipeline.execute(raise_on_error=False)])
other = connect()
other.execute_command("LOCK", "unrelated", "PR")
other.execute_command("UNLOCKALL")
threading.Thread(target=run_transfer).start()
if input() == "close":
    other.connection_pool.disconnect()
"""


def reproduce_fault():
    with Cluster(2) as cluster:
        holder = cluster.connect(1)
        holder.acquire_lock("b", "EX")
        program = cluster.start_process(
            "client", sys.executable, "-c", CLIENT_SOURCE, cluster.directory / "node-0.sock",
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        assert wait_until(lambda: len(holder.execute("LOCK.QUERY", "b")) == 2, 10), (
            cluster.read_log("client"))
        print("keep" if "--control" in sys.argv else "close", file=program.stdin, flush=True)
        time.sleep(0.3)
        holder.execute("UNLOCKALL")
        replies = program.communicate(timeout=10)[0].strip()
        holder.acquire_lock("a", "PR")
        content = holder.execute("DISK.READ", 0, 2)
    return content not in ("DC", "\0\0"), (
        f"expected: both writes or neither; actual: disk {content!r}, replies {replies}")


run_reproduction(reproduce_fault)
