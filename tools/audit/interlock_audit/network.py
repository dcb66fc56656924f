"""One network namespace per host, on one bridge. The caller runs in private namespaces."""

import subprocess
from pathlib import Path


def run_shell(script: str) -> None:
    subprocess.run(["sh", "-ec", script], check=True, stdin=subprocess.DEVNULL)


def get_address(host: int) -> str:
    return f"192.0.2.{host + 1}"


def get_command_prefix(host: int) -> list[str]:
    return ["nsenter", f"--net=/run/netns/host{host}"]


def create_network(host_count: int) -> None:
    run_shell("mkdir -p /run/netns; mount -t tmpfs tmpfs /run/netns;"
              "ip link add switch type bridge; ip link set switch up")
    for host in range(host_count):
        create_host(host)


def create_host(host: int) -> None:
    run_shell(f"""
        ip netns add host{host}
        ip link add link{host} type veth peer eth0 netns host{host}
        ip -n host{host} link set eth0 address 02:00:00:00:00:{host:02x}
        ip link set link{host} master switch up
        ip -n host{host} address add {get_address(host)}/24 dev eth0
        ip -n host{host} link set eth0 up
        ip -n host{host} link set lo up""")


def delete_host(host: int) -> None:
    """Its connections go silent, with no reset."""
    run_shell(f"ip link delete link{host}; ip netns delete host{host}")


def set_input_rule(host: int, rule: str) -> None:
    """Replaces the nftables rule for the packets that `host` receives. "" removes it."""
    ruleset = ("flush ruleset\ntable ip audit {\n"
               f"chain input {{\ntype filter hook input priority 0\n{rule}\n}}\n}}\n")
    subprocess.run([*get_command_prefix(host), "nft", "-f", "-"], input=ruleset, text=True,
                   check=True)


def drop_packets(sources: list[int], destinations: list[int]) -> None:
    for host in destinations:
        set_input_rule(host, f"ip saddr {{ {', '.join(map(get_address, sources))} }} drop")


def create_delay_line(directory: Path) -> None:
    """Creates the bridge `delayed`, whose packets take 10 +- 5 ms each way to the switch."""
    run_shell(f"""
        cd '{directory}'
        exec >>delay.log 2>&1
        ip link add delayed type bridge
        ip tuntap add near mode tap
        ip tuntap add far mode tap
        ip link set near master delayed up
        ip link set far master switch up
        ip link set delayed up
        vde_switch --daemon --hub --tap near --sock /run/netns/hub
        setsid -f sh -c 'sleep infinity | wirefilter -v /run/netns/hub:tap://far -d 10+5'""")


def attach_host(host: int, bridge: str) -> None:
    run_shell(f"ip link set link{host} master {bridge}")
