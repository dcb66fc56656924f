"""The faults of a one-host run. Each inject_* method injects one fault and repairs it."""

import random
import signal
import time
from typing import NamedTuple

from . import network
from .cluster import Cluster


class Effect(NamedTuple):
    killed: list[int] = []
    evictable: list[int] = []


class FaultInjector:
    """Only a total crash ends the last node's process, so its memory is observed for long."""

    def __init__(self, cluster: Cluster, generator: random.Random, time_scale: float) -> None:
        self.cluster = cluster
        self.generator = generator
        self.time_scale = time_scale

    def inject_fault(self, kind: str) -> Effect:
        effect: Effect = getattr(self, f"inject_{kind}")()
        return effect

    def sleep_between(self, shortest: float, longest: float) -> None:
        time.sleep(self.generator.uniform(shortest, longest) * self.time_scale)

    def draw_nodes(self, count: int) -> list[int]:
        return self.generator.sample(self.cluster.nodes, count)

    def draw_mortal_nodes(self, count: int) -> list[int]:
        return self.generator.sample(self.cluster.nodes[:-1], count)

    def restart_hosts(self, hosts: list[int], number: signal.Signals = signal.SIGKILL) -> None:
        self.cluster.end_hosts(hosts, number)
        self.sleep_between(0, 2)
        self.cluster.start_hosts(hosts)

    def pause_hosts(self, hosts: list[int], shortest: float, longest: float) -> None:
        self.cluster.signal_hosts(hosts, signal.SIGSTOP)
        self.sleep_between(shortest, longest)
        self.cluster.signal_hosts(hosts, signal.SIGCONT)

    def heal_network_later(self, evictable: list[int]) -> Effect:
        self.sleep_between(2, 6)
        for host in [*self.cluster.nodes, self.cluster.disk]:
            network.set_input_rule(host, "")
        return Effect(evictable=evictable)

    def cut_links(self, first: list[int], second: list[int], evictable: list[int]) -> Effect:
        network.drop_packets(first, second)
        network.drop_packets(second, first)
        return self.heal_network_later(evictable)

    def inject_crash(self) -> Effect:
        nodes = self.draw_mortal_nodes(1)
        self.restart_hosts(nodes)
        return Effect(killed=nodes)

    def inject_leave(self) -> Effect:
        self.restart_hosts(self.draw_mortal_nodes(1), signal.SIGTERM)
        return Effect()

    def inject_replacement(self) -> Effect:
        nodes = self.draw_mortal_nodes(1)
        network.delete_host(nodes[0])
        self.cluster.end_hosts(nodes)
        self.sleep_between(2, 5)
        network.create_host(nodes[0])
        self.cluster.start_hosts(nodes)
        return Effect(nodes, nodes)

    def inject_second_fault(self) -> Effect:
        """A crash, and then a crash or a pause during its rebuild."""
        first, second = self.draw_mortal_nodes(2)
        self.cluster.end_hosts([first])
        self.sleep_between(0, 0.4)
        if self.generator.random() < 0.5:
            self.restart_hosts([second])
        else:
            self.pause_hosts([second], 2, 3)
        self.cluster.start_hosts([first])
        return Effect([first, second], [second])

    def inject_total_crash(self) -> Effect:
        self.restart_hosts([self.cluster.disk, *self.cluster.nodes])
        return Effect(killed=self.cluster.nodes)

    def inject_pause(self) -> Effect:
        nodes = self.draw_nodes(1)
        self.pause_hosts(nodes, 0.9, 4)
        return Effect(evictable=nodes)

    def inject_short_pause(self) -> Effect:
        self.pause_hosts(self.draw_nodes(1), 0.1, 0.6)
        return Effect()

    def inject_even_partition(self) -> Effect:
        nodes = self.draw_nodes(len(self.cluster.nodes))
        half = len(nodes) // 2
        return self.cut_links(nodes[:half], nodes[half:], nodes)

    def inject_uneven_partition(self) -> Effect:
        nodes = self.draw_nodes(len(self.cluster.nodes))
        minority_size = (len(nodes) - 1) // 2
        return self.cut_links(nodes[:minority_size], nodes[minority_size:], nodes[:minority_size])

    def inject_one_way_partition(self) -> Effect:
        nodes = self.draw_nodes(len(self.cluster.nodes))
        split = self.generator.randrange(1, len(nodes))
        network.drop_packets(nodes[:split], nodes[split:])
        return self.heal_network_later(nodes)

    def inject_single_link(self) -> Effect:
        nodes = self.draw_nodes(2)
        return self.cut_links(nodes[:1], nodes[1:], nodes)

    def inject_disk_link(self) -> Effect:
        nodes = self.draw_nodes(1)
        return self.cut_links(nodes, [self.cluster.disk], nodes)

    def inject_packet_loss(self) -> Effect:
        percent = self.generator.randint(1, 10)
        for node in self.draw_nodes(2):
            network.set_input_rule(node, f"numgen random mod 100 < {percent} drop")
        return self.heal_network_later(self.cluster.nodes)

    def inject_packet_delay(self) -> Effect:
        node, = self.draw_nodes(1)
        network.attach_host(node, "delayed")
        self.sleep_between(3, 6)
        network.attach_host(node, "switch")
        return Effect(evictable=self.cluster.nodes)  # The delay line also drops packets.

    def inject_connection_reset(self) -> Effect:
        for host in [*self.draw_nodes(3), self.cluster.disk]:
            network.set_input_rule(host, "tcp flags & (syn | rst) == 0 reject with tcp reset")
            network.set_input_rule(host, "")
            self.sleep_between(0.5, 1)
        return Effect()

    def inject_slow_disk(self) -> Effect:
        for _ in range(30):
            self.pause_hosts([self.cluster.disk], 0.05, 0.2)
            self.sleep_between(0.01, 0.02)
        return Effect()

    def inject_disk_pause(self) -> Effect:
        self.pause_hosts([self.cluster.disk], 1, 14)
        return Effect()

    def inject_disk_restart(self) -> Effect:
        self.restart_hosts([self.cluster.disk])
        return Effect()


FAULT_KINDS = [name.removeprefix("inject_") for name in vars(FaultInjector)
               if name.startswith("inject_") and name != "inject_fault"]
