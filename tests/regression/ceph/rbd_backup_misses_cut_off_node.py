# case: RBD-3 @race @exclusive
"""C5, A1: a node that was cut off from Ceph writes into the snapshot that `backup` is reading.

Node 1 alone cannot reach the OSD that has the image's header, and stays a member. Its watch expires
after 30 s, and `backup -` takes its snapshot, and copies slowly. Only then does node 0 write "paid"
under a lock, and node 1 write "sent" under the same lock. The link returns. Expected: a refusal, or
no "sent" without "paid" in the backup.

--control: node 1 is not cut off.
"""

import contextlib
import subprocess
import sys

from ceph_fixture import (BACKUP_DATA_OFFSET, OBJECT_SIZE, create_rbd_cluster,
                          format_with_separate_header, list_local_ports, start_ceph_cluster,
                          write_under_lock)
from harness import run_reproduction
from support.cluster import BINARY

GROUP_ID = 4242
DISK_SIZE = 64 << 20
FIRST_OFFSET = 11 * OBJECT_SIZE


@contextlib.contextmanager
def cut_off_from_osd(osd_port, process):
    """The process runs with GROUP_ID."""
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input=(
        "table ip cut {\nchain output {\ntype filter hook output priority 0\n"
        f"meta skgid {GROUP_ID} tcp dport {osd_port} drop\n"
        f"tcp sport {osd_port} tcp dport {list_local_ports(process)} drop\n}}\n}}\n"))
    yield
    subprocess.run(["nft", "flush", "ruleset"], check=True)


def back_up_beside_cut_off_node():
    with start_ceph_cluster() as ceph, create_rbd_cluster(ceph, 2, DISK_SIZE) as cluster:
        osd_port, second_offset = format_with_separate_header(ceph, cluster, range(12, 16))
        cluster.start_node(0)
        cluster.start_node(1, ("setpriv", f"--regid={GROUP_ID}", "--clear-groups",
                               "--pdeathsig=KILL"))
        clients = [cluster.connect(node_id) for node_id in cluster.node_ids]
        for client, offset in zip(clients, (FIRST_OFFSET, second_offset)):
            write_under_lock(client, offset, "none")
        with (contextlib.nullcontext() if "--control" in sys.argv
              else cut_off_from_osd(osd_port, cluster.nodes[1])):
            backup = subprocess.Popen([BINARY, "backup", "-", "--config", cluster.config_file],
                                      stdout=subprocess.PIPE)
            if len(backup.stdout.read(BACKUP_DATA_OFFSET)) != BACKUP_DATA_OFFSET:
                assert backup.wait() != 0 and "--control" not in sys.argv
                return False, "the backup was refused"
            lock_id = clients[0].acquire_lock("order", "EX")
            assert clients[0].run_command("DISK.WRITE", FIRST_OFFSET, "paid", "order") == "OK"
            assert clients[0].run_command("UNLOCK", lock_id) == "OK"
            clients[1].acquire_lock("order", "EX")
            clients[1].send_command("DISK.WRITE", second_offset, "sent", "order")
            clients[1].has_input(2)
        clients[1].socket.settimeout(150)
        assert clients[1].read_reply() == "OK"
        data = backup.stdout.read()
        if backup.wait() != 0:
            return False, "the backup has failed"
    values = [data[offset:offset + 4] for offset in (FIRST_OFFSET, second_offset)]
    return values == [b"none", b"sent"], (
        f"expected: the backup has no b'sent' without b'paid'; actual: {values}")


run_reproduction(back_up_beside_cut_off_node)
