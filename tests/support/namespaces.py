"""Network and mount namespaces that a test creates for itself.

They have no names, and no link to the host's network. Each lasts as long as a child process that
reads a pipe from the test, so the kernel removes it even if the test is killed.
"""

import itertools
import os
import subprocess

import pytest

from support.waiting import TIMEOUT

# The verdicts of Network.block().
DROP = "drop"
REJECT_TCP = "meta l4proto tcp reject with tcp reset"
REJECT_ICMP = "reject"

NODE_PORT = 7400


class Namespace:
    """A new namespace of `kind`, "net" or "mount". Skips the test if it may not create one."""

    def __init__(self, kind):
        if os.geteuid() != 0:
            pytest.skip(f"creating a {kind} namespace needs root")
        self._process = subprocess.Popen(
            ["unshare", f"--{kind}", "sh", "-c", "echo ready; exec cat"], text=True,
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        if (line := self._process.stdout.readline()) != "ready\n":
            self.close()
            pytest.skip(f"cannot create a {kind} namespace: {line.strip()}")
        self.process_id = self._process.pid
        self.prefix = ("nsenter", f"--{kind}", "--target", str(self.process_id))

    def run_command(self, *arguments, script=""):
        """Runs a command in the namespace, with `script` as its input, and returns its output."""
        result = subprocess.run([*self.prefix, *map(str, arguments)], input=script, text=True,
                                capture_output=True, timeout=TIMEOUT, check=False)
        assert result.returncode == 0, f"{arguments}: {result.stderr}"
        return result.stdout

    def close(self):
        self._process.communicate(timeout=TIMEOUT)


class Network:
    """One namespace per host name, each linked to a router namespace that filters the packets.

    The filter is not on the hosts, so a sender cannot tell a dropped packet from a delivered one.
    `stack`, an ExitStack, owns the namespaces.
    """

    def __init__(self, stack, host_names):
        def create_namespace():
            namespace = Namespace("net")
            stack.callback(namespace.close)
            return namespace

        self._router = create_namespace()
        self.hosts = {name: create_namespace() for name in host_names}
        self._subnets = {name: f"198.18.{index}" for index, name in enumerate(host_names)}
        self._router.run_command("tee", "/proc/sys/net/ipv4/ip_forward", script="1")
        for name in host_names:
            self._link_host(name)
        self._apply_rules("add table ip faults",
                          "add chain ip faults links { type filter hook forward priority 0; }")

    def get_ip_address(self, host_name):
        return f"{self._subnets[host_name]}.2"

    def block(self, links, verdict=DROP):
        """Applies `verdict` to the packets of each (source, destination), all in one step."""
        self._apply_rules(*(
            f"add rule ip faults links ip saddr {self.get_ip_address(source)} "
            f"ip daddr {self.get_ip_address(destination)} {verdict}"
            for source, destination in links))

    def heal(self):
        self._apply_rules("flush chain ip faults links")

    def reset_connections(self, host_name):
        """Aborts the host's established TCP connections, and returns their number."""
        output = self.hosts[host_name].run_command(
            "ss", "--kill", "--tcp", "--numeric", "--no-header", "state", "established")
        return len(output.splitlines())

    def _link_host(self, name):
        subnet, host = self._subnets[name], self.hosts[name]
        self._router.run_command("ip", "-batch", "-", script=f"""
            link add name to-{name} type veth peer name uplink netns {host.process_id}
            address add {subnet}.1/24 dev to-{name}
            link set dev to-{name} up""")
        host.run_command("ip", "-batch", "-", script=f"""
            address add {subnet}.2/24 dev uplink
            link set dev uplink up
            link set dev lo up
            route add default via {subnet}.1""")

    def _apply_rules(self, *commands):
        self._router.run_command("nft", "--file", "-", script="\n".join(commands) + "\n")


def list_links(sources, destinations):
    """Returns the links from each of `sources` to each of `destinations`."""
    return list(itertools.product(sources, destinations))


def list_two_way_links(left_hosts, right_hosts):
    return list_links(left_hosts, right_hosts) + list_links(right_hosts, left_hosts)
