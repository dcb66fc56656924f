"""Sessions that queue for a few names, and check exclusion, fencing tokens and values."""

import concurrent.futures
import dataclasses
import random
import threading

from support.waiting import wait_until

NAME_COUNT = 4
SESSIONS_PER_NODE = 3


@dataclasses.dataclass
class NameState:
    holder_modes: dict = dataclasses.field(default_factory=dict)  # By client.
    last_token: int = 0
    last_value: bytes | None = None


class HandoffLoad:
    """A context manager. Only the sessions of a node that kill_node() has ended may fail."""

    def __init__(self, cluster):
        self._cluster = cluster
        self._mutex = threading.Lock()
        self._states = {f"row/{index}": NameState() for index in range(NAME_COUNT)}
        self._node_ids = {}  # By client, for those that must keep running.
        self._executor = concurrent.futures.ThreadPoolExecutor(64)
        self._futures = []
        self.grant_counts = dict.fromkeys(cluster.node_ids, 0)

    def __enter__(self):
        for node_id in self._cluster.node_ids:
            self.start_sessions(node_id)
        return self

    def __exit__(self, *exception):
        with self._mutex:
            self._node_ids.clear()
        self._executor.shutdown(wait=False)

    def start_sessions(self, node_id):
        for _ in range(SESSIONS_PER_NODE):
            client = self._cluster.connect(node_id)
            with self._mutex:
                self._node_ids[client] = node_id
            self._futures.append(
                self._executor.submit(self._run_session, client, random.Random(len(self._futures))))

    def kill_node(self, node_id):
        with self._mutex:
            self._node_ids = {client: other_id for client, other_id in self._node_ids.items()
                              if other_id != node_id}
            self._cluster.kill_nodes(node_id)

    def wait_for_grants(self, count):
        """Waits until the sessions of each node have had `count` more grants."""
        expected = {node_id: actual + count for node_id, actual in self.grant_counts.items()}

        def has_grants():
            for future in self._futures:
                if future.done():
                    future.result()
            return all(self.grant_counts[node_id] >= expected[node_id] for node_id in expected)

        wait_until(has_grants, f"each node has {count} more grants")

    def _run_session(self, client, generator):
        try:
            while client in self._node_ids:
                self._run_transaction(client, generator)
        except (AssertionError, EOFError, OSError):
            if client in self._node_ids:
                raise

    def _run_transaction(self, client, generator):
        name, mode = generator.choice(list(self._states)), generator.choice(["EX", "EX", "PR"])
        is_conversion = generator.random() < 0.2
        lock_id = client.acquire_lock(name, "NL" if is_conversion else mode)
        if is_conversion:
            assert client.run_command("CONVERT", lock_id, mode) == "OK"
        value, token = client.run_pipeline([("VALUE.GET", lock_id), ("LOCK.TOKEN", lock_id)])
        state = self._states[name]
        self._record_grant(client, state, mode, value, token)
        if mode == "EX":
            assert client.run_command("VALUE.SET", lock_id, int(token)) == "OK"
        else:
            assert client.run_command("PING") == "PONG"
        with self._mutex:
            if mode == "EX" and client in self._node_ids:
                state.last_value = b"%d" % int(token)
            state.holder_modes.pop(client, None)
        assert client.run_command("UNLOCK", lock_id) == "OK"

    def _record_grant(self, client, state, mode, value, token):
        with self._mutex:
            assert client in self._node_ids
            other_modes = {other_mode for other, other_mode in state.holder_modes.items()
                           if other in self._node_ids}
            assert other_modes <= ({"PR"} if mode == "PR" else set()), (mode, other_modes)
            assert value in (None, state.last_value), f"{value=} {state.last_value=}"
            if mode == "EX":
                assert int(token) > state.last_token, f"{token=} {state.last_token=}"
                state.last_token = int(token)
            state.holder_modes[client] = mode
            self.grant_counts[self._node_ids[client]] += 1
