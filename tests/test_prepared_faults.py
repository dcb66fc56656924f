"""Prepared transactions through kills of any processes, power losses, backups and a bad log."""

import contextlib
import itertools
import signal
import time

import pytest

from support.cluster import TOLERANT_TIMING, pause_process, run_interlock
from support.disk_access import create_volume
from support.lock_log import BLOCK_SIZE, find_image_offset, has_unfinished_checkpoint
from support.namespaces import Namespace
from support.operator_commands import wait_for_problems
from support.prepared_load import (PreparedLoad, Progress, Transaction, list_global_ids,
                                   lock_names, prepare_transaction, run_checked,
                                   verify_transactions)
from support.resp import get_error_code
from support.waiting import TIMEOUT, wait_until

DATA_SIZE = 1 << 20
NODE_IDS = (0, 1, 2)
ALL_PROCESSES = ("disk", *NODE_IDS)


def configure_cluster(cluster):
    cluster.write_settings(f'[disk]\naddress = "{cluster.addresses[0]}"\nsize = "1MiB"\n')
    cluster.image_file = cluster.directory / "disk.img"
    return cluster


@pytest.fixture(name="cluster")
def start_cluster(create_cluster):
    return configure_cluster(create_cluster(len(NODE_IDS))).start()


def kill_processes(cluster, victims):
    """Stops them all first, so that none reacts to the end of another."""
    processes = [cluster.disk if victim == "disk" else cluster.nodes[victim] for victim in victims]
    for signal_number in (signal.SIGSTOP, signal.SIGKILL):
        for process in processes:
            process.send_signal(signal_number)
    for process in processes:
        process.wait(TIMEOUT)


def restart_processes(cluster, victims, disk_prefix=()):
    for victim in victims:
        if victim == "disk":
            cluster.start_disk(disk_prefix)
        else:
            cluster.spawn_node(victim)
    cluster.wait_for_members(cluster.nodes)


def create_transaction(global_id, lock_count=3):
    return Transaction(global_id, [f"{global_id}/{index}" for index in range(lock_count)])


def prepare_orphan(client, global_id):
    transaction = create_transaction(global_id)
    prepare_transaction(client, transaction)
    run_checked(client, "TXN.END", "ORPHAN")
    return transaction


def run_command(cluster, *arguments):
    result = run_interlock(*arguments, "--config", cluster.config_file)
    assert result.returncode == 0, result


@pytest.mark.parametrize("victim_count", [1, 2, 3, 4])
def test_kill_of_every_set_of_processes_under_load(cluster, victim_count):
    load = PreparedLoad(cluster, seed=victim_count)
    for victims in itertools.combinations(ALL_PROCESSES, victim_count):
        with load.run_sessions():
            load.wait_for_ends(20)
            kill_processes(cluster, victims)
            restart_processes(cluster, victims)
            load.wait_for_ends(5)
        verify_transactions(cluster.connect(0), load.transactions)
    assert any(transaction.progress == Progress.PREPARED for transaction in load.transactions)


def test_power_loss_under_load(create_cluster):
    cluster = configure_cluster(create_cluster(len(NODE_IDS)))
    load = PreparedLoad(cluster, seed=1)
    with create_volume(cluster, size_mib=96, has_journal=True) as volume:
        restart_processes(cluster, ALL_PROCESSES, volume.namespace.prefix)
        for _ in range(3):
            with load.run_sessions():
                load.wait_for_ends(20)
                kill_processes(cluster, ALL_PROCESSES)
                volume.mount_again(volume.copy_device(cluster.directory / "copy"))
                restart_processes(cluster, ALL_PROCESSES, volume.namespace.prefix)
            verify_transactions(cluster.connect(0), load.transactions)


@pytest.mark.parametrize("command", ["TXN.PREPARE", "TXN.ADOPT", "TXN.END", "PREPARED.END"])
def test_command_awaits_the_disk_and_is_atomic_in_a_kill(cluster, command):
    client = cluster.connect(1)
    transaction = create_transaction("xa")
    if command == "TXN.PREPARE":
        lock_names(client, transaction)
        transaction.progress = Progress.PREPARING
    elif command == "TXN.END":
        prepare_transaction(client, transaction)
    else:
        transaction = prepare_orphan(client, "xa")
    if command.endswith(".END"):
        transaction.progress = Progress.ENDING
    pause_process(cluster.disk)
    client.send_command(command, *([] if command == "TXN.END" else ["xa"]))
    assert not client.has_input(timeout=0.2), client.read_reply()
    kill_processes(cluster, ALL_PROCESSES)
    restart_processes(cluster, ALL_PROCESSES)
    verify_transactions(cluster.connect(2), [transaction])


