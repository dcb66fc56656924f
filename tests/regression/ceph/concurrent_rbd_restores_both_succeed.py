# case: RBD-175 @manual
"""Two concurrent restores of different backups on Ceph can both exit with 0.

The running nodes give both commands a record of the same revision, so both pass the check of the
voters. Both then rename their image to disk.rbd_image, which librbd does not do atomically.
--control runs the commands one after the other.
"""

import subprocess
import time

from field_fixture import (BINARY, IS_CONTROL, connect_client, create_rbd_voters,
                           erase_voter_states, run_checked_command, run_rbd, start_ceph_cluster,
                           start_nodes, write_data)
from harness import run_reproduction

DURATION_S = 90


def reproduce_bug():
    with start_ceph_cluster() as ceph, create_rbd_voters(ceph, 2) as cluster:
        cluster.start()
        for text in "AB":
            write_data(connect_client(cluster, 0), 0, text)
            run_checked_command(cluster, "backup", cluster.directory / text)
        deadline, round_count = time.monotonic() + DURATION_S, 0
        while time.monotonic() < deadline:
            round_count += 1
            run_rbd(ceph, "rename", "data", f"interlock/old-{round_count}")
            erase_voter_states(cluster)
            processes = {}
            for text in "AB":
                processes[text] = subprocess.Popen(
                    [BINARY, "restore", cluster.directory / text, "--config", cluster.config_file],
                    stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
                if IS_CONTROL:
                    processes[text].wait()
            restored_texts = [text for text, process in processes.items() if process.wait() == 0]
            assert restored_texts, "neither restore has succeeded"
            cluster.kill_nodes(*cluster.node_ids)
            start_nodes(cluster)
            data = connect_client(cluster, 0).execute("DISK.READ", 0, 1)
            if restored_texts != [data]:
                names = [name for name in run_rbd(ceph, "ls").split() if name.startswith("data")]
                return True, (f"round {round_count}: exit status 0 for {restored_texts}, the disk "
                              f"has {data}, and the images are {names}")
        return False, f"only the stored backup's restore succeeded in {round_count} rounds"


run_reproduction(reproduce_bug)
