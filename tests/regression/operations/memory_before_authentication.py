# case: OPS-10
"""X1: each connection without a key makes the disk service keep 64 MiB, for as long as it is open.

Eight connections send an NBD option of 64 MiB before STARTTLS, except for its last byte.
--control: the options have 1 KiB.
"""

import contextlib
import socket
import struct
import time
from pathlib import Path

from harness import Cluster, run_reproduction
from operator_fixture import IS_CONTROL

CONNECTION_COUNT = 8
FIXED_NEWSTYLE_FLAG = 1
GO_OPTION = 7


def read_resident_mib(process):
    return int(Path(f"/proc/{process.pid}/status").read_text().split("VmRSS:")[1].split()[0]) >> 10


def send_incomplete_options():
    option_size = 1024 if IS_CONTROL else 64 << 20
    with Cluster(1) as cluster, contextlib.ExitStack() as stack:
        initial_mib = read_resident_mib(cluster.disk)
        for _ in range(CONNECTION_COUNT):
            connection = stack.enter_context(
                socket.create_connection(("127.0.0.1", cluster.disk_port), timeout=2))
            with contextlib.suppress(OSError):
                connection.recv(18)
                connection.sendall(
                    struct.pack(">I8sII", FIXED_NEWSTYLE_FLAG, b"IHAVEOPT", GO_OPTION, option_size))
                connection.sendall(bytes(option_size - 1))
        time.sleep(1)
        growth_mib = read_resident_mib(cluster.disk) - initial_mib
        return growth_mib > 64, (
            f"growth with {CONNECTION_COUNT} connections: expected below 64 MiB, "
            f"actual {growth_mib} MiB")


run_reproduction(send_incomplete_options)
