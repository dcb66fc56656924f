# case: RBD-2 --count 200 @race @manual
"""Each of many backups on Ceph, under write load and packet loss, restores to one instant or fails.

In each of several chains, the three nodes take turns to write the next number into an object of
their own. A further session writes a number, prepares a transaction with it, and ends the previous
one. During each backup, one node loses 5 to 30% of the packets from one OSD. Each backup is
restored onto an image file, and read through a node.

--count N: the number of backups.
--control: the writers stop before the first backup.
"""

import collections
import concurrent.futures
import contextlib
import itertools
import random
import re
import subprocess
import sys
import threading

from ceph_fixture import (OBJECT_SIZE, create_rbd_cluster, list_local_ports, set_config_value,
                          start_ceph_cluster, write_under_lock)
from harness import run_reproduction
from support.cluster import Cluster, run_interlock
from support.disk_images import DATA_SIZE, set_small_disk
from support.prepared_load import list_global_ids, run_checked
from support.voter_storage import prepare_orphan

BACKUP_COUNT = int(sys.argv[sys.argv.index("--count") + 1])
NODE_COUNT = 3
CHAIN_COUNT = 6
COUNTER_OFFSET = NODE_COUNT * OBJECT_SIZE
TIMING = "[timing]\nlease_period_ms = 1000\nsuspicion_timeout_ms = 30000\n"


def get_offset(chain_index, node_id):
    return node_id * OBJECT_SIZE + chain_index * 4096


def make_chain_step(cluster, chain_index):
    clients = [cluster.connect(node_id) for node_id in cluster.node_ids]

    def run_step(number):
        node_id = number % NODE_COUNT
        write_under_lock(clients[node_id], get_offset(chain_index, node_id), b"%08d" % number)

    return run_step


def make_prepare_step(cluster):
    client = cluster.connect(1)

    def run_step(number):
        write_under_lock(client, COUNTER_OFFSET, b"%08d" % number)
        prepare_orphan(client, str(number))
        if number != 0:
            run_checked(client, "PREPARED.END", number - 1)

    return run_step


def repeat_step(run_step, stop_event):
    for number in itertools.takewhile(lambda _: not stop_event.is_set(),
                                      itertools.count(NODE_COUNT)):
        run_step(number)


def drop_packets(ceph, cluster, generator):
    osd = generator.choice(ceph.run_command("osd dump")["osds"])
    port = osd["public_addrs"]["addrvec"][0]["addr"].split(":")[1]
    node_ports = list_local_ports(cluster.nodes[generator.randrange(NODE_COUNT)])
    subprocess.run(["nft", "-f", "-"], text=True, check=True, input=(
        "flush ruleset\ntable ip loss {\nchain input {\ntype filter hook input priority 0\n"
        f"tcp sport {port} tcp dport {node_ports} "
        f"numgen random mod 100 < {generator.randint(5, 30)} drop\n}}\n}}\n"))


def is_one_instant(cluster_id, backup_file):
    with contextlib.closing(set_small_disk(Cluster(1, TIMING))) as cluster:
        set_config_value(cluster.config_file, "cluster_id", cluster_id)
        result = run_interlock("restore", backup_file, "--highest-token", 0,
                               "--config", cluster.config_file)
        assert result.returncode == 0, result
        backup_file.unlink()
        client = cluster.start().connect(0)
        chains = [sorted(int(client.run_command("DISK.READ", get_offset(index, node_id), 8))
                         for node_id in range(NODE_COUNT)) for index in range(CHAIN_COUNT)]
        counter = int(client.run_command("DISK.READ", COUNTER_OFFSET, 8))
        prepared = set(map(int, list_global_ids(client)))
    print(chains, counter, prepared, flush=True)
    return (all(chain[-1] - chain[0] == NODE_COUNT - 1 for chain in chains)
            and bool(prepared) and prepared <= {counter - 1, counter})


def back_up_repeatedly():
    generator, stop_event, checks = random.Random(1), threading.Event(), []
    with (start_ceph_cluster() as ceph,
          create_rbd_cluster(ceph, NODE_COUNT, DATA_SIZE, TIMING) as cluster,
          concurrent.futures.ThreadPoolExecutor(CHAIN_COUNT + 3) as executor):
        cluster_id = re.search(r"^cluster_id = (.*)$", cluster.config_file.read_text(), re.M)[1]
        cluster.start()
        steps = [make_prepare_step(cluster),
                 *(make_chain_step(cluster, index) for index in range(CHAIN_COUNT))]
        for run_step, number in itertools.product(steps, range(NODE_COUNT)):
            run_step(number)
        if "--control" in sys.argv:
            stop_event.set()
        writers = [executor.submit(repeat_step, run_step, stop_event) for run_step in steps]
        try:
            for index in range(BACKUP_COUNT):
                drop_packets(ceph, cluster, generator)
                backup_file = cluster.directory / f"backup-{index}"
                if run_interlock("backup", backup_file, "--config", cluster.config_file,
                                 timeout=300).returncode == 0:
                    checks.append(executor.submit(is_one_instant, cluster_id, backup_file))
        finally:
            stop_event.set()
            subprocess.run(["nft", "flush", "ruleset"], check=True)
        for writer in writers:
            writer.result()
        outcomes = collections.Counter(check.result() for check in checks)
    assert checks, "every backup has failed"
    return outcomes[False] != 0, (
        f"of {BACKUP_COUNT} backups, {outcomes[True]} have one instant, {outcomes[False]} have "
        f"not, and {BACKUP_COUNT - len(checks)} have failed")


run_reproduction(back_up_repeatedly)
