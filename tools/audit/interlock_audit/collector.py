"""Stores the histories of clients on other hosts, so that they survive those hosts."""

import shutil
import socketserver
import tempfile
import time
from pathlib import Path
from typing import IO


def create_history_file(directory: Path) -> IO[bytes]:
    """Returns a new, unbuffered history whose `origin` record is the present Unix time."""
    file = tempfile.NamedTemporaryFile(dir=directory, prefix="client-", suffix=".history",
                                       buffering=0, delete=False)
    file.write(f"origin {time.time_ns() // 1000}\n".encode())
    return file


def collect_histories(directory: Path, address: str, port: int) -> None:
    """Copies each TCP connection to a history file, until the process is ended."""

    class HistoryHandler(socketserver.StreamRequestHandler):
        rbufsize = 0

        def handle(self) -> None:
            first_line = self.rfile.readline()  # `started`, to which `origin` corresponds.
            with create_history_file(directory) as file:
                file.write(first_line)
                shutil.copyfileobj(self.rfile, file)

    class HistoryServer(socketserver.ThreadingTCPServer):
        allow_reuse_address = True
        daemon_threads = True
        request_queue_size = 64

    directory.mkdir(parents=True, exist_ok=True)
    with HistoryServer((address, port), HistoryHandler) as server:
        server.serve_forever()
