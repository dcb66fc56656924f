"""Faults of voters under load, checked from what the clients have sent and received."""

import contextlib
import subprocess
import time

import pytest

from support.fault_cluster import DEFAULT_TIMING, DISK, LEASE_PERIOD, SUSPICION_TIMEOUT
from support.namespaces import list_two_way_links
from support.prepared_load import PreparedLoad, verify_transactions
from support.resp import get_error_code
from support.survival import check_survival
from support.voter_cluster import VOTER_IDS, get_voter_name, start_voter_cluster
from support.waiting import wait_until

NODE_COUNT = 3
# Seconds. A lease lapses and a silent member is evicted within it.
FAULT_DURATION = SUSPICION_TIMEOUT + 0.2


@contextlib.contextmanager
def kill_voter(cluster, voter_id):
    cluster.kill_voters(voter_id)
    yield
    cluster.start_voter(voter_id)


@contextlib.contextmanager
def pause_voter(cluster, voter_id):
    cluster.pause_voter(voter_id)
    yield
    cluster.resume_voter(voter_id)


@contextlib.contextmanager
def cut_off_voter(cluster, voter_id):
    name = get_voter_name(voter_id)
    cluster.network.block(list_two_way_links([name], cluster.network.hosts.keys() - {name}))
    yield
    cluster.network.heal()


@contextlib.contextmanager
def wipe_voter(cluster, voter_id):
    with kill_voter(cluster, voter_id):
        yield
        cluster.get_state_file(voter_id).unlink()


@contextlib.contextmanager
def damage_voter(cluster, voter_id):
    with kill_voter(cluster, voter_id):
        yield
        state_file = cluster.get_state_file(voter_id)
        state_file.write_bytes(bytes(byte ^ 1 for byte in state_file.read_bytes()))


@contextlib.contextmanager
def roll_back_voter(cluster, voter_id):
    """The copy is from before the nodes' joins."""
    with kill_voter(cluster, voter_id):
        yield
        cluster.get_state_file(voter_id).write_bytes(cluster.initial_states[voter_id])


def count_lapses(cluster):
    return sum(cluster.read_log(f"node-{node_id}").count("the lease has lapsed")
               for node_id in cluster.node_ids)


@pytest.mark.parametrize(
    "inject_fault", [kill_voter, pause_voter, cut_off_voter, wipe_voter, damage_voter,
                     roll_back_voter])
def test_fault_of_each_voter_in_turn_loses_nothing_and_evicts_nobody(inject_fault):
    with start_voter_cluster(NODE_COUNT, has_network=inject_fault is cut_off_voter) as cluster:
        cluster.write_settings(f'[[node]]\nid = 9\naddress = "{cluster.reserve_address()}"\n')
        with check_survival(cluster) as check:
            for voter_id in VOTER_IDS:
                with inject_fault(cluster, voter_id):
                    time.sleep(FAULT_DURATION if voter_id == 0 else 0.7)
                    check.load.wait_for_commits(cluster.node_ids)
                    cluster.run_operator("evict", 9, "--keep-out")  # These change the record.
                    cluster.run_operator("admit", 9)
                cluster.wait_for_redundancy()
        assert count_lapses(cluster) == 0


def test_nodes_reconnect_to_a_voter_before_the_next_one_is_missed():
    """The path returns just after each node has sent a SYN, which the kernel repeats after 1 s."""
    with start_voter_cluster(NODE_COUNT, has_network=True) as cluster:
        with cut_off_voter(cluster, 0):
            time.sleep(SUSPICION_TIMEOUT / 2 + 0.2)
        with cut_off_voter(cluster, 1):
            time.sleep(2 * LEASE_PERIOD)
        assert count_lapses(cluster) == 0


