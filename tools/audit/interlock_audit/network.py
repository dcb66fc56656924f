"""One network namespace per host, on one bridge. The caller runs in private namespaces."""

import subprocess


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


def route_through_device(device: str, host: int, destinations: list[int]) -> None:
    """Moves `device` to `host`. The routes to `destinations` end with the device."""
    routes = "".join(f"route add {get_address(destination)} dev {device} src {get_address(host)}\n"
                     for destination in destinations)
    run_shell(f"""
        ip link set {device} netns host{host}
        ip -n host{host} link set {device} txqueuelen 10000 up
        echo '{routes}' | ip -n host{host} -batch -""")
