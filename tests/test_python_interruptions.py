"""The blocking Python client under signals, finalizers, fork() and a node that does not answer."""

import contextlib
import subprocess
import sys
import textwrap
import threading

import pytest

import interlock
from interlock import Mode
from support.cluster import REPOSITORY
from support.waiting import TIMEOUT, wait_until

# A hang ends the program with a traceback.
PROLOGUE = f"""
import faulthandler, gc, os, random, signal, sys, time
sys.path.insert(0, {str(REPOSITORY / "python")!r})
import interlock
faulthandler.register(signal.SIGTERM, chain=True)
client, other, name = interlock.Client(sys.argv[1]), interlock.Client(sys.argv[1]), sys.argv[2]

def is_free(name):
    try:
        with other.acquire(name, "EX", no_wait=True):
            return True
    except interlock.ConflictError:
        return False

def wait_until_free(name):
    other.acquire(name, "EX", timeout=10).release()

def start_random_timer(run_iteration):
    start_time = time.monotonic()
    run_iteration()
    signal.setitimer(signal.ITIMER_REAL, random.uniform(1e-6, time.monotonic() - start_time))
"""


def start_program(cluster, name, source):
    command = ["timeout", "--foreground", str(TIMEOUT / 2), sys.executable, "-c",
               PROLOGUE + textwrap.dedent(source), cluster.get_socket_file(0), f"@0/{name}"]
    return subprocess.Popen(command, stdin=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


def run_program(cluster, name, source):
    with start_program(cluster, name, source) as program:
        assert (program.communicate()[1], program.returncode) == ("", 0)


@contextlib.contextmanager
def pause_node(cluster):
    """Pauses node 0, for less than its suspicion timeout."""
    timer = threading.Timer(10, cluster.resume_node, [0])
    cluster.pause_node(0)
    timer.start()
    try:
        yield
        assert timer.is_alive(), "a call waited for the paused node"
    finally:
        timer.cancel()
        cluster.resume_node(0)


@pytest.mark.parametrize("statement", [
    'with client.acquire(name, "EX"): pass',
    'with client.acquire(name, "PR") as lock: lock.convert("EX")',
    'with client.begin_transaction() as transaction: transaction.hold_at_least(name, "EX")'],
    ids=["acquire", "convert", "transaction"])
def test_asynchronous_exception_leaks_no_lock_and_loses_no_other(cluster, name, statement):
    run_program(cluster, name, f"""
        def run_iteration():
            {statement}

        kept = client.acquire(name + "/kept", "EX")
        signal.signal(signal.SIGALRM, signal.default_int_handler)
        for _ in range(500):
            try:
                start_random_timer(run_iteration)
                while True:
                    run_iteration()
            except KeyboardInterrupt:
                wait_until_free(name)
        assert kept.mode == "EX" and not is_free(kept.name)
        """)


@pytest.mark.parametrize("statement", [
    "with [lock, *interrupts][0]: pass", "with lock: [*interrupts]",
    "[*interrupts]; lock.release()"], ids=["enter", "exit", "release"])
def test_exception_at_the_entry_of_a_method_leaks_no_lock(cluster, name, statement):
    run_program(cluster, name, f"""
        import _thread
        # Unpacking it leaves a signal pending, which the next function entry would handle.
        interrupts = map(_thread.interrupt_main, [signal.SIGALRM])
        signal.signal(signal.SIGALRM, signal.default_int_handler)
        lock = client.acquire(name, "EX")
        try:
            {statement}
            sys.exit("the interrupt was lost")
        except KeyboardInterrupt:
            wait_until_free(name)
        """)


def test_signal_handler_can_use_the_client_at_any_moment(cluster, name):
    run_program(cluster, name, """
        def release_lock(*_):
            lock = locks.pop()
            assert lock.mode == "EX" and lock.get_value() is None
            lock.release()
            assert is_free(name)

        signal.signal(signal.SIGALRM, release_lock)
        for _ in range(300):
            locks = [client.acquire(name, "EX")]
            start_random_timer(client.get_disk_size)
            while locks:
                client.get_disk_size()
        """)


@pytest.fixture(
    params=["raise KeyboardInterrupt", 'client.acquire(name + "/other", "EX").release()'],
    ids=["exception", "call"])
def hook_source(request):
    """Defines a profile function that interrupts a direct exchange after `countdown` C calls."""
    return f"""
        def interrupt_exchange(frame, event, _argument):
            global countdown
            if event == "c_return" and frame.f_code.co_filename.endswith("direct_exchange.py"):
                countdown -= 1
                if countdown == 0:
                    {request.param}
"""


def test_direct_exchange_can_be_interrupted_after_each_of_its_calls(cluster, name, hook_source):
    run_program(cluster, name, hook_source + """
        interruption_count = 0
        for index in range(1, 80):
            countdown = index
            try:
                sys.setprofile(interrupt_exchange)
                lock = client.acquire(name, "EX")
                sys.setprofile(None)
                assert not is_free(name)
                sys.setprofile(interrupt_exchange)
                lock.release()
            except KeyboardInterrupt:
                pass
            sys.setprofile(None)
            interruption_count += countdown <= 0
            wait_until_free(name)
        assert interruption_count >= 20
        """)


def test_direct_begin_can_be_interrupted_after_each_of_its_calls(cluster, name, hook_source):
    run_program(cluster, name, hook_source + """
        interruption_count, transaction_ids = 0, set()
        for index in range(1, 50):
            countdown = index
            try:
                sys.setprofile(interrupt_exchange)
                transaction = client.begin_transaction()
            except KeyboardInterrupt:
                transaction = client.begin_transaction()
            sys.setprofile(None)
            interruption_count += countdown <= 0
            with transaction:
                try:
                    client.begin_transaction()
                    sys.exit("a second transaction has begun")
                except interlock.CommandError:
                    pass
                transaction.acquire(name, "EX")
                [holder] = other.query_resource(name)
                assert holder.transaction_id == transaction.id
                transaction_ids.add(transaction.id)
            assert is_free(name)
        assert interruption_count >= 10 and len(transaction_ids) == 49
        """)


def test_uncontended_calls_do_not_wake_the_thread_of_the_client(cluster, name):
    run_program(cluster, name, """
        import threading
        other.close()
        while threading.active_count() > 2:
            time.sleep(0.001)
        clock = time.pthread_getcpuclockid(threading.enumerate()[1].ident)
        cpu_time = None
        while cpu_time != (cpu_time := time.clock_gettime_ns(clock)):
            client.acquire(name, "EX").release()
        """)


def test_finalizer_can_release_on_any_thread_and_at_exit(cluster, name):
    run_program(cluster, name, """
        class Guard:
            def __init__(self, lock):
                self.lock, self.cycle = lock, self

            def __del__(self):
                self.lock.release()

        gc.freeze()
        for _ in range(1000):
            gc.set_threshold(random.randrange(1, 30), 1, 1)
            Guard(client.acquire(name, "PR"))
        while gc.collect() or not is_free(name):
            pass
        last_guard = Guard(client.acquire(name, "PR"))
        """)


def test_garbage_collection_closes_a_client_that_has_no_referenced_lock(cluster, name):
    run_program(cluster, name, """
        lock = client.acquire(name, "EX")
        del client
        gc.collect()
        assert lock.mode == "EX" and not is_free(name)
        del lock
        gc.collect()
        wait_until_free(name)
        """)


def test_child_cannot_use_or_release_the_locks_of_its_parent(cluster, name):
    run_program(cluster, name, """
        with client, client.begin_transaction() as transaction, client.acquire(name, "EX") as lock:
            row = transaction.acquire(name + "/row", "EX")
            if os.fork() == 0:
                for call in (lock.release, transaction.end, client.get_info, lock.wait_for_grant,
                             client.wait_for_notice, lambda: client.write_disk(0, b"x")):
                    try:
                        call()
                        sys.exit(f"{call} succeeded in the child")
                    except interlock.ConnectionClosedError as error:
                        assert "fork" in str(error)
                assert lock.mode is None and not client.is_lease_valid()
                other = interlock.Client(sys.argv[1])
                sys.exit(is_free(name))
            assert os.wait()[1] == 0
            assert lock.mode == row.mode == "EX" and not is_free(name) and not is_free(row.name)
        """)


def test_child_does_not_keep_the_locks_of_its_dead_parent(cluster, name):
    with start_program(cluster, name, """
            client.acquire(name, "EX")
            if os.fork() == 0:
                sys.stdin.read()
            os._exit(0)
            """) as program:
        assert program.wait() == 0
        cluster.connect(1).acquire_lock(f"@0/{name}", "EX", "TIMEOUT", 10_000)


def test_timeouts_expire_while_the_node_is_paused(cluster, name):
    with interlock.Client(cluster.get_socket_file(0)) as client:
        kept, lowered = client.acquire(f"{name}/kept", "PR"), client.acquire(f"{name}/low", "EX")
        transaction, observer = client.begin_transaction(), cluster.connect(1)
        for request in (lambda: client.acquire(name, "EX", timeout=0.2),
                        lambda: transaction.hold_at_least(name, "EX", timeout=0.2),
                        lambda: kept.convert("EX", timeout=0.2)):
            initial_count = cluster.get_info(0)["request_count"]
            with pause_node(cluster), pytest.raises(interlock.LockTimeoutError):
                request()
            wait_until(lambda: cluster.get_info(0)["request_count"] > initial_count,
                       "the node has started the late request")
            observer.acquire_lock(name, "EX")
            observer.acquire_lock(kept.name, "PR")
            observer.run_command("UNLOCKALL")
        with pause_node(cluster), pytest.raises(interlock.LockTimeoutError), transaction:
            lowered.convert("PR", timeout=0)
            transaction.acquire(name, "EX", timeout=0)
        client.get_info()
        assert kept.mode is lowered.mode is Mode.PR and not observer.can_lock(kept.name)


def test_mode_is_none_once_a_paused_node_is_evicted(create_cluster):
    cluster = create_cluster(2).start()
    with interlock.Client(cluster.get_socket_file(0)) as client:
        lock = client.acquire("row", "EX")
        wait_until(lambda: lock.mode is Mode.EX, "the lease is valid")
        cluster.pause_node(0)
        cluster.connect(1).acquire_lock("row", "EX")
        assert lock.mode is None and not client.is_lease_valid()


def test_retry_loop_times_out_while_the_node_is_paused(cluster, name):
    with interlock.Client(cluster.get_socket_file(0)) as client:
        transactions = []
        with pause_node(cluster):
            for _ in range(2):
                with pytest.raises(interlock.LockTimeoutError), client.begin_transaction() as block:
                    transactions.append(block)
                    block.acquire(name, "EX", timeout=0)
        assert len({int(transaction.id, 16) for transaction in transactions}) == 2
        client.begin_transaction().acquire(name, "EX", no_wait=True)


def test_down_conversion_succeeds_behind_a_request_that_is_being_reverted(cluster, name):
    with interlock.Client(cluster.get_socket_file(0)) as client:
        lock = client.acquire(name, "EX")
        with pause_node(cluster):
            pytest.raises(interlock.LockTimeoutError, client.acquire, "other", "EX", timeout=0)
            lock.convert("PR", timeout=0)
        cluster.connect(1).acquire_lock(name, "PR")
        assert lock.mode is Mode.PR
