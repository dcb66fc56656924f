# case: OPS-172
"""With no running member, `evict` waits for a hung LUN without limit, whatever its --timeout is.

Expected: the command exits. It needs /dev/fuse and a loop device. --control: the LUN answers.
"""

import signal
import subprocess
import sys

from ceph_cached_lun import attach_cached_lun
from ceph_fixture import create_san_cluster
from harness import BINARY, run_reproduction, wait_until


def evict_beside_hung_lun():
    with attach_cached_lun() as (device, lun), create_san_cluster(1, device) as cluster:
        cluster.start().stop_node(0, signal.SIGKILL)
        if "--control" not in sys.argv:
            lun.is_answering.clear()
        command = subprocess.Popen(
            [BINARY, "evict", "0", "--timeout", "1000", "--config", cluster.config_file])
        has_exited = wait_until(lambda: command.poll() is not None, 10)
        lun.is_answering.set()
        command.wait(60)
    return not has_exited, f"expected: an exit within 10 s; actual: {has_exited=}"


run_reproduction(evict_beside_hung_lun)
