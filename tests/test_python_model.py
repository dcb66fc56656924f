"""Seeded random concurrent calls on one lock of either Python client, through a stalling relay.

The node's mode must always cover what the application was told, and finally equal `lock.mode`.
"""

import asyncio
import concurrent.futures
import contextlib
import random
import time

import pytest

import interlock
from interlock import Mode, aio
from interlock.core import lock_calls
from interlock.modes import is_at_least

ROUND_COUNT = 25
STEP_COUNT = 30


def intersect_modes(mode, other):
    return [lower for lower in Mode if is_at_least(mode, lower) and is_at_least(other, lower)][-1]


class StallingRelay:
    """While `gates[0]` is clear the node seems hung, and while `gates[1]` is, replies are late."""

    def __init__(self, node_socket_file):
        self.node_socket_file = node_socket_file
        self.gates = [asyncio.Event(), asyncio.Event()]
        self.open_gates()

    def open_gates(self):
        for gate in self.gates:
            gate.set()

    async def serve_client(self, client_reader, client_writer):
        async def forward_bytes(reader, writer, gate):
            with contextlib.closing(writer), contextlib.suppress(ConnectionError):
                while data := await reader.read(1 << 16):
                    await gate.wait()
                    writer.write(data)

        node_reader, node_writer = await asyncio.open_unix_connection(self.node_socket_file)
        await asyncio.gather(forward_bytes(client_reader, node_writer, self.gates[0]),
                             forward_bytes(node_reader, client_writer, self.gates[1]))


class Application:
    """One transaction with one lock. `told_mode` follows from the outcomes of its calls alone."""

    def __init__(self, generator, is_blocking):
        self.generator, self.is_blocking = generator, is_blocking
        self.told_mode = Mode.NL
        self.tasks, self.log = [], []
        self.limits_by_call = {}  # The modes to which concurrent calls may have lowered the lock.
        self.running_limits = []

    async def call_client(self, method, *arguments, **options):
        if self.is_blocking:
            return await asyncio.to_thread(method, *arguments, **options)
        return await method(*arguments, **options)

    async def begin_round(self, client, name):
        self.transaction = await self.call_client(client.begin_transaction)
        self.lock = await self.call_client(self.transaction.acquire, name, Mode.NL)
        self.savepoint = await self.call_client(self.transaction.create_savepoint)

    async def read_mode(self):
        return await self.call_client(
            (lambda: self.lock.mode) if self.is_blocking else self.lock.get_mode)

    def start_random_call(self):
        mode = self.generator.choice(list(Mode))
        options = {"timeout": self.generator.choice([None, 0, 0.002])}
        self.tasks.append(asyncio.create_task(self.run_call(*self.generator.choice([
            (self.lock.convert, [mode], options, mode, mode),
            (self.lock.convert, [mode], options, mode, mode),
            (self.lock.request_conversion, [mode], options, mode, Mode.NL),
            (self.transaction.hold_at_least, [self.lock.name, mode], options, Mode.EX, mode),
            (self.transaction.hold_at_least, [self.lock.name, mode], options, Mode.EX, mode),
            (self.transaction.roll_back_to, [self.savepoint], {}, Mode.NL, Mode.NL),
            (self.lock.cancel, [], {}, Mode.EX, Mode.NL)]))))

    async def run_call(self, method, arguments, options, limit, granted_mode):
        self.told_mode = intersect_modes(self.told_mode, limit)
        for limits in self.limits_by_call.values():
            limits.append(limit)
        call_id = len(self.log)
        self.limits_by_call[call_id] = self.running_limits[:]
        self.running_limits.append(limit)
        self.log.append((call_id, method.__name__, arguments, options))
        try:
            await self.call_client(method, *arguments, **options)
            for concurrent_limit in self.limits_by_call[call_id]:
                granted_mode = intersect_modes(granted_mode, concurrent_limit)
            if is_at_least(granted_mode, self.told_mode):
                self.told_mode = granted_mode
            self.log.append((call_id, "returned"))
        except (interlock.CommandError, interlock.LockTimeoutError,
                interlock.CancelledError) as error:
            self.log.append((call_id, error))
        finally:
            del self.limits_by_call[call_id]
            self.running_limits.remove(limit)


async def run_round(application, relay, rival_lock, read_node_mode):
    generator = application.generator
    for _ in range(STEP_COUNT):
        match generator.randrange(8):
            case 0 | 1 | 2:
                application.start_random_call()
            case 3 if application.tasks and not application.is_blocking:
                generator.choice(application.tasks[-3:]).cancel()
            case 4:
                generator.choice(relay.gates).clear()
            case 5 | 6:
                relay.open_gates()
            case 7:
                with contextlib.suppress(interlock.ConflictError, interlock.LockTimeoutError):
                    rival_lock.convert(generator.choice([Mode.NL, Mode.PR]), timeout=0.001)
        await asyncio.sleep(generator.choice([0, 0, 0.001, 0.004]))
        assert is_at_least(read_node_mode(), application.told_mode), application.log
    relay.open_gates()
    await asyncio.to_thread(rival_lock.release)
    if application.tasks:
        assert not (await asyncio.wait(application.tasks, timeout=10))[1], application.log
    for outcome in await asyncio.gather(*application.tasks, return_exceptions=True):
        assert not isinstance(outcome, Exception), application.log
    deadline = time.monotonic() + 10
    while (mode := await application.read_mode()) != (node_mode := read_node_mode()):
        assert time.monotonic() < deadline, (mode, node_mode, application.log)
        await asyncio.sleep(0.001)
    assert is_at_least(mode, application.told_mode), application.log
    await application.call_client(application.transaction.end)


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("is_blocking", [False, True], ids=["asyncio", "blocking"])
def test_node_mode_covers_the_reported_mode(cluster, name, monkeypatch, is_blocking, seed):
    async def run_rounds(rival):
        asyncio.get_running_loop().set_default_executor(
            concurrent.futures.ThreadPoolExecutor(STEP_COUNT + 1))
        relay = StallingRelay(cluster.get_socket_file(0))
        socket_file = cluster.directory / f"relay-{is_blocking}-{seed}.sock"
        async with await asyncio.start_unix_server(relay.serve_client, socket_file):
            client = await (asyncio.to_thread(interlock.Client, socket_file) if is_blocking
                            else aio.connect(socket_file))
            try:
                for index in range(ROUND_COUNT):
                    application = Application(random.Random(f"{seed}/{index}"), is_blocking)
                    resource = f"{name}/{index}"
                    await application.begin_round(client, resource)
                    await run_round(
                        application, relay, rival.acquire(resource, Mode.NL),
                        lambda: next(lock.held_mode for lock in rival.query_resource(resource)
                                     if lock.node == 0))
            finally:
                await application.call_client(client.close)

    monkeypatch.setattr(lock_calls, "ANSWER_GRACE_PERIOD", 0.002)
    with interlock.Client(cluster.get_socket_file(1)) as rival:
        asyncio.run(run_rounds(rival))
