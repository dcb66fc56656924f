# case: DISK-12
"""Every node refuses a backup that is restored on a new host whose clock is behind.

The service restarts once after the backup. Its host is then lost, and `restore` and the service run
without disk.state, with a wall clock that is 10 minutes behind, so before that restart. A preloaded
library shifts CLOCK_REALTIME for those processes only. The script also applies the remedy that the
nodes print, `accept-image`.

--control: the clock offset is 0.
"""

import contextlib
import os
import subprocess
import sys

from harness import BINARY, Cluster, run_reproduction, wait_until

CLOCK_SOURCE = r"""
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = syscall(SYS_clock_gettime, clock, time);
  if (result == 0 && clock == CLOCK_REALTIME) time->tv_sec -= OFFSET_S;
  return result;
}
"""


def reads_restored_data(cluster):
    with contextlib.suppress(OSError):
        return cluster.connect(0).execute("DISK.READ", 0, 4) == "sold"


def wait_for_rejoin(cluster):
    wait_until(lambda: cluster.nodes[0].poll() is not None or reads_restored_data(cluster), 15)
    return cluster.nodes[0].poll() is None and reads_restored_data(cluster)


def reproduce_bug():
    with Cluster(3) as cluster:
        library, backup = cluster.directory / "clock.so", cluster.directory / "backup.img"
        offset_s = 0 if "--control" in sys.argv else 600
        subprocess.run(
            ["cc", "-shared", "-fPIC", f"-DOFFSET_S={offset_s}", "-x", "c", "-", "-o", library],
            input=CLOCK_SOURCE.encode(),
            check=True,
        )

        def start_on_new_host(*arguments):
            return cluster.start_process(
                "disk",
                BINARY,
                *arguments,
                "--config",
                cluster.get_config_path("disk"),
                env={**os.environ, "LD_PRELOAD": str(library)},
            )

        client = cluster.connect(0)
        client.acquire_lock("seat/1", "EX")
        assert client.execute("DISK.WRITE", 0, "sold", "seat/1") == "OK"
        assert cluster.run_operator_command("backup", backup).returncode == 0
        cluster.disk.terminate()
        cluster.disk.wait()
        cluster.start_disk()
        cluster.wait_until_healthy()
        assert client.execute("DISK.WRITE", 0, "sold", "seat/1") == "OK"
        cluster.disk.kill()
        cluster.disk.wait()
        for name in ("disk.img", "disk.state", "disk.pid"):
            (cluster.directory / name).unlink()

        assert start_on_new_host("restore", backup).wait() == 0, cluster.read_log("disk")
        service = start_on_new_host("disk")
        expected = "expected: the running nodes rejoin on the restored image"
        if wait_for_rejoin(cluster):
            return False, f"{expected}; actual: they do"
        wait_until(lambda: all(node.poll() is not None for node in cluster.nodes.values()), 5)
        exit_statuses = [node.poll() for node in cluster.nodes.values()]
        print(cluster.read_log("node-0").splitlines()[-1])

        service.terminate()
        service.wait()
        assert (
            start_on_new_host("accept-image", "--highest-token", 0).wait() == 0
        ), cluster.read_log("disk")
        start_on_new_host("disk")
        cluster.start_node(0)
        remedy_outcome = "joins" if wait_for_rejoin(cluster) else "is refused again"
        return (
            True,
            (
                f"{expected}; actual: exit statuses {exit_statuses}, and after accept-image node 0"
                f" {remedy_outcome}"
            ),
        )


run_reproduction(reproduce_bug)
