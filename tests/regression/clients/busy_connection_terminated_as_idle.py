# case: CLIENT-10 @race
"""A node's own pause terminates busy connections as idle, and ends their locks.

Each client holds a transaction lock, and sends its next commands as soon as it has its replies.
Trigger: node 0 is paused for 0.6 s, which does not evict it, with idle_transaction_timeout_ms=500.
--control omits the pauses.
"""

import sys
import threading
import time

from harness import Cluster, encode_command, run_reproduction, start_thread

IS_CONTROL = "--control" in sys.argv
CLIENT_COUNT = 8
PIPELINE_DEPTH = 200
MAX_PAUSE_COUNT = 60
MAX_CLIENT_DELAY_S = 0.25


def run_client(client, name, stop_event, terminations):
    """Record a termination with the longest time in which this client had no command in flight."""
    commands = encode_command("LOCK.TOKEN", client.acquire_lock(name, "EX")) * PIPELINE_DEPTH
    max_delay_s, reply_time = 0, time.monotonic()
    try:
        while not stop_event.is_set():
            client.socket.sendall(commands)
            max_delay_s = max(max_delay_s, time.monotonic() - reply_time)
            for _ in range(PIPELINE_DEPTH):
                client.read_reply()
            reply_time = time.monotonic()
    except OSError:
        pass
    if not stop_event.is_set():
        terminations.append((client.read_push(0), max_delay_s))


def run_scenario():
    stop_event, terminations, pause_count = threading.Event(), [], 0
    with Cluster(1, extra_config="[sessions]\nidle_transaction_timeout_ms = 500\n") as cluster:
        for index in range(CLIENT_COUNT):
            start_thread(run_client, cluster.connect(0), f"seat/{index}", stop_event, terminations)
        for _ in range(MAX_PAUSE_COUNT):
            time.sleep(0.3)
            if terminations:
                break
            if not IS_CONTROL:
                pause_count += 1
                cluster.pause_node(0)
                time.sleep(0.6)
                cluster.resume_node(0)
        stop_event.set()
        assert cluster.connect(0).get_info()["rejoin_count"] == "0", "node 0 was evicted"
    max_delay_s = max((delay_s for _, delay_s in terminations), default=0)
    assert max_delay_s < MAX_CLIENT_DELAY_S, f"a client was idle for {max_delay_s} s"
    return (
        bool(terminations),
        (
            f"expected: no termination; actual: {len(terminations)} after {pause_count} pauses, of"
            f" clients that were idle for at most {max_delay_s * 1000:.0f} ms"
            f" {[push for push, _ in terminations[:1]]}"
        ),
    )


run_reproduction(run_scenario)
