# case: OPS-107
"""`interlock locks` doubles the count of transactions that hold only locks of the fast path.

An attached process has 2,600 transactions, each with a delegated CR lock, and max_transaction_count
is 5,000. Expected: `interlock_transactions` stays 2,600, and `status` exits with 0. Instead it
reports `limit_reached`, although the node refuses nothing. With --control, `locks` is omitted.
"""

import threading
import time

import c_api
from harness import run_reproduction, start_thread, wait_until
from upgrade_fixture import IS_CONTROL, ReleaseCluster

TRANSACTION_COUNT = 2600


def reproduce():
    with ReleaseCluster(3, extra_config="[limits]\nmax_transaction_count = 5000\n") as cluster:
        cluster.wait_until_serving()
        node = c_api.get_output("node_attach", bytes(cluster.get_socket_path(2)))
        transactions = []

        def lock_table():
            transaction = c_api.get_output("node_begin_transaction", node, None)
            c_api.get_output("transaction_acquire", transaction, b"table", 5, c_api.CR, None)
            return transaction

        def run_session():
            transactions.append(lock_table())
            threading.Event().wait()

        for _ in range(100):
            c_api.destroy_handle("transaction", lock_table())
            time.sleep(0.005)
        for _ in range(TRANSACTION_COUNT):
            start_thread(run_session)
        assert wait_until(lambda: len(transactions) == TRANSACTION_COUNT, 20)
        counts = []
        for _ in range(3):
            if not IS_CONTROL:
                cluster.get_report("locks")
            counts.append(int(cluster.get_metrics(2)["interlock_transactions"]))
        codes = cluster.list_status_codes()
        return max(counts) > TRANSACTION_COUNT or "limit_reached" in codes, (
            f"{TRANSACTION_COUNT} transactions are reported as {counts}; `status` has {codes}")


run_reproduction(reproduce)
