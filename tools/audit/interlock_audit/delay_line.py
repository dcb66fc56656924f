"""Delays the packets between hosts in user space, since not every kernel has netem."""

import contextlib
import fcntl
import os
import select
import socket
import struct
import time
from collections import deque
from collections.abc import Iterator

from . import network

TUNSETIFF = 0x400454CA
IFF_TUN = 0x0001
IFF_NO_PI = 0x1000
MAX_PACKET_SIZE = 65536
DESTINATION_ADDRESS = slice(16, 20)  # Of an IPv4 header.


@contextlib.contextmanager
def divert_packets(host: int, destinations: list[int]) -> Iterator[int]:
    """Yields the descriptor of a TUN device that gets what `host` sends to `destinations`."""
    with open("/dev/net/tun", "r+b", buffering=0) as device:
        fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", b"delay", IFF_TUN | IFF_NO_PI))
        network.route_through_device("delay", host, destinations)
        yield device.fileno()


def relay_packets(descriptors: dict[bytes, int], delay: float, duration: float) -> None:
    """`descriptors` maps each host's packed address to its device."""
    packets: deque[tuple[float, bytes]] = deque()
    deadline = time.monotonic() + duration
    while (now := time.monotonic()) < deadline or packets:
        while packets and min(packets[0][0], deadline) <= now:
            _, packet = packets.popleft()
            if packet[DESTINATION_ADDRESS] in descriptors:
                os.write(descriptors[packet[DESTINATION_ADDRESS]], packet)
        if now < deadline:
            for descriptor in select.select(descriptors.values(), [], [], 0.001)[0]:
                packets.append((now + delay, os.read(descriptor, MAX_PACKET_SIZE)))


def delay_packets(host: int, peers: list[int], round_trip: float, duration: float) -> None:
    """Adds `round_trip` seconds between `host` and each of `peers`, for `duration` seconds."""
    routes = {host: peers} | {peer: [host] for peer in peers}
    with contextlib.ExitStack() as stack:
        descriptors = {socket.inet_aton(network.get_address(source)):
                       stack.enter_context(divert_packets(source, destinations))
                       for source, destinations in routes.items()}
        relay_packets(descriptors, round_trip / 2, duration)