@pytest.mark.release_only
def test_kill_during_a_checkpoint(cluster):
    load = PreparedLoad(cluster, seed=1, name_size=255, max_lock_count=400)

    def try_pause_in_checkpoint():
        deadline = time.monotonic() + 1
        while not has_unfinished_checkpoint(cluster.image_file, DATA_SIZE):
            if time.monotonic() > deadline:
                return False
            time.sleep(0.001)
        pause_process(cluster.disk)
        if has_unfinished_checkpoint(cluster.image_file, DATA_SIZE):
            return True
        cluster.disk.send_signal(signal.SIGCONT)
        return False

    for _ in range(2):  # The second overwrites an older checkpoint.
        with load.run_sessions():
            wait_until(try_pause_in_checkpoint, "the disk is paused in a checkpoint")
            kill_processes(cluster, ALL_PROCESSES)
            restart_processes(cluster, ALL_PROCESSES)
            wait_until(lambda: not has_unfinished_checkpoint(cluster.image_file, DATA_SIZE),
                       "the next checkpoint is complete")
        verify_transactions(cluster.connect(0), load.transactions)


@pytest.mark.parametrize("progress, message", [(Progress.PREPARED, "but lost"),
                                               (Progress.ENDED, "but exists")])
def test_check_detects_a_lost_and_a_returned_transaction(cluster, progress, message):
    client = cluster.connect(0)
    transaction = prepare_orphan(client, "xa")
    if progress == Progress.PREPARED:
        run_checked(client, "PREPARED.END", "xa")
    transaction.progress = progress
    with pytest.raises(AssertionError, match=message):
        verify_transactions(client, [transaction])


def test_restore_brings_back_the_transactions_of_the_backup(cluster):
    client = cluster.connect(1)
    kept, ended_before, ended_after = (
        prepare_orphan(client, global_id) for global_id in ("kept", "before", "after"))
    held = create_transaction("held")
    prepare_transaction(cluster.connect(2), held)
    run_checked(client, "PREPARED.END", "before")
    ended_before.progress = Progress.ENDED
    run_command(cluster, "backup", cluster.directory / "backup")
    run_checked(client, "PREPARED.END", "after")
    later = prepare_orphan(client, "later")
    later.progress = Progress.ENDED
    kill_processes(cluster, ALL_PROCESSES)
    run_command(cluster, "restore", cluster.directory / "backup")
    restart_processes(cluster, ALL_PROCESSES)
    client = cluster.connect(0)
    assert verify_transactions(client, [kept, ended_before, ended_after, held, later]) == [
        "after", "held", "kept"]
    assert len(run_checked(client, "TXN.ADOPT", "held")[1]) == 4


def test_backup_under_load_is_one_instant(cluster):
    """One session prepares N, writes N to the disk, and ends N - 1."""
    client = cluster.connect(1).allow_unguarded_writes()
    transactions = [prepare_orphan(client, "0")]
    with PreparedLoad(cluster, seed=1).run_sessions() as load:
        backup = cluster.spawn_process("backup", "backup", cluster.directory / "backup")
        while backup.poll() is None:
            number = len(transactions)
            transactions.append(prepare_orphan(client, str(number)))
            run_checked(client, "DISK.WRITE", 0, number.to_bytes(4, "little"))
            run_checked(client, "PREPARED.END", number - 1)
    assert backup.returncode == 0
    kill_processes(cluster, ALL_PROCESSES)
    run_command(cluster, "restore", cluster.directory / "backup")
    restart_processes(cluster, ALL_PROCESSES)
    client = cluster.connect(0)
    number = int.from_bytes(client.run_command("DISK.READ", 0, 4), "little")
    for transaction in transactions + load.transactions:
        transaction.progress = Progress.ENDING
    numbers = {int(global_id) for global_id in verify_transactions(
        client, transactions + load.transactions) if global_id.isdigit()}
    assert numbers in ({number - 1, number}, {number}, {number, number + 1})


