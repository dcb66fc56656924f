# case: CLIENT-41
"""release() at the interpreter's exit, for each kind of object that can own the lock."""

import subprocess
import sys
import time

from harness import Cluster, run_reproduction

MODULE_SOURCE = """
import os, sys
import interlock

class Booking:
    def __init__(self):
        self.client = interlock.Client(sys.argv[1])
        self.lock = self.client.acquire(sys.argv[2], "EX", persistent=True)

    def __del__(self, write=os.write):
        try:
            self.lock.set_value(b"final")
            self.lock.release()
            self.client.close()
            write(1, b"returned")
        except BaseException as error:
            entry = error.__traceback__
            while entry.tb_next:
                entry = entry.tb_next
            write(1, f"{error!r} in {entry.tb_frame.f_code.co_name}:{entry.tb_lineno}".encode())
"""
OWNERS = {
    "global": "booking = Booking()",
    "module": "application.booking = Booking()",
    "class": "Booking.instance = Booking()",
    "cycle": "booking = Booking(); booking.owner = booking",
    "thread_local": "import threading; state = threading.local(); state.booking = Booking()",
    "cache": "import functools; create = functools.cache(Booking); create()",
    "signal_handler": "import signal; booking = Booking(); signal.signal(15, lambda *_: booking)",
    "exception": "def run():\n booking = Booking()\n raise ValueError\nrun()",
    "exit": "import sys\ndef run():\n booking = Booking()\n sys.exit(0)\nrun()",
    "excepthook": "import sys; booking = Booking(); sys.excepthook = lambda *_: None",
    "sys": "import sys; sys.booking = Booking()",
    "threading": "import threading; threading.booking = Booking()",
    "os": "import os; os.booking = Booking()",
    "transaction": "import sys; sys.booking = booking = Booking(); booking.lock.release()\n"
                   "transaction = booking.client.begin_transaction()\n"
                   "booking.lock = transaction.acquire('transaction', 'EX', persistent=True)\n"
                   "booking.lock.release = transaction.end",
    "write": "booking = Booking(); booking.client.write_disk(0, bytes(1 << 20))",
    "notice_thread": "import threading; booking = Booking()\n"
                     "threading.Thread(target=booking.client.wait_for_notice, daemon=True).start()",
}
if "--control" in sys.argv:
    OWNERS = {"del": OWNERS["excepthook"] + "; del booking"}


def run_scenario():
    failures = {}
    with Cluster(1) as cluster:
        (cluster.directory / "application.py").write_text(MODULE_SOURCE)
        for name, source in OWNERS.items():
            result = subprocess.run(
                [sys.executable, "-c",
                 f"import application\nfrom application import Booking\n{source}",
                 "node-0.sock", name],
                cwd=cluster.directory, text=True, capture_output=True, timeout=30)
            time.sleep(0.1)
            orphans = cluster.connect(0).execute("ORPHAN.LIST", "NAME", name)
            if orphans or result.stdout != "returned":
                failures[name] = (result.stdout, len(orphans))
    return bool(failures), str(failures)


run_reproduction(run_scenario)
