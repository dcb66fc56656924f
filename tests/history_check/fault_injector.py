"""The fault scenarios of the history check."""

import contextlib
import random
import signal
import subprocess
import time

from history_cluster import DELAY_TABLE, DISK_HOST, get_address, run_ip_commands, wait_until

LONG_SCENARIOS = ("disk_outage", "handler_hang", "node_hang")


class FaultInjector:
    """Each inject_* method is one scenario. It gets the node IDs in random order."""

    def __init__(self, cluster, seed):
        self.cluster, self.random = cluster, random.Random(seed)

    def sleep_between(self, minimum_s, maximum_s):
        time.sleep(minimum_s * (maximum_s / minimum_s) ** self.random.random())

    @contextlib.contextmanager
    def pause_process(self, process, kind, target):
        start_ns = time.monotonic_ns()
        process.send_signal(signal.SIGSTOP)
        yield
        process.send_signal(signal.SIGCONT)
        self.cluster.record_fault(kind, target, start_ns)

    def pause_node(self, node_id):
        return self.pause_process(self.cluster.nodes[node_id], "pause_node", node_id)

    @contextlib.contextmanager
    def stop_node(self, node_id, signal_number=signal.SIGKILL):
        process, start_ns = self.cluster.nodes[node_id], time.monotonic_ns()
        self.cluster.check_process(process)
        process.send_signal(signal_number)
        yield
        if not wait_until(lambda: process.poll() is not None, 40):
            self.cluster.unexpected_exits.append(
                f"node={node_id} ignored signal={signal_number} for 40 s"
            )
            process.kill()
            process.wait()
        self.cluster.record_fault(
            "crash" if signal_number == signal.SIGKILL else "leave", node_id, start_ns
        )
        self.cluster.start_node(node_id)

    def leave_node(self, node_id):
        # SIGINT makes an embedded node release its locks first. A server would leave at once.
        if self.random.random() < 0.5 and node_id not in self.cluster.server_ids:
            self.cluster.nodes[node_id].send_signal(signal.SIGINT)
            time.sleep(0.1)
        return self.stop_node(node_id, signal.SIGTERM)

    @contextlib.contextmanager
    def drain_node(self, node_id):
        start_ns = time.monotonic_ns()
        self.cluster.run_operator_command("drain", node_id, "--no-wait")
        yield
        self.cluster.run_operator_command("undrain", node_id, "--no-wait")
        self.cluster.record_fault("drain", node_id, start_ns)

    @contextlib.contextmanager
    def cut_links(self, sources, destinations, is_one_way=False):
        links = [
            (source, destination)
            for source in sources
            for destination in destinations
            if source != destination
        ]
        links += [] if is_one_way else [link[::-1] for link in links]
        priority = self.random.randrange(1, 32000)
        rules = [
            f"priority {priority} from {get_address(source)} to"
            f" {get_address(destination)} blackhole"
            for source, destination in links
        ]
        start_ns = time.monotonic_ns()
        run_ip_commands([f"rule add {rule}" for rule in rules])
        yield
        run_ip_commands([f"rule delete {rule}" for rule in rules])
        # The time bounds do not apply to the smaller side, or to either of two equal sides.
        sides = [
            side
            for side in (sources, destinations)
            if len(side) == min(len(sources), len(destinations))
        ]
        for host in {host for side in sides for host in side}:
            self.cluster.record_fault(
                "disk_link" if destinations == [DISK_HOST] else "partition", host, start_ns
            )

    @contextlib.contextmanager
    def slow_down_node(self, node_id, includes_disk=False):
        """Give the node a round trip of 0.1 to 0.9 s to one peer or to all of them."""
        others = [other for other in self.cluster.node_ids if other != node_id]
        peers = others if self.random.random() < 0.7 else self.random.sample(others, 1)
        peers += [DISK_HOST] if includes_disk else []
        round_trip_ms, priority = self.random.randrange(
            100, 301 if includes_disk else 901
        ), self.random.randrange(32200, 32700)
        self.cluster.delay_line.stdin.write(b"%d\n" % (round_trip_ms * 500))
        self.cluster.delay_line.stdin.flush()
        links = [link for peer in peers for link in ((node_id, peer), (peer, node_id))]
        rules = [
            f"priority {priority} from {get_address(source)} to {get_address(destination)} lookup"
            f" {DELAY_TABLE}"
            for source, destination in links
        ]
        start_ns = time.monotonic_ns()
        run_ip_commands([f"rule add {rule}" for rule in rules])
        yield
        run_ip_commands([f"rule delete {rule}" for rule in rules])
        self.cluster.record_fault(
            f"slow_link_{round_trip_ms}_ms_to_{'_'.join(map(str, peers))}", node_id, start_ns
        )

    def restart_handler(self, node_id, downtime_s):
        process, start_ns = self.cluster.handlers[node_id], time.monotonic_ns()
        self.cluster.check_process(process)
        self.cluster.record_fault("kill_process", process.number)
        process.kill()
        process.wait()
        time.sleep(downtime_s)
        self.cluster.handlers[node_id] = self.cluster.start_recorder("handler", node_id)
        self.cluster.record_fault("kill_handler", node_id, start_ns)

    def wait_for_recoverer(self):
        """Return the ID of the next node whose handler starts, or None."""
        marker_path = self.cluster.directory / "recoverer.txt"
        marker_path.write_text("")
        return (
            int(marker_path.read_text().split()[0])
            if wait_until(marker_path.read_text, 4)
            else None
        )

    def isolate_node(self, node_id):
        others = [other for other in self.cluster.node_ids if other != node_id]
        return self.cut_links(
            *self.random.choice(
                [
                    ([node_id], others),
                    ([node_id], [*others, DISK_HOST]),
                    ([node_id], others, True),
                    (others, [node_id], True),
                ]
            )
        )

    def begin_demotion(self, node_id):
        return self.random.choice(
            [self.pause_node, self.pause_node, self.isolate_node, self.drain_node]
        )(node_id)

    def begin_any_fault(self, node_id):
        return self.random.choice(
            [self.pause_node, self.isolate_node, self.drain_node, self.stop_node, self.leave_node]
        )(node_id)

    def inject_short_pause(self, nodes):
        with self.pause_node(nodes[0]):
            self.sleep_between(0.03, 0.6)

    def inject_short_partition(self, nodes):
        with self.isolate_node(nodes[0]):
            self.sleep_between(0.03, 0.6)

    def inject_drain_loop(self, nodes):
        for _ in range(4):
            with self.drain_node(self.random.choice(nodes[:2])):
                self.sleep_between(0.002, 0.3)
            self.sleep_between(0.002, 0.2)

    def inject_double_demotion(self, nodes):
        with self.begin_demotion(nodes[0]):
            self.sleep_between(0.002, 0.2)
            with self.begin_demotion(nodes[1]):
                self.sleep_between(0.03, 0.4)

    def inject_fault_in_demotion(self, nodes):
        with contextlib.ExitStack() as second_fault:
            with self.begin_demotion(nodes[0]):
                self.sleep_between(0.002, 0.2)
                second_fault.enter_context(self.begin_any_fault(nodes[1]))
                self.sleep_between(0.01, 0.5)
            self.sleep_between(0.01, 1.5)

    def inject_fault_in_promotion(self, nodes):
        with self.drain_node(nodes[0]):
            self.sleep_between(0.1, 0.4)
        self.sleep_between(0.0005, 0.03)
        with self.begin_any_fault(self.random.choice(nodes[:2])):
            self.sleep_between(0.03, 1.5)

    def inject_crash(self, nodes):
        with self.stop_node(nodes[0]):
            self.sleep_between(0.01, 1)

    def inject_leave(self, nodes):
        with self.leave_node(nodes[0]):
            self.sleep_between(0.01, 0.5)

    def inject_fault_in_departure(self, nodes):
        with self.random.choice([self.stop_node, self.leave_node])(nodes[0]):
            self.sleep_between(0.002, 0.8)
            with self.begin_any_fault(nodes[1]):
                self.sleep_between(0.05, 1.5)

    def inject_eviction(self, nodes):
        start_ns = time.monotonic_ns()
        self.cluster.run_operator_command("evict", nodes[0])
        self.cluster.record_fault("evict", nodes[0], start_ns)

    def inject_long_pause(self, nodes):
        with self.pause_node(nodes[0]):
            self.sleep_between(0.8, 2.5)

    def inject_partition(self, nodes):
        side_size = self.random.randint(1, len(nodes) // 2)
        sides = self.random.choice(
            [
                (nodes[:side_size], nodes[side_size:]),
                (nodes[side_size:], nodes[:side_size]),
                (nodes[:1], nodes[1:2]),
            ]
        )
        with self.cut_links(*sides, is_one_way=self.random.random() < 0.3):
            self.sleep_between(0.5, 3)

    def inject_disk_link(self, nodes):
        with self.cut_links(nodes[:1], [DISK_HOST]):
            self.sleep_between(0.2, 2)

    def inject_disk_pause(self, nodes):
        with self.pause_process(self.cluster.disk, "pause_disk", DISK_HOST):
            self.sleep_between(0.2, 1.5)

    def inject_fault_in_disk_pause(self, nodes):
        with contextlib.ExitStack() as second_fault:
            with self.pause_process(self.cluster.disk, "pause_disk", DISK_HOST):
                self.sleep_between(0.01, 0.4)
                second_fault.enter_context(
                    self.random.choice(
                        [self.pause_node, self.isolate_node, self.stop_node, self.leave_node]
                    )(nodes[0])
                )
                self.sleep_between(0.1, 1)
            self.sleep_between(0.01, 1)

    def inject_disk_outage(self, nodes):
        with self.pause_process(self.cluster.disk, "pause_disk", DISK_HOST):
            time.sleep(self.random.uniform(7, 13))

    def inject_disk_restart(self, nodes):
        start_ns = time.monotonic_ns()
        self.cluster.check_process(self.cluster.disk)
        self.cluster.disk.kill()
        self.cluster.disk.wait()
        self.sleep_between(0.01, 3)
        self.cluster.start_disk()
        time.sleep(0.5)
        self.cluster.record_fault("restart_disk", DISK_HOST, start_ns)

    def inject_slow_link(self, nodes):
        with self.slow_down_node(nodes[0]):
            self.sleep_between(1, 5)

    def inject_fault_in_slow_link(self, nodes):
        with self.slow_down_node(nodes[0]):
            self.sleep_between(0.05, 2)
            with self.begin_any_fault(self.random.choice(nodes[:3])):
                self.sleep_between(0.05, 1.5)
            self.sleep_between(0.1, 2)

    def inject_disk_pause_in_slow_link(self, nodes):
        with self.slow_down_node(nodes[0]):
            self.sleep_between(0.05, 1)
            self.inject_disk_pause(nodes)
            self.sleep_between(0.05, 1)

    def inject_handler_failures(self, nodes):
        """Crash a node, and then fail the handler that recovers it, up to twice."""
        with contextlib.ExitStack() as faults:
            faults.enter_context(self.stop_node(nodes[0]))
            for _ in range(min(self.random.randint(1, 2), len(nodes) - 2)):
                if (node_id := self.wait_for_recoverer()) is None:
                    break
                time.sleep(self.random.uniform(0, self.cluster.arguments.handler_ms / 1500))
                if node_id in self.cluster.handlers and self.random.random() < 0.6:
                    self.restart_handler(node_id, self.random.uniform(0, 0.3))
                else:
                    faults.enter_context(
                        self.random.choice(
                            [self.stop_node, self.stop_node, self.pause_node, self.leave_node]
                        )(node_id)
                    )
            self.sleep_between(0.1, 2)

    def inject_handler_restart(self, nodes):
        for node_id in [node_id for node_id in nodes if node_id in self.cluster.handlers][:1]:
            self.restart_handler(node_id, self.random.uniform(0, 0.3))

    def inject_handler_hang(self, nodes):
        start_ns = time.monotonic_ns()
        for process in self.cluster.list_main_processes():
            process.send_signal(signal.SIGUSR1)
        self.inject_crash(nodes)
        time.sleep(11)
        self.cluster.record_fault("hang_handler", nodes[0], start_ns)

    def inject_pauses_below_eviction(self, nodes):
        """An attached process ends its requests once its node has been silent for 0.3 s."""
        for node_id in nodes[:3]:
            with self.pause_node(node_id):
                self.sleep_between(0.3, 0.8)
            self.sleep_between(0.02, 0.3)

    def inject_lease_lapses(self, nodes):
        for _ in range(5):
            with self.pause_process(self.cluster.disk, "pause_disk", DISK_HOST):
                self.sleep_between(0.28, 0.6)
            self.sleep_between(0.02, 0.2)

    def inject_slow_disk_link(self, nodes):
        with self.slow_down_node(nodes[0], includes_disk=True):
            self.sleep_between(1, 3)

    def inject_connection_resets(self, nodes):
        start_ns = time.monotonic_ns()
        for _ in range(4):
            source, destination = (
                get_address(host) for host in self.random.sample([*nodes, DISK_HOST], 2)
            )
            rule = (
                f"ip saddr {source} ip daddr {destination} tcp flags & (syn | rst) == 0 reject with"
                " tcp reset"
            )
            subprocess.run(
                ["nft", "-f", "-"],
                input=(
                    "table ip faults {\nchain resets {\ntype filter hook forward priority"
                    f" 0\n{rule}\n}}\n}}\n"
                ),
                text=True,
                check=True,
            )
            subprocess.run(["nft", "delete", "table", "ip", "faults"], check=True)
            self.sleep_between(0.005, 0.3)
        self.cluster.record_fault("reset_connections", DISK_HOST, start_ns)

    def inject_crash_of_all_but_one(self, nodes):
        with contextlib.ExitStack() as faults:
            for node_id in nodes[1:]:
                faults.enter_context(self.stop_node(node_id))
                self.sleep_between(0.0005, 0.3)
            self.sleep_between(0.05, 1.5)

    def inject_stop_of_all(self, nodes):
        """Only the lock log then has the persistent locks."""
        stop_node = self.random.choice([self.stop_node, self.stop_node, self.leave_node])
        max_interval_s = self.random.choice([0.001, 0.3])
        with contextlib.ExitStack() as faults:
            for node_id in nodes:
                faults.enter_context(stop_node(node_id))
                self.sleep_between(0.0005, max_interval_s)
            if stop_node == self.stop_node and self.random.random() < 0.5:
                self.inject_disk_restart(nodes)

    def inject_keeper_faults(self, nodes):
        """The oldest member writes the lock log, and the next oldest succeeds it."""
        first_id, second_id = self.cluster.list_nodes_by_age()[:2]
        with self.begin_any_fault(first_id):
            self.sleep_between(0.05, 2)
            with self.begin_any_fault(second_id):
                self.sleep_between(0.05, 2)

    def inject_node_hang(self, nodes):
        with self.pause_node(nodes[0]):
            time.sleep(self.random.uniform(7, 11))

    def run_attached_faults(self, stop_event):
        """Run attached and socket clients, and kill, detach or pause about two each second."""
        cluster, processes = self.cluster, self.cluster.attached_processes
        clients = (
            [("attach", node_id) for node_id in cluster.node_ids[::2][:3]]
            + [("socket", node_id) for node_id in cluster.server_ids]
            + [("joined", 1)]
        )
        processes.update({client: cluster.start_recorder(*client) for client in clients})
        stop_event.wait(5)
        while not stop_event.wait(self.random.uniform(0.1, 0.8)):
            client = self.random.choice(clients)
            process = processes[client]
            cluster.check_process(process)
            if self.random.random() < 0.5 and process.poll() is None:
                with self.pause_process(process, "pause_process", process.number):
                    self.sleep_between(0.003, 0.4)
                continue
            cluster.record_fault("kill_process", process.number)
            if self.random.random() < 0.2:
                process.terminate()
                wait_until(lambda: process.poll() is not None, 0.1)
            process.kill()
            process.wait()
            processes[client] = cluster.start_recorder(*client)
        for process in processes.values():
            cluster.record_fault("kill_process", process.number)
            process.kill()
            process.wait()


SCENARIOS = [
    name.removeprefix("inject_") for name in vars(FaultInjector) if name.startswith("inject_")
]
