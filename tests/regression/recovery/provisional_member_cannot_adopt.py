# case: REC-14 @race
"""After a crash loop of its recovery handler, the ticketing example never starts again.

One server of `interlock demo` is killed in a booking, and then CRASH_COUNT times in the recovery of
that booking, by the demo's own fault option. The loop uses a short lease only to save time. The
server then starts with no fault and default timing, and must become ready. With 256 unrecovered
incarnations it is a provisional member, which the manual says can run recovery.

--control crashes 250 times.
"""

import signal
import socket
import struct
import sys
import time

from harness import BUILD_DIRECTORY, Cluster, run_reproduction

CRASH_COUNT = 250 if "--control" in sys.argv else 256
START_TIMEOUT_S = 30
SHORT_TIMING = "[timing]\nlease_period_ms = 40\nrenewal_interval_ms = 5\n"
BOOKING_ID = 7
# The enumerations of examples/ticketing/messages.hpp and test_options.hpp.
SELL_SEATS, READY = 0, 3
AFTER_SEAT, BEFORE_ADOPTION = 0, 2


class TicketServer:
    def __init__(self, cluster, fault_point=None):
        self.socket, child_socket = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        self.socket.settimeout(START_TIMEOUT_S)
        faults = (
            []
            if fault_point is None
            else [f"--fault={fault_point},{BOOKING_ID},0,{int(signal.SIGKILL)}"]
        )
        self.process = cluster.start_process(
            "server",
            BUILD_DIRECTORY / "bin/interlock-demo",
            "demo-server",
            f"--directory={cluster.directory}",
            "--id=0",
            f"--socket={child_socket.fileno()}",
            *faults,
            pass_fds=[child_socket.fileno()],
        )
        child_socket.close()

    def wait_until_ready(self):
        """Return False if the server exits, or sends no report for START_TIMEOUT_S."""
        try:
            while report := self.socket.recv(256):
                if struct.unpack_from("I", report)[0] == READY:
                    return True
        except TimeoutError:
            pass
        return False


def reproduce():
    with Cluster(1, embedded_ids=(0,)) as cluster:
        config_path, config_text = (
            cluster.directory / "cluster.toml",
            cluster.get_config_path(0).read_text(),
        )
        config_path.write_text(config_text + SHORT_TIMING)
        server = TicketServer(cluster, AFTER_SEAT)
        assert server.wait_until_ready(), cluster.read_log("server")
        server.socket.send(struct.pack("7I", SELL_SEATS, BOOKING_ID, 2, 10, 11, 0, 0))
        assert server.process.wait(10) == -signal.SIGKILL
        for _ in range(CRASH_COUNT):
            server = TicketServer(cluster, BEFORE_ADOPTION)
            assert server.process.wait(20) == -signal.SIGKILL, cluster.read_log("server")[-1000:]

        config_path.write_text(config_text)
        deadline = time.monotonic() + START_TIMEOUT_S
        start_count, is_ready = 0, False
        while not is_ready and time.monotonic() < deadline:
            start_count += 1
            server = TicketServer(cluster)
            is_ready = server.wait_until_ready()
        print(cluster.read_log("server").splitlines()[-1])
        outcome = "it is ready" if is_ready else f"all {start_count} starts fail"
        return not is_ready, f"expected: the server recovers and becomes ready; actual: {outcome}"


run_reproduction(reproduce)
