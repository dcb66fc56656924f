"""Takes CPU time, memory or descriptors away from a running process."""

import contextlib
import os
import resource
import subprocess
from collections.abc import Iterator

BUSY_PROCESS_COUNT = 12


def set_process_cores(process_id: int, cores: set[int]) -> None:
    for thread_id in os.listdir(f"/proc/{process_id}/task"):
        with contextlib.suppress(ProcessLookupError):  # The thread has ended.
            os.sched_setaffinity(int(thread_id), cores)


@contextlib.contextmanager
def starve_process(process_id: int) -> Iterator[None]:
    """Makes all threads of the process share one core with busy loops."""
    all_cores = os.sched_getaffinity(0)
    busy_processes = [subprocess.Popen(["sh", "-c", "while :; do :; done"])
                      for _ in range(BUSY_PROCESS_COUNT)]
    for confined_id in [process_id, *(process.pid for process in busy_processes)]:
        set_process_cores(confined_id, {max(all_cores)})
    yield
    set_process_cores(process_id, all_cores)
    for process in busy_processes:
        process.kill()
        process.wait()


@contextlib.contextmanager
def limit_descriptors(process_id: int) -> Iterator[None]:
    """The process keeps its descriptors, and cannot open another."""
    limits = resource.prlimit(process_id, resource.RLIMIT_NOFILE)
    descriptors = set(map(int, os.listdir(f"/proc/{process_id}/fd")))
    lowest_unused = min(set(range(len(descriptors) + 1)) - descriptors)
    resource.prlimit(process_id, resource.RLIMIT_NOFILE, (lowest_unused, limits[1]))
    yield
    resource.prlimit(process_id, resource.RLIMIT_NOFILE, limits)


@contextlib.contextmanager
def limit_memory(process_id: int, spare_bytes: int) -> Iterator[None]:
    """The process's address space can grow by at most `spare_bytes`."""
    limits = resource.prlimit(process_id, resource.RLIMIT_AS)
    with open(f"/proc/{process_id}/statm") as sizes:
        size = int(sizes.read().split()[0]) * resource.getpagesize()
    resource.prlimit(process_id, resource.RLIMIT_AS, (size + spare_bytes, limits[1]))
    yield
    resource.prlimit(process_id, resource.RLIMIT_AS, limits)
