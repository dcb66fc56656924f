# case: DL-1
# case: DL-1 --deadlock
"""A provisional mode is not recalled, with no fault and default settings.

An attached process converts a table lock from PR to CW. The conversion is granted from the queue
while another request is queued, and the process does not poll the grant yet.
Default: a try-lock must get CONFLICT, and a request without a timeout must get `queued` and wait.
--deadlock: the process blocks on a row, whose holder requests the table. One request must get the
deadlock error within 2 s.
With --control no other request is queued at the time of the grant.
"""

import select
import subprocess
import sys
import time
from pathlib import Path

from harness import NO_REPLY, Cluster, compile_program, run_reproduction

IS_CONTROL = "--control" in sys.argv
OBSERVATION_S = 11


def start_converter(cluster):
    program = cluster.directory / "unpolled_conversion"
    compile_program(program, Path(__file__).with_name("unpolled_conversion.cpp"))
    return cluster.start_process(
        "converter",
        program,
        cluster.directory / "node-0.sock",
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
        bufsize=1,
    )


def run_command(converter, command):
    print(command, file=converter.stdin)
    status = converter.stdout.readline().strip()
    assert status == "ok", f"command={command}: expected ok, got {status}"


def check_requests(cluster):
    waiter, try_client = cluster.connect(2), cluster.connect(2)
    start_time = time.monotonic()
    waiter.acquire_lock("table", "EX", "ASYNC")
    try_reply = try_client.execute("LOCK", "table", "EX", "NOWAIT")
    try_delay_s = time.monotonic() - start_time
    events = []
    while (push := waiter.read_push(start_time + OBSERVATION_S - time.monotonic())) != NO_REPLY:
        events.append(push[0] if push[0] != "failed" else f"failed {push[2]}")
    return (
        not str(try_reply).startswith("CONFLICT") or try_delay_s > 2 or events != ["queued"],
        (
            "expected: try-lock CONFLICT at once, waiter ['queued']; actual: try-lock"
            f" {str(try_reply).split(':')[0]} after {try_delay_s:.1f} s, waiter {events}"
        ),
    )


def check_deadlock(cluster, converter):
    row_holder = cluster.connect(2)
    row_holder.acquire_lock("row", "EX")
    print("lock_row", file=converter.stdin)
    push = row_holder.read_push()
    assert push[0] == "blocking", f"expected a blocking push, got {push}"
    start_time = time.monotonic()
    row_holder.send("LOCK", "table", "PR")
    outcome = NO_REPLY
    while outcome == NO_REPLY and time.monotonic() - start_time < OBSERVATION_S:
        outcome = row_holder.read_reply(0.01)
        if outcome == NO_REPLY and select.select([converter.stdout], [], [], 0)[0]:
            outcome = converter.stdout.readline().strip()
    delay_s = time.monotonic() - start_time
    return (
        not str(outcome).upper().startswith("DEADLOCK") or delay_s > 2,
        (
            f"expected: DEADLOCK within 2 s; actual: {str(outcome).split(':')[0]} after"
            f" {delay_s:.1f} s"
        ),
    )


def reproduce_missing_recall():
    with Cluster(3) as cluster:
        converter = start_converter(cluster)
        reader, writer = cluster.connect(1), cluster.connect(1)
        reader_lock_id = reader.acquire_lock("table", "PR")
        run_command(converter, "lock_table")
        run_command(converter, "CW")
        if not IS_CONTROL:
            writer.acquire_lock("table", "CW", "ASYNC")
            push = writer.read_push()
            assert push[0] == "queued", f"expected a queued push, got {push}"
        reader.execute("UNLOCK", reader_lock_id)
        return (
            check_deadlock(cluster, converter)
            if "--deadlock" in sys.argv
            else check_requests(cluster)
        )


run_reproduction(reproduce_missing_recall)
