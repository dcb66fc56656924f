# case: DISK-22 @loop
"""F13, B18: while the image's storage hangs, requests wait without a bound, and `status` is 0.

The image's file system is frozen, as by an LVM snapshot or a SAN path failover. A holder on node 1
has sent its write and UNLOCKALL, so only the disk delays the release. A request on node 0 waits.
--control: the disk service is paused with SIGSTOP instead, and the request gets TRYAGAIN.
Needs root and a loop device.
"""

import signal
import time

from harness import NO_REPLY, Cluster, run_reproduction
from operator_fixture import IS_CONTROL, enter_mount_namespace, mount_image_volume, run_command


def request_during_stall():
    cluster = Cluster(3)
    with mount_image_volume(cluster) as volume:
        holder, waiter = cluster.connect(1), cluster.connect(0)
        holder.acquire_lock("seat", "EX")
        try:
            if IS_CONTROL:
                cluster.disk.send_signal(signal.SIGSTOP)
                time.sleep(0.05)
            else:
                run_command("fsfreeze", "--freeze", volume)
            start_time = time.monotonic()
            holder.send("DISK.WRITE", 0, "sold", "seat")
            holder.send("UNLOCKALL")
            reply = waiter.execute("LOCK", "seat", "EX", timeout_s=15)
            wait_time_s = time.monotonic() - start_time
            status = cluster.run_operator_command("status")
        finally:
            if not IS_CONTROL:
                run_command("fsfreeze", "--unfreeze", volume)
        return reply == NO_REPLY or wait_time_s > 10, (
            f"expected: TRYAGAIN within 10 s; actual: {str(reply).split()[0]} after "
            f"{wait_time_s:.1f} s, and status exits with {status.returncode}")


enter_mount_namespace()
run_reproduction(request_during_stall)