@pytest.mark.parametrize("inject_fault", [wipe_voter, roll_back_voter])
def test_eviction_that_a_voter_has_lost_stays_in_force(inject_fault):
    """Only voters 0 and 1 store the eviction. Then voter 0 loses it, and voter 1 stops."""
    with start_voter_cluster(NODE_COUNT, has_network=True) as cluster:
        with check_survival(cluster, [2]) as check:
            with cut_off_voter(cluster, 2):
                cluster.pause_node(2)
                check.wait_for_takeover()
                epoch = cluster.get_status()["epoch"]
                with inject_fault(cluster, 0):
                    pass
                state = "empty" if inject_fault is wipe_voter else "catching_up"
                cluster.wait_for_voter_states(state, "voting", "unreachable")
                assert not cluster.get_status()["disk"]["is_available"]
            cluster.wait_for_redundancy()
            cluster.kill_voters(1)
            status = cluster.get_status()
            assert status["disk"]["is_available"] and status["members"] == [0, 1]
            assert status["epoch"] >= epoch
            cluster.resume_node(2)
            check.wait_for_fence_notices()


@pytest.mark.parametrize("inject_fault", [kill_voter, pause_voter, cut_off_voter])
def test_two_voters_down_grant_nothing_and_the_cluster_resumes(inject_fault):
    with start_voter_cluster(NODE_COUNT, DEFAULT_TIMING, inject_fault is cut_off_voter) as cluster:
        with check_survival(cluster) as check:
            with inject_fault(cluster, 0), inject_fault(cluster, 2):
                for node_id in cluster.node_ids:
                    wait_until(lambda: not cluster.get_info(node_id)["lease_valid"],
                               "the lease has lapsed")
                    client = cluster.connect(node_id)
                    reply = client.run_command("LOCK", "free", "EX", "TIMEOUT", 300)
                    assert get_error_code(reply) in ("TIMEOUT", "TRYAGAIN"), reply
                assert "no_quorum" in [entry["code"] for entry in cluster.get_status()["problems"]]
            check.load.wait_for_commits(cluster.node_ids)
            time.sleep(1.5)  # An eviction would come within the default suspicion timeout.


def test_slow_disks_of_all_voters_delay_an_eviction_and_no_heartbeat():
    """Each store takes longer than the lease."""
    with start_voter_cluster(NODE_COUNT) as cluster, check_survival(cluster, [2]) as check:
        with contextlib.ExitStack() as stack:
            for voter in cluster.voters.values():
                tracer = stack.enter_context(subprocess.Popen(
                    ["strace", "--follow-forks", "--output=/dev/null", "--trace=fsync",
                     f"--inject=fsync:delay_enter={LEASE_PERIOD * 600:.0f}ms",
                     f"--attach={voter.pid}"], stderr=subprocess.PIPE))
                stack.callback(tracer.terminate)
                assert b"attached" in tracer.stderr.readline()
            cluster.kill_nodes(2)
            check.wait_for_takeover()
        assert count_lapses(cluster) == 0


def test_node_that_reaches_one_voter_is_evicted():
    with start_voter_cluster(NODE_COUNT, has_network=True) as cluster:
        with check_survival(cluster, [2]) as check:
            cluster.network.block(list_two_way_links([2], [0, 1, DISK, "voter-0", "voter-1"]))
            check.wait_for_takeover()
            assert not cluster.get_info(2).get("lease_valid")
            cluster.network.heal()
            check.wait_for_fence_notices()


def test_prepared_transactions_survive_kills_of_a_host_and_of_everything():
    with start_voter_cluster(NODE_COUNT) as cluster:
        load = PreparedLoad(cluster, seed=1)
        for indexes in ([0], [1], [2], [0, 1, 2]):
            with load.run_sessions():
                load.wait_for_ends(10)
                cluster.kill_voters(*indexes)
                cluster.kill_nodes(*indexes)
                if len(indexes) == 1:
                    load.wait_for_ends(10)
                for index in indexes:
                    cluster.start_voter(index)
                    cluster.spawn_node(index)
                cluster.wait_for_members(cluster.node_ids)
                cluster.wait_for_redundancy()
                load.wait_for_ends(10)
            verify_transactions(cluster.connect(0), load.transactions)
            cluster.close_clients()
