"""A thrashing period, as socket clients, the Python client and operators see it."""

import interlock

from support.cluster import TOLERANT_TIMING
from support.operator_commands import connect_session, get_report
from support.waiting import wait_until

CHAIN_LENGTH = 40


def test_period_names_its_cause_and_its_deadlock(create_cluster):
    cluster = create_cluster(2, TOLERANT_TIMING).start()
    head, partner = connect_session(cluster, 0, "head"), connect_session(cluster, 1, "partner")
    head.acquire_lock("head", "EX")
    head.acquire_lock("row/0", "EX")
    partner.acquire_lock("partner", "EX")
    partner.run_command("TXN.COST", 1)
    partner.queue_lock("head", "EX")
    chain = [connect_session(cluster, 0, "chain") for _ in range(CHAIN_LENGTH)]
    for index, session in enumerate(chain):
        session.acquire_lock(f"row/{index + 1}", "EX")
    partner.acquire_lock("fare", "EX")
    chain[1].run_command("CLIENT", "CAUSES")
    for index, session in enumerate(chain):
        session.queue_lock(f"row/{index}", "EX")

    def close_cycle():
        head.run_command("LOCK", "partner", "EX")
        return head.get_info()["thrashing_refusal_count"] == 1

    def wait_for_refusal(session):
        """A master's confirmation that `session` blocks a request can be late on a busy host."""
        def request_fare():
            lock_id = session.run_command("LOCK", "fare", "EX", "ASYNC")
            if (outcome := session.read_outcome())[0] == "failed":
                return [outcome[0], *outcome[2:]]
            session.run_command("CANCEL", lock_id)
            session.read_outcome()
            return None

        return wait_until(request_fare, "a blocking transaction is refused")

    def request_fare_synchronously():
        reply = chain[0].run_command("LOCK", "fare", "EX", "TIMEOUT", 50)
        return reply.code != "TIMEOUT" and reply

    def request_fare_in_python():
        try:
            transaction.acquire("fare", interlock.Mode.EX, timeout=0.05)
        except interlock.LockTimeoutError:
            return None
        except interlock.TryAgainError as error:
            return error

    with interlock.Client(cluster.get_socket_file(0)) as client:
        with client.begin_transaction() as transaction:
            transaction.acquire("python", interlock.Mode.EX)
            chain[-1].queue_lock("python", "EX")
            transaction.request_lock("row/1", interlock.Mode.EX)
            wait_until(close_cycle, "a thrashing period begins")
            assert wait_until(request_fare_in_python, "a refusal").cause == "thrashing"
        with client.begin_transaction(victim_cost=1) as transaction:
            assert len(transaction.id) == 32
            transaction.acquire("unrelated", interlock.Mode.EX)

    reply = wait_until(request_fare_synchronously, "a refusal")
    assert reply.code == "TRYAGAIN" and reply.message.startswith("thrashing: ")
    assert wait_for_refusal(chain[1]) == ["failed", "TRYAGAIN", "thrashing"]
    assert wait_for_refusal(chain[2]) == ["failed", "TRYAGAIN"]
    assert head.get_info()["thrashing_refusal_count"] == 5  # No queued request is among them.
    victim = f'victim transaction={head.transaction} label="head" name="partner"'
    assert any(warning["code"] == "thrashing" and victim in warning["message"]
               for warning in get_report(cluster, "status")["warnings"])
    wait_until(lambda: any("thrashing period began" in line and victim in line
                           for line in cluster.read_log("node-1").splitlines()),
               "node 1 logs the period")