@pytest.mark.parametrize("damage", ["flipped_bit", "zeroed_batches", "zeroed_header"])
def test_damaged_log_stops_the_start_until_a_restore(cluster, damage):
    transaction = prepare_orphan(cluster.connect(1), "only/transaction")
    run_command(cluster, "backup", cluster.directory / "backup")
    kill_processes(cluster, ALL_PROCESSES)
    with open(cluster.image_file, "r+b") as image:
        if damage == "flipped_bit":
            image.seek(image.read().rindex(transaction.names[0].encode()))
            image.write(b"n")
        else:
            log_offset = 0 if damage == "zeroed_header" else BLOCK_SIZE
            image.seek(find_image_offset(cluster.image_file, DATA_SIZE, log_offset))
            image.write(bytes(512 << 10))
    cluster.start_disk()
    for node_id in NODE_IDS:
        cluster.spawn_node(node_id)

    def have_all_exited():
        for node_id in NODE_IDS:
            with contextlib.suppress(OSError, EOFError):
                reply = cluster.connect(node_id).run_command(
                    "LOCK", transaction.names[0], "EX", "NOWAIT")
                assert get_error_code(reply), "a lock of the damaged log was granted"
        cluster.close_clients()
        return all(process.poll() is not None for process in cluster.nodes.values())

    wait_until(have_all_exited, "every node has exited")
    for node_id, process in cluster.nodes.items():
        assert process.returncode > 0
        assert "the lock log is damaged" in cluster.read_log(f"node-{node_id}")
    kill_processes(cluster, ["disk"])
    run_command(cluster, "restore", cluster.directory / "backup")
    restart_processes(cluster, ALL_PROCESSES)
    verify_transactions(cluster.connect(0), [transaction])


@pytest.mark.parametrize("transaction_count", [0, 700])
def test_full_file_system_refuses_prepares_and_delays_no_end_or_recovery(create_cluster,
                                                                         transaction_count):
    cluster = configure_cluster(create_cluster(len(NODE_IDS)))
    directory = cluster.directory / "volume"
    directory.mkdir()
    cluster.image_file.symlink_to(directory / "disk.img")
    with contextlib.closing(Namespace("mount")) as namespace:
        namespace.run_command("mount", "-t", "tmpfs", "-o", "size=40m", "tmpfs", directory)
        cluster.start_disk(namespace.prefix)
        for node_id in reversed(NODE_IDS):  # Node 2 keeps the log until the last kill.
            cluster.start_node(node_id)
        cluster.wait_for_members(NODE_IDS)
        client = cluster.connect(1)
        transactions = [prepare_orphan(client, f"xa/{index}") for index in range(transaction_count)]
        namespace.run_command("sh", "-c", 'cat /dev/zero > "$0" || true', directory / "filler")
        for transaction in transactions:
            assert client.run_command("PREPARED.END", transaction.global_id) == 4
        client.acquire_lock("refused", "EX")
        assert "cannot be written" in client.run_command("TXN.PREPARE", "refused").message
        wait_until(lambda: any("the lock log has failed" in cluster.read_log(f"node-{node_id}")
                               for node_id in NODE_IDS), "a node has logged the error")
        if transaction_count == 0:
            wait_for_problems(cluster, ["disk_stalled"])
        for node_id in NODE_IDS:
            kill_processes(cluster, [node_id])
            restart_processes(cluster, [node_id])
        client = cluster.connect(1)
        assert list_global_ids(client) == [] and client.can_lock("refused")

        namespace.run_command("rm", directory / "filler")
        client.acquire_lock("row", "EX")
        wait_until(lambda: client.run_command("TXN.PREPARE", "xa") == "OK", "a prepare succeeds")


@pytest.mark.manual
def test_full_log_refuses_a_prepare_and_accepts_an_end(create_cluster):
    """Writes about 4 GiB, and needs 3 GiB of memory."""
    cluster = configure_cluster(create_cluster(1, TOLERANT_TIMING)).start()
    client = cluster.connect(0)
    for number in itertools.count():
        lock_names(client, Transaction("", [f"{number}/{index}/".ljust(255, "x")
                                            for index in range(50_000)]))
        if (reply := client.run_command("TXN.PREPARE", number)) != "OK":
            break
        run_checked(client, "TXN.END", "ORPHAN")
    assert (reply.code, number) == ("TRYAGAIN", 45) and "the lock log is full" in reply.message
    assert run_checked(cluster.connect(0), "PREPARED.END", 0) == 50_001
    assert client.run_command("TXN.PREPARE", number) == "OK"
    kill_processes(cluster, ("disk", 0))
    restart_processes(cluster, ("disk", 0))
    assert sorted(map(int, list_global_ids(cluster.connect(0)))) == list(range(1, number + 1))
