"""The faults of a run. Each inject_* method injects one fault and repairs it."""

import random
import signal
import subprocess
import threading
from functools import partial
from pathlib import Path
from typing import NamedTuple

from .cluster import Cluster
from .history import ATTACHED_NODE, IMAGE_NAME
from .resource_limits import limit_descriptors, limit_memory, starve_process

# Around the demotion threshold (25 ms), the lease period (300 ms) and the suspicion timeout (1 s).
ROUND_TRIP_SECONDS = [0.02, 0.04, 0.1, 0.16, 0.25, 0.35, 0.6, 0.9, 1.2]
LARGE_PACKET_SIZE = 1400
DRAIN_SECONDS = 4
TOTAL_FAULT_KINDS = ("total_crash", "volume_rollback", "total_power_loss",
                     "attached_handler_crash")


class Effect(NamedTuple):
    killed: list[int] = []
    evictable: list[int] = []
    detail: str = ""


class FaultInjector:
    """Only TOTAL_FAULT_KINDS end the last node's process, so its memory is observed for long."""

    def __init__(self, cluster: Cluster, generator: random.Random, time_scale: float) -> None:
        self.cluster = cluster
        self.network = cluster.network
        self.generator = generator
        self.time_scale = time_scale

    def inject_fault(self, kind: str) -> Effect:
        effect: Effect = getattr(self, f"inject_{kind}")()
        return effect

    def sleep_between(self, shortest: float, longest: float) -> None:
        self.cluster.sleep_for(self.generator.uniform(shortest, longest) * self.time_scale)

    def draw_nodes(self, count: int) -> list[int]:
        return self.generator.sample(self.cluster.nodes, count)

    def draw_mortal_nodes(self, count: int) -> list[int]:
        return self.generator.sample(self.cluster.nodes[:-1], count)

    def restart_hosts(self, hosts: list[int], number: signal.Signals = signal.SIGKILL) -> None:
        self.cluster.end_hosts(hosts, number)
        self.sleep_between(0, 2)
        self.cluster.start_hosts(hosts)

    def cycle_power(self, hosts: list[int]) -> Effect:
        self.cluster.cut_power(hosts)
        self.cluster.start_hosts(hosts)
        return Effect(killed=hosts)

    def pause_hosts(self, hosts: list[int], shortest: float, longest: float) -> None:
        self.cluster.signal_hosts(hosts, signal.SIGSTOP)
        self.sleep_between(shortest, longest)
        self.cluster.signal_hosts(hosts, signal.SIGCONT)

    def interrupt_node(self, node: int) -> Effect:
        """Kills `node`, makes it leave or stops it, and then repairs that."""
        number = self.generator.choice([signal.SIGKILL, signal.SIGTERM, signal.SIGSTOP])
        if number == signal.SIGSTOP:
            self.pause_hosts([node], 0.1, 2)
            return Effect(evictable=[node], detail=number.name)
        self.restart_hosts([node], number)
        is_killed = number == signal.SIGKILL or node == ATTACHED_NODE
        return Effect(killed=[node] if is_killed else [], detail=number.name)

    def heal_network_later(self, evictable: list[int]) -> Effect:
        self.sleep_between(2, 6)
        for host in self.cluster.hosts:
            self.network.set_input_rule(host, "")
        return Effect(evictable=evictable)

    def repeat_short_pauses(self, nodes: list[int]) -> Effect:
        for node in nodes:
            self.sleep_between(0.1, 0.6)
            self.pause_hosts([node], 0.02, 0.4)
        return Effect()

    def cut_links(self, first: list[int], second: list[int], evictable: list[int],
                  min_size: int = 0) -> Effect:
        self.network.drop_packets(first, second, min_size)
        self.network.drop_packets(second, first, min_size)
        return self.heal_network_later(evictable)

    def delay_path(self, node: int, peers: list[int]) -> Effect:
        round_trip = self.generator.choice(ROUND_TRIP_SECONDS)
        duration = self.generator.uniform(3, 6) * self.time_scale
        end_time = self.cluster.read_clock() + duration
        self.network.delay_packets(node, peers, round_trip * self.time_scale, duration)
        self.cluster.sleep_until(end_time)
        return Effect(evictable=[node], detail=f"round trip {round_trip} s")

    def crash_with_handler_fault(self, name: str, shortest: float, longest: float) -> list[int]:
        """Restarts a node, and returns it once the delay of its recovery handler has passed."""
        delay = self.generator.uniform(shortest, longest) * self.time_scale
        request_path = self.cluster.request_application_fault(name, delay)
        nodes = self.draw_mortal_nodes(1)
        self.cluster.end_hosts(nodes)
        self.cluster.wait_until(lambda: not request_path.exists(), "the recovery handler")
        request_path.unlink(missing_ok=True)
        self.cluster.sleep_for(delay / 2)
        self.cluster.start_hosts(nodes)
        self.cluster.sleep_for(delay / 2)
        return nodes

    def copy_files(self, names: list[str], source: Path, destination: Path) -> None:
        """Overwrites existing files in place, and keeps sparse files sparse."""
        if self.cluster.is_local(self.cluster.disk):
            destination.mkdir(exist_ok=True)
            subprocess.run(["cp", *(source / name for name in names), destination], check=True)

    def serve_older_files(self, names: list[str]) -> None:
        """Runs the service on older contents of the same inodes, ends it, and restores them."""
        directory, disk = self.cluster.config_path.parent, [self.cluster.disk]
        self.cluster.signal_hosts(disk, signal.SIGSTOP)
        self.copy_files(names, directory, directory / "older")
        self.cluster.signal_hosts(disk, signal.SIGCONT)
        self.sleep_between(1, 2)
        self.cluster.end_hosts(disk)
        self.copy_files(names, directory, directory / "current")
        self.copy_files(names, directory / "older", directory)
        self.cluster.start_hosts(disk)
        self.sleep_between(1, 3)
        self.cluster.end_hosts(disk)
        self.copy_files(names, directory / "current", directory)

    def inject_crash(self) -> Effect:
        nodes = self.draw_mortal_nodes(1)
        self.restart_hosts(nodes)
        return Effect(killed=nodes)

    def inject_leave(self) -> Effect:
        nodes = self.draw_mortal_nodes(1)
        self.restart_hosts(nodes, signal.SIGTERM)
        return Effect(killed=[node for node in nodes if node == ATTACHED_NODE])

    def inject_rolling_leaves(self) -> Effect:
        """Each node leaves while the previous one joins."""
        for node in self.cluster.nodes[:-1][:3]:
            self.restart_hosts([node], signal.SIGTERM)
        return Effect(killed=[ATTACHED_NODE])

    def inject_eviction(self) -> Effect:
        """The disk refuses a node that is running and has a lease."""
        node, = self.draw_nodes(1)
        self.cluster.run_operator_command("evict", str(node))
        return Effect(evictable=[node])

    def inject_replacement(self) -> Effect:
        nodes = self.draw_mortal_nodes(1)
        self.network.disconnect_host(nodes[0])
        self.cluster.end_hosts(nodes)
        self.sleep_between(2, 5)
        self.network.connect_host(nodes[0])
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

    def inject_crash_loop(self) -> Effect:
        """Each process dies before, during or soon after its join."""
        nodes = self.draw_mortal_nodes(1)
        for _ in range(8):
            self.sleep_between(0.05, 1.2)
            self.cluster.end_hosts(nodes)
            self.cluster.start_hosts(nodes)
        return Effect(killed=nodes)

    def inject_attached_crash(self) -> Effect:
        """Attached processes are killed repeatedly, and their node keeps running."""
        for _ in range(6):
            self.sleep_between(0.01, 1.2)
            self.cluster.restart_attached_processes()
        return Effect(killed=[ATTACHED_NODE])

    def inject_attached_handler_crash(self) -> Effect:
        """Evictions make ATTACHED_NODE the oldest member. Its handler then dies in recoveries."""
        nodes = [node for node in self.cluster.nodes if node != ATTACHED_NODE]
        for node in nodes:
            self.cluster.run_operator_command("evict", str(node))
            self.sleep_between(0.5, 1)
        for node in nodes[:3]:
            self.cluster.wait_for_members()
            self.cluster.end_hosts([node])
            request_path = self.cluster.request_application_fault("handler-delay", 3)
            self.sleep_between(0.5, 1.5)
            self.cluster.restart_attached_processes()
            request_path.unlink(missing_ok=True)
            self.cluster.start_hosts([node])
        return Effect([ATTACHED_NODE, *nodes[:3]], nodes)

    def inject_slow_handler(self) -> Effect:
        return Effect(killed=self.crash_with_handler_fault("handler-delay", 2, 14))

    def inject_dying_handler(self) -> Effect:
        nodes = self.crash_with_handler_fault("handler-crash", 0, 1)
        self.cluster.wait_until(self.cluster.find_exited_hosts, "the crash of the recovery handler")
        handler_nodes = self.cluster.find_exited_hosts()
        self.cluster.end_hosts(handler_nodes)
        self.cluster.start_hosts(handler_nodes)
        return Effect(killed=nodes + handler_nodes)

    def inject_drain_loop(self) -> Effect:
        for _ in range(4):
            nodes = self.draw_nodes(self.generator.randint(1, 2))
            for command in ("drain", "undrain"):
                for node in nodes:
                    self.sleep_between(0, 0.5)
                    self.cluster.run_operator_command(command, str(node))
        return Effect()

    def inject_fault_while_drained(self) -> Effect:
        """The drained node, or another one, crashes or stops."""
        nodes = self.draw_mortal_nodes(2)
        self.cluster.run_operator_command("drain", str(nodes[0]))
        self.cluster.wait_for_other_hosts(DRAIN_SECONDS)
        self.sleep_between(0, 1)
        effect = self.interrupt_node(self.generator.choice(nodes))
        self.cluster.wait_for_members()
        self.cluster.run_operator_command("undrain", str(nodes[0]))
        return effect

    def inject_slow_handler_while_drained(self) -> Effect:
        """A demoted node's requests wait for a recovery, and must keep their order."""
        drained = str(self.cluster.nodes[-1])
        self.cluster.run_operator_command("drain", drained)
        self.cluster.wait_for_other_hosts(DRAIN_SECONDS)
        self.sleep_between(0.5, 1)
        nodes = self.crash_with_handler_fault("handler-delay", 4, 7)
        self.cluster.run_operator_command("undrain", drained)
        return Effect(killed=nodes)

    def inject_fault_in_demotion(self) -> Effect:
        """A node stops, and a second one fails around the time of its demotion."""
        first, second = self.draw_mortal_nodes(2)
        self.cluster.signal_hosts([first], signal.SIGSTOP)
        duration = self.generator.uniform(0.1, 1.5) * self.time_scale
        resumption = threading.Timer(duration if self.cluster.is_local(first) else 0,
                                     self.cluster.signal_hosts, ([first], signal.SIGCONT))
        resumption.start()
        self.sleep_between(0.01, 0.25)
        effect = self.interrupt_node(second)
        resumption.join()
        return effect._replace(evictable=[first, *effect.evictable])

    def inject_total_crash(self) -> Effect:
        self.restart_hosts(self.cluster.hosts)
        return Effect(killed=self.cluster.nodes)

    def inject_power_loss(self) -> Effect:
        return self.cycle_power(self.draw_mortal_nodes(self.generator.randint(1, 2)))

    def inject_disk_power_loss(self) -> Effect:
        return self.cycle_power([self.cluster.disk])

    def inject_total_power_loss(self) -> Effect:
        return self.cycle_power(self.cluster.hosts)

    def inject_pause(self) -> Effect:
        nodes = self.draw_nodes(1)
        self.pause_hosts(nodes, 0.9, 4)
        return Effect(evictable=nodes)

    def inject_short_pause(self) -> Effect:
        self.pause_hosts(self.draw_nodes(1), 0.1, 0.6)
        return Effect()

    def inject_flapping_pause(self) -> Effect:
        return self.repeat_short_pauses(self.draw_nodes(1) * 12)

    def inject_rolling_pauses(self) -> Effect:
        return self.repeat_short_pauses(self.generator.choices(self.cluster.nodes, k=12))

    def inject_cpu_starvation(self) -> Effect:
        node, = self.draw_nodes(1)
        with self.cluster.limit_node(node, starve_process):
            self.sleep_between(3, 6)
        return Effect(evictable=[node])

    def inject_descriptor_limit(self) -> Effect:
        """A node can open no descriptor while another one restarts and connects to it."""
        limited, restarted = self.draw_mortal_nodes(2)
        with self.cluster.limit_node(limited, limit_descriptors):
            self.restart_hosts([restarted])
            self.sleep_between(1, 3)
        return Effect([restarted], [limited, restarted])

    def inject_memory_limit(self) -> Effect:
        """A node's allocations fail while it takes over from another one. It may exit."""
        limited, restarted = self.draw_mortal_nodes(2)
        spare_bytes = self.generator.choice([0, 1 << 20, 4 << 20])
        with self.cluster.limit_node(limited, partial(limit_memory, spare_bytes=spare_bytes)):
            self.restart_hosts([restarted])
            self.sleep_between(1, 3)
        self.sleep_between(0.5, 0.5)
        exited = [node for node in self.cluster.find_exited_hosts() if node == limited]
        self.cluster.end_hosts(exited)
        self.cluster.start_hosts(exited)
        return Effect([restarted, *exited], [limited], f"{spare_bytes} spare bytes")

    def inject_application_stall(self) -> Effect:
        """The thread that polls a node's completion queue blocks."""
        duration = self.generator.uniform(0.5, 4) * self.time_scale
        self.cluster.request_application_fault(f"stall-{self.draw_nodes(1)[0]}", duration)
        self.cluster.sleep_for(duration)
        return Effect()

    def inject_thrashing(self) -> Effect:
        """Extra sessions on every node lock a few names in random order."""
        duration = self.generator.uniform(3, 6) * self.time_scale
        for node in self.cluster.nodes:
            self.cluster.request_application_fault(f"thrash-{node}", duration)
        self.cluster.sleep_for(duration)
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
        self.network.drop_packets(nodes[:split], nodes[split:])
        return self.heal_network_later(nodes)

    def inject_single_link(self) -> Effect:
        nodes = self.draw_nodes(2)
        return self.cut_links(nodes[:1], nodes[1:], nodes)

    def inject_disk_link(self) -> Effect:
        nodes = self.draw_nodes(1)
        return self.cut_links(nodes, [self.cluster.disk], nodes)

    def inject_staggered_disk_outage(self) -> Effect:
        """Every node loses the disk, and the paths return up to 5 s apart."""
        nodes = self.draw_nodes(len(self.cluster.nodes))
        self.network.drop_packets(nodes, [self.cluster.disk])
        self.sleep_between(2, 4)
        self.network.drop_packets(nodes[1:], [self.cluster.disk])
        self.sleep_between(1, 3)
        self.network.drop_packets(nodes[len(nodes) // 2:], [self.cluster.disk])
        self.sleep_between(0, 2)
        self.network.set_input_rule(self.cluster.disk, "")
        return Effect()

    def inject_large_disk_packets(self) -> Effect:
        nodes = self.draw_nodes(1)
        return self.cut_links(nodes, [self.cluster.disk], nodes, LARGE_PACKET_SIZE)

    def inject_large_peer_packets(self) -> Effect:
        node, *peers = self.draw_nodes(len(self.cluster.nodes))
        return self.cut_links([node], peers, [node], LARGE_PACKET_SIZE)

    def inject_packet_loss(self) -> Effect:
        percent = self.generator.randint(1, 10)
        for node in self.draw_nodes(2):
            self.network.set_input_rule(node, f"numgen random mod 100 < {percent} drop")
        return self.heal_network_later(self.cluster.nodes)

    def inject_packet_delay(self) -> Effect:
        node, *peers = self.draw_nodes(len(self.cluster.nodes))
        return self.delay_path(node, peers)

    def inject_slow_disk_path(self) -> Effect:
        return self.delay_path(self.draw_nodes(1)[0], [self.cluster.disk])

    def inject_flapping_link(self) -> Effect:
        node, *peers = self.draw_nodes(len(self.cluster.nodes))
        for _ in range(10):
            self.network.drop_packets(peers, [node])
            self.sleep_between(0.02, 0.3)
            self.network.set_input_rule(node, "")
            self.sleep_between(0.05, 0.6)
        return Effect(evictable=[node])  # TCP's backoff can join the outages.

    def inject_connection_reset(self) -> Effect:
        for host in [*self.draw_nodes(3), self.cluster.disk]:
            self.network.set_input_rule(host, "tcp flags & (syn | rst) == 0 reject with tcp reset")
            self.network.set_input_rule(host, "")
            self.sleep_between(0.5, 1)
        return Effect()

    def inject_slow_disk(self) -> Effect:
        for _ in range(30):
            self.pause_hosts([self.cluster.disk], 0.05, 0.2)
            self.sleep_between(0.01, 0.02)
        return Effect()

    def inject_disk_pause(self) -> Effect:
        self.pause_hosts([self.cluster.disk], 1, 10)
        return Effect()

    def inject_long_disk_pause(self) -> Effect:
        self.pause_hosts([self.cluster.disk], 11, 14)
        return Effect()

    def inject_disk_restart(self) -> Effect:
        self.restart_hosts([self.cluster.disk])
        return Effect()

    def inject_replaced_image(self) -> Effect:
        """The service must refuse an image that is older than its state file."""
        self.serve_older_files([IMAGE_NAME])
        self.cluster.start_hosts([self.cluster.disk])
        return Effect()

    def inject_volume_rollback(self) -> Effect:
        """The state file is as old as the image, so the nodes must refuse it."""
        self.serve_older_files([IMAGE_NAME, "disk.state"])
        self.cluster.end_hosts(self.cluster.nodes)
        self.cluster.start_hosts(self.cluster.hosts)
        return Effect(self.cluster.nodes, self.cluster.nodes)


FAULT_KINDS = [name.removeprefix("inject_") for name in vars(FaultInjector)
               if name.startswith("inject_") and name != "inject_fault"]
ONE_HOST_FAULT_KINDS = [kind for kind in FAULT_KINDS if not kind.endswith("power_loss")]
