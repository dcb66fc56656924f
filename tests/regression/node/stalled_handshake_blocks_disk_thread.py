# case: NODE-30
"""O10, F6: a client of the disk service spins, past its timeout, while a TLS handshake stalls.

A proxy forwards only the service's bytes before TLS. --control: it forwards none.
"""

import resource
import socket
import subprocess
import sys
import time

from harness import BINARY, Cluster, run_reproduction, start_thread

FORWARDED_SIZES = [] if "--control" in sys.argv else [18, 20]  # Greeting and STARTTLS reply.


def forward_requests(client, service):
    while data := client.recv(4096):
        service.sendall(data)


def run_proxy(listener, disk_port):
    while True:
        client = listener.accept()[0]
        service = socket.create_connection(("127.0.0.1", disk_port))
        start_thread(forward_requests, client, service)
        for size in FORWARDED_SIZES:
            client.sendall(service.recv(size, socket.MSG_WAITALL))


def get_child_cpu_time_s():
    return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])


def stall_handshake():
    with Cluster(1) as cluster, socket.create_server(("127.0.0.1", 0)) as listener:
        start_thread(run_proxy, listener, cluster.disk_port)
        config_path = cluster.get_config_path("proxy")
        config_path.write_text(cluster.get_config_path(0).read_text().replace(
            f':{cluster.disk_port}"', f':{listener.getsockname()[1]}"'))
        start_time, start_cpu_time_s = time.monotonic(), get_child_cpu_time_s()
        exit_status = subprocess.call(
            ["timeout", "15", BINARY, "events", "--config", config_path, "--timeout", "2000"])
        duration_s = time.monotonic() - start_time
        cpu_time_s = get_child_cpu_time_s() - start_cpu_time_s
        return exit_status != 1 or cpu_time_s > 0.5, (
            "expected: exit_status=1 after 2 s without CPU use; "
            f"actual: {exit_status=} {duration_s=:.1f} {cpu_time_s=:.1f}")


run_reproduction(stall_handshake)
