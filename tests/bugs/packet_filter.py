"""A private network namespace, and packet loss inside it. Used by the scripts beside it."""

import contextlib
import os
import subprocess
import sys


def enter_private_namespace():
    """Execute this script again in a new network namespace, unless it already runs in one."""
    if "--in-namespace" not in sys.argv:
        os.execvp("unshare", ["unshare", "--net", sys.executable, *sys.argv, "--in-namespace"])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


@contextlib.contextmanager
def drop_packets(ports):
    """Drop every TCP packet from or to one of `ports`."""
    assert "--in-namespace" in sys.argv, "call enter_private_namespace() first"
    port_set = "{" + ",".join(map(str, ports)) + "}"
    rules = (
        "table ip faults {\nchain input {\ntype filter hook input priority 0\n"
        f"tcp sport {port_set} drop\ntcp dport {port_set} drop\n}}\n}}\n"
    )
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
    try:
        yield
    finally:
        subprocess.run(["nft", "flush", "table", "ip", "faults"], check=True)
