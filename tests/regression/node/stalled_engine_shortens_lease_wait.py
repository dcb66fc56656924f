# case: NODE-1 @race
"""After a stall of its engine thread, a node grants a failed node's EX lock within that node's
lease.

Default settings. Node 1 holds "row" in EX, and node 0 waits for it. Node 0's disk path and its
engine thread stall for 0.4 s. ptrace only delays the thread, at the entry of epoll_wait. At the end
of the stall, the holder reads its lease, and node 1 is killed. Node 0 must not grant "row" before
that lease ends.

--control stalls only the disk path.
"""

import ctypes
import os
import platform
import sys
import time
from pathlib import Path

import harness
from harness import Cluster, run_reproduction
from link_fixture import PausableProxy

PTRACE_DETACH, PTRACE_SYSCALL, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 24, 0x4206, 0x4207
WAIT_ALL_THREADS = 0x40000000
EPOLL_WAIT_NUMBERS = {"x86_64": ("232", "281", "441"), "aarch64": ("22", "441")}[platform.machine()]
TRIAL_COUNT = 5
LIBC = ctypes.CDLL(None, use_errno=True)


def call_ptrace(request, thread_id):
    assert (
        LIBC.ptrace(request, thread_id, None, None) == 0
    ), f"ptrace({request}): {os.strerror(ctypes.get_errno())}"


def stop_engine_thread(process_id):
    """Stop the engine thread at its next epoll_wait, and return its thread ID."""
    tasks = {
        (task / "comm").read_text().strip(): task
        for task in Path(f"/proc/{process_id}/task").iterdir()
    }
    task = tasks.get("interlock-loop")
    assert task, f"no engine thread among {list(tasks)}"
    thread_id = int(task.name)
    call_ptrace(PTRACE_SEIZE, thread_id)
    call_ptrace(PTRACE_INTERRUPT, thread_id)
    os.waitpid(thread_id, WAIT_ALL_THREADS)
    while True:
        call_ptrace(PTRACE_SYSCALL, thread_id)
        os.waitpid(thread_id, WAIT_ALL_THREADS)
        if (task / "syscall").read_text().split()[0] in EPOLL_WAIT_NUMBERS:
            return thread_id


def measure_overlap_ms():
    """Return by how many milliseconds the second grant precedes the end of the holder's lease."""
    with Cluster(2, proxied_ids=(0,)) as cluster:
        holder, waiter = cluster.connect(1), cluster.connect(0)
        holder.acquire_lock("row", "EX")
        waiter.acquire_lock("row", "EX", "ASYNC")
        assert waiter.read_push()[0] == "queued"
        time.sleep(0.3)
        cluster.disk_proxy.is_forwarding.clear()
        time.sleep(0.06)
        thread_id = None if "--control" in sys.argv else stop_engine_thread(cluster.nodes[0].pid)
        try:
            time.sleep(0.4)
            lease_end_time = time.monotonic() + holder.execute("LEASE") / 1000
            cluster.stop_node(1)
            cluster.disk_proxy.is_forwarding.set()
            time.sleep(0.02)
        finally:
            if thread_id:
                call_ptrace(PTRACE_DETACH, thread_id)
        push = waiter.read_push()
        assert push[0] == "granted", push
        return round((lease_end_time - time.monotonic()) * 1000)


def reproduce():
    harness.DelayProxy = PausableProxy
    overlaps_ms = [measure_overlap_ms() for _ in range(TRIAL_COUNT)]
    return (
        max(overlaps_ms) > 0,
        f"expected: lease end minus grant time is at most 0 ms; actual: {overlaps_ms} ms",
    )


run_reproduction(reproduce)
