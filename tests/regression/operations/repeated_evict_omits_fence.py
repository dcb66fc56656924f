# case: OPS-3 @race
"""`evict --keep-out` exits with 0 although the disk still accepts the node's writes.

Node 0 is the only running member. Its path to the disk stalls with one write in flight. The
operator's first `evict 0 --keep-out` runs over a slow link, and is interrupted (SIGINT) after it
has changed the membership record. The operator repeats the command, which exits with 0. Node 0's
path then resumes. The disk must refuse the write.

--control omits the first command.
"""

import contextlib
import json
import signal
import socket
import sys
import threading
import time

import harness
from harness import BINARY, Cluster, run_reproduction, wait_for_socket, wait_until


class PausableProxy(harness.DelayProxy):
    def __init__(self, target_port):
        self.is_forwarding = threading.Event()
        self.is_forwarding.set()
        super().__init__(target_port)

    def write_chunks(self, destination, chunks):
        with contextlib.suppress(OSError):
            while chunk := chunks.get():
                time.sleep(max(0, chunk[0] - time.monotonic()))
                self.is_forwarding.wait()
                destination.sendall(chunk[1])
            destination.shutdown(socket.SHUT_WR)


def run_interrupted_eviction(cluster):
    proxy = PausableProxy(cluster.disk_port)
    proxy.round_trip_s = 0.8
    config_path = cluster.get_config_path("operator")
    config_text = (
        cluster.get_config_path("disk")
        .read_text()
        .replace(f":{cluster.disk_port}", f":{proxy.port}")
    )
    # The command's connection timeout is half of suspicion_timeout_ms.
    config_path.write_text(config_text + "[timing]\nsuspicion_timeout_ms = 40000\n")
    command = cluster.start_process(
        "evict",
        BINARY,
        "evict",
        0,
        "--keep-out",
        "--timeout",
        20000,
        "--config",
        config_path,
        preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL),
    )

    def is_kept_out():
        result = cluster.run_operator_command("status", "--json", "--timeout", 200)
        assert result.stdout, result.stderr
        return '"kept_out_nodes": [0]' in json.dumps(json.loads(result.stdout))

    assert wait_until(is_kept_out, 30), cluster.read_log("evict")
    command.send_signal(signal.SIGINT)
    print(f"first evict: exit status {command.wait()}")


def reproduce():
    harness.DelayProxy = PausableProxy
    with Cluster(2, proxied_ids=(0,)) as cluster:
        cluster.stop_node(1, signal.SIGTERM)
        writer = cluster.connect(0)
        writer.acquire_lock("row", "EX")
        reply = writer.execute("DISK.WRITE", 0, "old", "row")
        assert reply == "OK", reply
        cluster.disk_proxy.is_forwarding.clear()
        writer.send("DISK.WRITE", 0, "new", "row")
        time.sleep(0.2)
        if "--control" not in sys.argv:
            run_interrupted_eviction(cluster)
        result = cluster.run_operator_command("evict", 0, "--keep-out")
        print(result.stdout, end="")
        assert result.returncode == 0, result.stderr
        time.sleep(1)
        cluster.disk_proxy.is_forwarding.set()
        print(f"reply to the write: {writer.read_reply()}")
        time.sleep(1)
        cluster.start_node(1)
        assert wait_for_socket(cluster.directory / "node-1.sock", 15), cluster.read_log(
            "node-1"
        )
        time.sleep(0.5)
        data = cluster.connect(1).execute("DISK.READ", 0, 3)
        assert data in ("old", "new"), data
        return (
            data == "new",
            f"expected: the disk has 'old' after evict exited with 0; actual: it has '{data}'",
        )


run_reproduction(reproduce)
