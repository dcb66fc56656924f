# case: DISK-23 @loop
# case: DISK-40 --late @loop
# case: DISK-40 --pause @loop
"""F6, F7: one TCP reset of a node's disk connections during a storage stall evicts that node.

The image's file system is frozen for 6 s, which affects all nodes alike. Node 1 has one write in
flight, and its connections to the service are reset once. Its path works throughout.
--late: the reset follows after 2.5 s instead of 0.5 s.
--pause: the service is instead paused for 3 s, and the stall lasts for 14 s.
--control: no reset or pause. Needs root, a loop device and `ss --kill`.
"""

import signal
import subprocess
import sys
import time

from harness import Cluster, run_reproduction
from operator_fixture import IS_CONTROL, enter_mount_namespace, mount_image_volume, run_command


def reset_disk_connections(cluster, node_id):
    destination = ["dport", "=", f":{cluster.disk_port}"]
    lines = subprocess.check_output(["ss", "-Htnp", *destination], text=True).splitlines()
    sources = [line.split()[3] for line in lines if f"pid={cluster.nodes[node_id].pid}," in line]
    assert sources
    for source in sources:
        subprocess.check_output(["ss", "-HtK", "src", source, *destination])


def interrupt_connections(cluster):
    if "--pause" in sys.argv:
        cluster.disk.send_signal(signal.SIGCONT if IS_CONTROL else signal.SIGSTOP)
        time.sleep(3)
        cluster.disk.send_signal(signal.SIGCONT)
        time.sleep(11)
        return
    delay_s = 2.5 if "--late" in sys.argv else 0.5
    time.sleep(delay_s)
    if not IS_CONTROL:
        reset_disk_connections(cluster, 1)
    time.sleep(6 - delay_s)


def reset_during_stall():
    cluster = Cluster(3)
    with mount_image_volume(cluster) as volume:
        holder = cluster.connect(1)
        holder.acquire_lock("seat", "EX")
        assert holder.execute("DISK.WRITE", 0, "free", "seat") == "OK"
        try:
            run_command("fsfreeze", "--freeze", volume)
            holder.send("DISK.WRITE", 0, "sold", "seat")
            interrupt_connections(cluster)
        finally:
            run_command("fsfreeze", "--unfreeze", volume)
        holder.read_reply()
        time.sleep(1.5)
        events = cluster.run_operator_command("events").stdout
        print(events)
        return "evicted" in events, (
            f"expected: 0 evictions; actual: {events.count('evicted')}, and the holder's next "
            f"write gets {holder.execute('DISK.WRITE', 0, 'sold', 'seat').split()[0]}")


enter_mount_namespace()
run_reproduction(reset_during_stall)
