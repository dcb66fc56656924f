# case: REC-13 @race
"""After one crash in the ticketing example, an orphan on "schema" blocks all DDL until an operator
purges it.

Runs three servers of `interlock demo`. One server sells BOOKING_COUNT bookings in a row, so
adaptive placement makes it the master of "schema". It is then killed in a booking, by the demo's
own fault option, and restarted. After the recovery, a schema change must succeed. Each server takes
that role in turn.

--control spreads the bookings over all servers, so "schema" stays at its directory node.
"""

import shutil
import signal
import socket
import struct
import sys
import time

from harness import BUILD_DIRECTORY, Cluster, run_reproduction

IS_CONTROL = "--control" in sys.argv
SERVER_COUNT = 3
BOOKING_COUNT = 60
FATAL_BOOKING_ID = 1000
DDL_ATTEMPT_COUNT = 10
# The enumerations of examples/ticketing/messages.hpp and test_options.hpp.
SELL_SEATS, ALTER_SCHEMA = 0, 1
CONFIRMED, SOLD_OUT, FAILED, READY = range(4)
AFTER_SEAT = 0


class TicketServer:
    def __init__(self, cluster, node_id):
        self.socket, child_socket = socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)
        self.socket.settimeout(30)
        self.process = cluster.start_process(
            f"server-{node_id}",
            BUILD_DIRECTORY / "bin/interlock-demo",
            "demo-server",
            f"--directory={cluster.directory}",
            f"--id={node_id}",
            f"--socket={child_socket.fileno()}",
            f"--fault={AFTER_SEAT},{FATAL_BOOKING_ID},{node_id},{int(signal.SIGKILL)}",
            pass_fds=[child_socket.fileno()],
        )
        child_socket.close()
        self.wait_for_report({READY})

    def wait_for_report(self, report_types):
        while (
            report_type := struct.unpack_from("I", self.socket.recv(256))[0]
        ) not in report_types:
            pass
        return report_type

    def send_order(self, order_type, booking_id=0):
        self.socket.send(struct.pack("7I", order_type, booking_id, 1, booking_id, 0, 0, 0))

    def execute_order(self, order_type, booking_id=0):
        self.send_order(order_type, booking_id)
        return self.wait_for_report({CONFIRMED, SOLD_OUT, FAILED})


def can_alter_schema_after_crash(victim_id):
    cluster = Cluster(SERVER_COUNT, embedded_ids=range(SERVER_COUNT))
    shutil.copy(cluster.get_config_path(0), cluster.directory / "cluster.toml")
    with cluster:
        servers = [TicketServer(cluster, node_id) for node_id in range(SERVER_COUNT)]
        cluster.wait_until_healthy()
        time.sleep(0.5)
        for booking_id in range(1, BOOKING_COUNT + 1):
            server = servers[booking_id % SERVER_COUNT if IS_CONTROL else victim_id]
            assert (
                server.execute_order(SELL_SEATS, booking_id) == CONFIRMED
            ), f"booking {booking_id} failed"
        servers[victim_id].send_order(SELL_SEATS, FATAL_BOOKING_ID)
        assert servers[victim_id].process.wait(10) == -signal.SIGKILL
        servers[victim_id] = TicketServer(cluster, victim_id)
        cluster.wait_until_healthy()
        if any(
            servers[0].execute_order(ALTER_SCHEMA) == CONFIRMED for _ in range(DDL_ATTEMPT_COUNT)
        ):
            return True
        print(cluster.run_operator_command("locks", "--orphans").stdout, end="")
        return False


def reproduce():
    expected = "expected: a schema change succeeds after the recovery"
    for victim_id in range(SERVER_COUNT):
        if not can_alter_schema_after_crash(victim_id):
            return (
                True,
                (
                    f"{expected}; actual: all {DDL_ATTEMPT_COUNT} attempts fail after the crash of"
                    f" server {victim_id}"
                ),
            )
    return False, f"{expected}; actual: it succeeds after the crash of each server"


run_reproduction(reproduce)
