"""Random pipelines under contention, checked against the order that the protocol promises."""

import concurrent.futures
import random

import pytest

from support.resp import Push, RespClient, get_error_code

MODES = ["NL", "CR", "CW", "PR", "PW", "EX"]
EXPECTED_ERROR_CODES = ("CONFLICT", "TIMEOUT", "DEADLOCK", "ERR")


class ProtocolChecker:
    """Follows one connection's replies and pushes."""

    def __init__(self, abandoned_commands=()):
        """`abandoned_commands` were in flight when other connections to the node closed."""
        self.abandoned_commands = abandoned_commands
        self.held = set()
        self.pending = {}  # Lock ID of each ASYNC request without an outcome: whether it is queued.
        self.outcome_count = 0

    def check_push(self, kind, lock_id, _argument):
        if kind == "blocking":
            assert lock_id in self.held
        elif kind == "queued":
            assert self.pending.get(lock_id) is False
            self.pending[lock_id] = True
        else:
            assert self.pending.pop(lock_id, None) is not None
            self.outcome_count += 1
            self.held.update([lock_id] * (kind == "granted"))

    def check_reply(self, command, reply):
        if get_error_code(reply) == "LOCKSLOST":
            assert command in self.abandoned_commands, (command, reply)
        elif get_error_code(reply):
            assert reply.code in EXPECTED_ERROR_CODES, (command, reply)
        elif command[0] == "UNLOCKALL":
            assert reply == len(self.held) and not self.pending
            self.held.clear()
        elif command[0] in ("UNLOCK", "CANCEL") and reply != 0:
            assert command[1] not in self.pending
            self.held.difference_update([command[1]] * (command[0] == "UNLOCK"))
        elif "ASYNC" in command:
            self.pending[reply if command[0] == "LOCK" else command[1]] = False
        elif command[0].startswith("LOCK"):
            self.held.add(reply if command[0] == "LOCK" else reply[0])


def draw_command(generator, lock_ids):
    name, mode = f"row{generator.randrange(12)}", generator.choice(MODES)
    lock_id = generator.choice(lock_ids or [1])
    limit = generator.choice([["NOWAIT"], ["NOWAIT", "NOTIFY"], ["TIMEOUT", 0], ["TIMEOUT", 2]])
    wait = generator.choice([limit, limit + ["ASYNC"], ["ASYNC"]])
    return generator.choice([
        ("LOCK", name, mode, *wait), ("LOCK", name, mode, "NOTXN", *wait),
        ("LOCK", name, mode, "NOWAIT"), ("LOCK.ATLEAST", name, mode, *limit),
        ("CONVERT", lock_id, mode, *wait), ("CANCEL", lock_id), ("UNLOCK", lock_id),
        ("TXN.ATTACH", lock_id), ("VALUE.SET", lock_id, "v"), ("DISK.READ", 0, 8), ("UNLOCKALL",)])


def run_connection(socket_file, seed, abandoned_commands):
    """Returns the number of ASYNC outcomes. It closes with a pipeline in flight."""
    generator, checker = random.Random(seed), ProtocolChecker(abandoned_commands)
    with RespClient(socket_file) as client:
        client.run_command("HELLO", 3)
        for _ in range(10):
            lock_ids = sorted(checker.held | checker.pending.keys())
            commands = [draw_command(generator, lock_ids) for _ in range(generator.randint(1, 12))]
            client.send_pipeline(commands)
            for command in commands:
                while isinstance(message := client.read_message(), Push):
                    checker.check_push(*message)
                checker.check_reply(command, message)
        commands = [draw_command(generator, lock_ids) for _ in range(10)]
        abandoned_commands.update(commands)
        client.send_pipeline(commands)
    return checker.outcome_count


def test_random_pipelines_keep_the_order_of_replies_and_pushes(cluster):
    abandoned_commands = [set() for _ in range(3)]

    def run_seed(seed):
        return run_connection(cluster.get_socket_file(seed % 3), seed, abandoned_commands[seed % 3])

    with concurrent.futures.ThreadPoolExecutor(12) as executor:
        assert sum(executor.map(run_seed, range(600))) > 1000


@pytest.mark.parametrize("push", [("blocking", 1, "EX"), ("granted", 2, "EX"), ("queued", 1, "EX")])
def test_checker_rejects_a_push_out_of_order(push):
    checker = ProtocolChecker()
    checker.check_reply(("LOCK", "row", "EX", "ASYNC"), 1)
    checker.check_push("queued", 1, "EX")
    with pytest.raises(AssertionError):
        checker.check_push(*push)
