# case: DISK-113
"""A replaced voter that returns while one other voter is down stops all locking.

Voter 2 is replaced as in "Replace a voter", and all three vote again. Voter 0 crashes, which the
cluster tolerates. Then the old host of voter 2 boots, and starts its voter with its old
configuration and state file. It is stopped again after 1 s.

Expected: voter 1 and the new voter 2 keep granting, since nobody connects to the old process.

--control: the old host does not return.
"""

import time

from field_fixture import IS_CONTROL, connect_client, create_voters, get_report
from harness import run_reproduction, wait_until


def replace_voter(cluster):
    """Returns the configuration file of the old host."""
    cluster.kill_voters(2)
    old_text = cluster.config_file.read_text()
    old_state = cluster.get_state_file(2).rename(cluster.directory / "old.state")
    new_file = cluster.directory / "new.toml"
    new_file.write_text(old_text.replace(cluster.voter_addresses[2], cluster.reserve_address()))
    new_file.rename(cluster.config_file)
    cluster.start_voter(2)
    client_line = f"voter_clients {cluster.node_count + 2}\n"
    assert wait_until(lambda: client_line in cluster.read_voter_metrics(2), 20)
    cluster.wait_for_redundancy()
    old_file = cluster.directory / "old.toml"
    old_file.write_text(old_text.replace(
        "[[voter]]\nid = 2\n",
        f'[[voter]]\nid = 2\nstate_file = "{old_state}"\npid_file = "old.pid"\n').replace(
            "\nmetrics_address", "\n# metrics_address"))
    return old_file


def reproduce_bug():
    with create_voters(2) as cluster:
        cluster.start()
        cluster.config_files["old"] = replace_voter(cluster)
        cluster.kill_voters(0)
        time.sleep(1)
        client = connect_client(cluster, 0)
        client.acquire_lock("before", "EX")
        if not IS_CONTROL:
            old_process = cluster.spawn_process("old", "voter", "--id", 2)
            wait_until((cluster.directory / "old.pid").exists, 5)
            time.sleep(1)
            old_process.terminate()
            old_process.wait()
        time.sleep(2)
        start_time = time.monotonic()
        reply = client.execute("LOCK", "after", "EX")
        elapsed_s = time.monotonic() - start_time
        states = [voter["state"] for voter in get_report(cluster, "status")["voters"]]
        print(cluster.read_log("voter-2")[-400:])
        return (not isinstance(reply, int),
                f"LOCK of a free name after {elapsed_s:.1f} s: {reply}; voters: {states}")


run_reproduction(reproduce_bug)
