# case: DISK-115
# case: DISK-115 --rbd @exclusive
"""D17: with `local` or `rbd`, prepared transactions cannot end while the storage is full.

Transactions are prepared and left as orphans. Then the storage fills up, and PREPARED.END ends them
one at a time. Expected: each end succeeds, since "a release never needs free space".

Default: disk.backend = local on a tmpfs, which another file fills.
--rbd: disk.backend = rbd, with a table of over 3 MiB. The pool is filled by lowering full_ratio.
--control: the storage keeps its free space.
"""

import contextlib
import pathlib
import subprocess
import sys
import tempfile

from ceph_fixture import create_cluster, create_rbd_cluster, fill_pool, start_ceph_cluster
from harness import run_reproduction
from support.prepared_load import Transaction, prepare_transaction, run_checked

IS_RBD = "--rbd" in sys.argv
TRANSACTION_COUNT = 1200
LARGE_LOCK_COUNT = 13_000 if IS_RBD else 0


@contextlib.contextmanager
def create_local_storage():
    with tempfile.TemporaryDirectory() as directory:
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", directory], check=True)

        def fill_storage():
            with contextlib.suppress(OSError):
                pathlib.Path(directory, "zeros").write_bytes(bytes(64 << 20))

        try:
            with create_cluster(2, f'[disk]\nbackend = "local"\n'
                                   f'device_file = "{directory}/disk.dev"\n') as cluster:
                yield cluster, fill_storage
        finally:
            subprocess.run(["umount", directory], check=True)


@contextlib.contextmanager
def create_rbd_storage():
    with start_ceph_cluster() as ceph, create_rbd_cluster(ceph, 2) as cluster:
        yield cluster, lambda: fill_pool(ceph)


def end_transactions_on_full_storage():
    with create_rbd_storage() if IS_RBD else create_local_storage() as (cluster, fill_storage):
        client = cluster.start().connect(0)
        transactions = [Transaction(f"xa/{index}", [f"seat/{index}"])
                        for index in range(TRANSACTION_COUNT)]
        large_transaction = Transaction(
            "large", [f"{index}/".ljust(250, "x") for index in range(LARGE_LOCK_COUNT)])
        for transaction in [large_transaction, *transactions]:
            prepare_transaction(client, transaction)
            run_checked(client, "TXN.END", "ORPHAN")
        if "--control" not in sys.argv:
            fill_storage()
        for end_count, transaction in enumerate(transactions):
            reply = client.run_command("PREPARED.END", transaction.global_id)
            if not isinstance(reply, int):
                replies = [client.run_command("PREPARED.END", transaction.global_id),
                           client.run_command("LOCK", transaction.names[0], "EX", "NOWAIT")]
                return True, (f"expected: {TRANSACTION_COUNT} ends; actual: {end_count}, then "
                              f"{reply}. A second attempt and a try-lock: {replies}")
    return False, f"all {TRANSACTION_COUNT} transactions have ended"


run_reproduction(end_transactions_on_full_storage)
