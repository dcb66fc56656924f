# case: DISK-105 @exclusive
"""`migrate` takes an image although a node on another host may have seen a newer one.

The address of node 1 has no route in the script's network namespace.
Expected: `migrate` refuses, and succeeds with --confirm-image.

--control: the configuration has no node 1.
"""

import re
import signal
import sys

from harness import run_reproduction
from leads_ceph_fixture import create_rbd_cluster
from support.cluster import run_interlock, stop_processes
from support.disk_images import DATA_SIZE, set_small_disk
from support.fault_cluster import DEFAULT_TIMING, create_fault_cluster
from support.voter_cluster import VOTER_IDS
from support.voter_storage import exchange_data


def migrate_image():
    with (create_rbd_cluster(1, DATA_SIZE) as (_, target),
          create_fault_cluster(1, DEFAULT_TIMING) as source):
        exchange_data(set_small_disk(source).start().connect(0), "sold")
        source.close_clients()
        assert source.stop_node(0) == 0
        assert stop_processes([source.disk], signal.SIGTERM) == []
        text = source.config_file.read_text()
        cluster_id = re.search(r"^cluster_id = .*$", text, re.M)[0]
        target.config_file.write_text(
            re.sub(r"^cluster_id = .*$", cluster_id, target.config_file.read_text(), flags=re.M))
        for voter_id in VOTER_IDS:
            target.start_voter(voter_id)
        arguments = ("migrate", "--from", source.config_file, "--config", target.config_file)
        if "--control" in sys.argv:
            return run_interlock(*arguments, timeout=60).returncode != 0, "no node is remote"
        source.config_file.write_text(text + '\n[[node]]\nid = 1\naddress = "192.0.2.1:7400"\n')
        result = run_interlock(*arguments, timeout=60)
        if "node 1 did not answer" not in result.stderr:
            return True, f"expected a refusal; actual: {result}"
        result = run_interlock(*arguments, "--confirm-image", timeout=60)
        assert result.returncode == 0, result
        target.start_node(0)
        value, _ = exchange_data(target.connect(0), "next")
    return value != b"sold", f"expected b'sold'; actual: {value}"


run_reproduction(migrate_image)
