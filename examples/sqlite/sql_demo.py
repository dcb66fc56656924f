"""Sells seats in SQL from 8 servers, kills one, pauses another, and audits the database."""

import argparse
import contextlib
import os
import signal
import sqlite3
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterable
from pathlib import Path

import interlock
import sql_seller

SERVER_COUNT = 8
KILLED_SERVER = 2
PAUSED_SERVER = 5
TIMEOUT_S = 120


def wait_until(condition: Callable[[], bool], description: str) -> None:
    deadline_s = time.monotonic() + TIMEOUT_S
    while not condition():
        if time.monotonic() > deadline_s:
            sys.exit(f"timed out after {TIMEOUT_S} s waiting until {description}")
        time.sleep(0.05)


class Sale:
    """A local cluster in which each server is a node and a seller process."""

    def __init__(self, stack: contextlib.ExitStack, binary: Path) -> None:
        self.stack = stack
        self.binary = binary
        self.directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        self.sellers: dict[int, subprocess.Popen[str]] = {}
        cluster = self.start_process(binary, "cluster", f"--nodes={SERVER_COUNT}",
                                     f"--directory={self.directory}")
        if cluster.stdout is None or not any("ready" in line for line in cluster.stdout):
            sys.exit("`interlock cluster` exited before it was ready")

    def start_process(self, *command: str | Path, is_quiet: bool = True) -> subprocess.Popen[str]:
        """The process is killed when the sale ends. `is_quiet` discards its standard error."""
        process = self.stack.enter_context(subprocess.Popen(
            ["setpriv", "--pdeathsig", "KILL", *command], stdout=subprocess.PIPE, text=True,
            stderr=subprocess.DEVNULL if is_quiet else None, start_new_session=True))
        self.stack.callback(process.kill)
        return process

    def get_file(self, server: int, suffix: str) -> Path:
        return self.directory / f"node-{server}.{suffix}"

    def start_node(self, server: int) -> None:
        self.start_process(self.binary, "node", f"--id={server}",
                           f"--config={self.directory}/cluster.toml")

    def start_seller(self, server: int) -> None:
        self.get_file(server, "sales").touch()
        self.sellers[server] = self.start_process(
            sys.executable, __file__, f"--binary={self.binary}",
            f"--seller-socket={self.get_file(server, 'sock')}", is_quiet=False)

    def signal_server(self, server: int, signal_number: int) -> None:
        self.sellers[server].send_signal(signal_number)
        os.kill(int(self.get_file(server, "pid").read_text()), signal_number)

    def is_member(self, server: int) -> bool:
        with interlock.Client(self.get_file(0, "sock")) as client:
            return str(server) in client.get_info()["member_ids"].split(",")

    def read_confirmations(self, servers: Iterable[int]) -> list[tuple[str, int]]:
        lines = [line.split() for server in servers
                 for line in self.get_file(server, "sales").read_text().split("\n")[:-1]]
        return [(ticket, int(seat)) for ticket, seat in lines]

    def wait_for_sales(self, sale_count: int, failed_server: int | None = None) -> None:
        """Waits until each server but `failed_server` has confirmed `sale_count` more sales."""
        targets = {server: len(self.read_confirmations([server])) + sale_count
                   for server in range(SERVER_COUNT) if server != failed_server}
        wait_until(lambda: all(len(self.read_confirmations([server])) >= target
                               for server, target in targets.items()), "the servers sell seats")


def run_scenario(sale: Sale, sale_count: int) -> None:
    start_s = time.monotonic()

    def print_step(text: str) -> None:
        print(f"{time.monotonic() - start_s:5.1f} s  {text}", flush=True)

    print_step(f"{SERVER_COUNT} servers sell seats in SQL, in one SQLite database")
    for server in range(SERVER_COUNT):
        sale.start_seller(server)
    sale.wait_for_sales(sale_count)

    print_step(f"FAULT: server {KILLED_SERVER} is killed")
    sale.signal_server(KILLED_SERVER, signal.SIGKILL)
    sale.wait_for_sales(sale_count, KILLED_SERVER)
    print_step(f"the others have kept selling; server {KILLED_SERVER} restarts")
    sale.start_node(KILLED_SERVER)
    sale.start_seller(KILLED_SERVER)
    sale.wait_for_sales(sale_count)

    print_step(f"FAULT: server {PAUSED_SERVER} is paused")
    sale.signal_server(PAUSED_SERVER, signal.SIGSTOP)
    wait_until(lambda: not sale.is_member(PAUSED_SERVER), "the paused server is evicted")
    sale.wait_for_sales(sale_count, PAUSED_SERVER)
    print_step(f"the others have evicted it and kept selling; server {PAUSED_SERVER} resumes")
    sale.signal_server(PAUSED_SERVER, signal.SIGCONT)
    sale.wait_for_sales(sale_count)

    print_step("every seller is killed; auditing the database against the confirmed sales")
    for seller in sale.sellers.values():
        seller.kill()
        seller.wait()


def audit_database(connection: sqlite3.Connection, confirmations: list[tuple[str, int]]) -> bool:
    tickets = set(connection.execute("SELECT id, seat FROM ticket"))
    seats = set(connection.execute("SELECT ticket, id FROM seat WHERE ticket IS NOT NULL"))
    error_counts = {
        "seats sold twice": len(tickets) - len({seat for _, seat in tickets}),
        "confirmed sales missing": len(set(confirmations) - tickets),
        "partial sales": len(tickets ^ seats),
        "errors of PRAGMA integrity_check":
            len(set(connection.execute("PRAGMA integrity_check")) - {("ok",)})}
    print(f"\nThe database has {len(tickets)} tickets, and {len(confirmations)} were confirmed.")
    for description, count in error_counts.items():
        print(f"  {description:38} {count}")
    has_passed = not any(error_counts.values())
    print(f"SQL audit {'passed' if has_passed else 'FAILED'}.")
    return has_passed


def run_seller(socket_file: Path) -> None:
    os.environ["INTERLOCK_LOG_LEVEL"] = "off"  # The faults cause expected errors.
    with open(socket_file.with_suffix(".sales"), "a", buffering=1, encoding="ascii") as sales:
        sql_seller.sell_seats(socket_file, lambda *sale: print(*sale, file=sales))


def main() -> int:
    parser = argparse.ArgumentParser(prog="scripts/demo --sql", description=__doc__)
    # A commit on a Ceph that shares this host takes tens of milliseconds.
    parser.add_argument("--sales", type=int,
                        default=20 if "INTERLOCK_CEPH_CONFIG" in os.environ else 200,
                        help="each server's sales between two steps (default: %(default)s)")
    parser.add_argument("--binary", type=Path,
                        default=Path(__file__).resolve().parents[2] / "build/bin/interlock")
    parser.add_argument("--seller-socket", type=Path, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if not 1 <= options.sales <= 1000:
        parser.error(f"--sales must be from 1 to 1000, not {options.sales}")
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, lambda *_: sys.exit("interrupted"))
    sql_seller.load_extension(options.binary.parents[1] / "lib/libinterlock_sqlite.so")
    if options.seller_socket:
        run_seller(options.seller_socket)
    with contextlib.ExitStack() as stack:
        sale = Sale(stack, options.binary)
        connection = stack.enter_context(
            contextlib.closing(sql_seller.connect_database(sale.get_file(0, "sock"))))
        sql_seller.create_tables(connection)
        run_scenario(sale, options.sales)
        has_passed = audit_database(connection, sale.read_confirmations(range(SERVER_COUNT)))
    return 0 if has_passed else 1


if __name__ == "__main__":
    sys.exit(main())
