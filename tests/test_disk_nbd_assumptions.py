"""The disk service and its client check what they assume about nbdkit and the NBD handshake."""

import contextlib
import os
import shutil
import socket
import subprocess
import threading

import pytest

from support.cluster import run_interlock

FLAGS_OFFSET = 16
# nbdkit's reads no longer reach the plugin, as if it called recv().
DIRECT_READ_SOURCE = """
#include <sys/syscall.h>
#include <unistd.h>
ssize_t read(int descriptor, void* buffer, size_t size) {
  return syscall(SYS_read, descriptor, buffer, size);
}
"""


def relay_bytes(source, destination):
    with contextlib.suppress(OSError):
        while chunk := source.recv(1 << 16):
            destination.sendall(chunk)
        destination.shutdown(socket.SHUT_WR)


def relay_with_flags(listener, service_address, flags):
    """Replaces the handshake flags in the greeting of each connection, until `listener` closes."""
    host, port = service_address.rsplit(":", 1)
    with contextlib.suppress(OSError):
        while True:
            with listener.accept()[0] as client, socket.create_connection((host, port)) as service:
                greeting = service.recv(FLAGS_OFFSET + 2, socket.MSG_WAITALL)
                client.sendall(greeting[:FLAGS_OFFSET] + flags.to_bytes(2, "big"))
                upload = threading.Thread(target=relay_bytes, args=(client, service))
                upload.start()
                relay_bytes(service, client)
                upload.join()


@pytest.mark.parametrize("flags, is_accepted", [(0x0001, True), (0x4007, True), (0x0002, False)])
def test_client_needs_only_the_fixed_newstyle_flag(create_cluster, flags, is_accepted):
    cluster = create_cluster(1).start()
    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=relay_with_flags, args=(listener, cluster.addresses[0], flags),
                         daemon=True).start()
        config_file = cluster.directory / "relayed.toml"
        config_file.write_text(cluster.config_file.read_text().replace(
            cluster.addresses[0], f"127.0.0.1:{listener.getsockname()[1]}"))
        assert cluster.stop_node(0) == 0
        result = run_interlock("events", "--config", config_file)
        listener.shutdown(socket.SHUT_RDWR)
    assert (result.returncode == 0) == is_accepted, result
    assert ("not an NBD server" in result.stderr) != is_accepted, result


def test_service_refuses_nbdkit_that_bypasses_the_input_limit(create_cluster, tmp_path):
    library = tmp_path / "direct_read.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=DIRECT_READ_SOURCE,
                   text=True, check=True)
    wrapper = tmp_path / "nbdkit"
    wrapper.write_text(f'#!/bin/sh\nLD_PRELOAD="{library} $LD_PRELOAD" '
                       f'exec {shutil.which("nbdkit")} "$@"\n')
    wrapper.chmod(0o755)
    cluster = create_cluster(1)
    cluster.start_disk(prefix=["env", f"PATH={tmp_path}:{os.environ['PATH']}"])
    result = run_interlock("events", "--config", cluster.config_file)
    assert result.returncode != 0 and "nbdkit does not call read()" in result.stderr, result
    assert "nbdkit does not call read()" in cluster.read_log("disk")
