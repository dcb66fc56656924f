# case: DISK-8 stateless-clone @loop
# case: DISK-8 stateless-original @loop
# case: DISK-8 other-host @loop
# case: DISK-8 brief-agreement @loop
# case: DISK-8 unadmitted @loop
# case: DISK-31 kept-out @loop @race
# case: DISK-31 exact-clone @loop @race
# case: DISK-60 unlisted @loop @race
"""B12: two nodes hold EX on two copies of the image, in networks that cannot reach each other.

Each site has its own network, state files and block-level clone of the image's volume.
stateless-clone     Node 1 has no state file, and starts on a clone at another disk.address.
stateless-original  Both nodes move to an accepted copy. Node 1 then starts on the original without
                    a state file.
other-host          Node 1 starts on a clone at the same disk.address, under another host name.
brief-agreement     Node 1 reaches an accepted copy, and stops before node 2 does. It then starts on
                    the original.
unadmitted          Node 1 agrees to a clone at another address, but cannot ask node 0, and stops.
                    It then starts on the original.
kept-out            An operator keeps node 1 out of an accepted copy, and starts it on the original.
exact-clone         Node 1 starts on a clone with the same disk.address, host name and path.
unlisted            The configuration of an accepted copy omits node 0.
--control: node 1 starts at the site of node 0, with its configuration, and waits for its lock.
"""

import contextlib
import re
import shutil
import signal
import subprocess
import sys
import time

from harness import BINARY, Client, Cluster, run_reproduction, wait_for_socket, wait_until

CASE = sys.argv[1]
# Not a loopback address, since a node can inspect the others that have one.
HOST = "192.0.2.1"
JOIN_TIMEOUT_S = 4


class Site:
    def __init__(self, cluster, name, device_file):
        self.cluster = cluster
        self.directory = cluster.directory / name
        self.directory.mkdir()
        shutil.copy(cluster.directory / "cluster.key", self.directory)
        self.device_file = shutil.copy(device_file, self.directory / "device")
        volume = cluster.directory / "volume"
        volume.mkdir(exist_ok=True)
        self.config_file = self.directory / "config.toml"
        self.config_file.write_text(
            cluster.get_config_path("disk").read_text().replace("127.0.0.1", HOST)
            .replace("[disk]\n", f'[disk]\nimage_file = "{volume}/disk.img"\nsize = 1048576\n'))
        script = (f'ip link set lo up && ip address add {HOST}/32 dev lo && '
                  'mount -o loop "$0" volume && echo && exec sleep 1000')
        holder = cluster.start_process(name, "unshare", "--net", "--mount", "--uts", "sh", "-c",
                                       script, self.device_file, stdout=subprocess.PIPE)
        assert holder.stdout.readline(), cluster.read_log(name)
        self.holder_id = holder.pid
        self.prefix = ["nsenter", "--net", "--mount", "--uts", "--target", str(holder.pid)]
        self.nodes = {}

    def edit_config(self, old_text, new_text):
        assert old_text in self.config_file.read_text()
        self.config_file.write_text(self.config_file.read_text().replace(old_text, new_text))

    def start_command(self, *arguments):
        return self.cluster.start_process(
            self.directory.name, *self.prefix, BINARY, *arguments, "--config", self.config_file)

    def run_command(self, *arguments):
        assert self.start_command(*arguments).wait(30) == 0, self.read_log()

    def read_log(self):
        return self.cluster.read_log(self.directory.name)

    def start_disk(self):
        (self.directory / "disk.pid").unlink(missing_ok=True)
        self.disk = self.start_command("disk")
        assert wait_until((self.directory / "disk.pid").exists, 10), self.read_log()

    def start_nodes(self, *node_ids):
        for node_id in node_ids:
            self.nodes[node_id] = self.start_command("node", "--id", node_id)

    def stop_node(self, node_id):
        self.nodes[node_id].send_signal(signal.SIGTERM)
        self.nodes[node_id].wait()

    def wait_for_node(self, node_id, timeout_s):
        return wait_for_socket(self.directory / f"node-{node_id}.sock", timeout_s, self.holder_id)

    def connect(self, node_id):
        return Client(self.directory / f"node-{node_id}.sock")


def create_sites(cluster):
    """Returns the original site and its clone. Every node has joined, and nothing runs."""
    device_file = cluster.directory / "device"
    subprocess.run(["mkfs.ext4", "-q", "-I", "256", device_file, "8m"], check=True,
                   stdout=subprocess.DEVNULL)
    original = Site(cluster, "original", device_file)
    original.start_disk()
    original.start_nodes(*range(cluster.node_count))
    assert all(original.wait_for_node(node_id, 20) for node_id in original.nodes)
    for node_id in original.nodes:
        original.stop_node(node_id)
    original.disk.terminate()
    original.disk.wait()
    subprocess.run([*original.prefix, "sync", "-f", cluster.directory / "volume"], check=True)
    clone = Site(cluster, "clone", original.device_file)
    for state_file in original.directory.glob("*.state"):
        shutil.copy(state_file, clone.directory)
    if CASE == "other-host":
        subprocess.run([*clone.prefix, "hostname", "other-host"], check=True)
    elif CASE != "exact-clone":
        clone.edit_config(f":{cluster.disk_port}", ":10809")
    if CASE == "unlisted":
        clone.edit_config(f'[[node]]\nid = 0\naddress = "{HOST}:{cluster.node_ports[0]}"\n', "")
    if CASE in ("stateless-original", "brief-agreement", "kept-out", "unlisted"):
        clone.run_command("accept-image", "--highest-token", 0)
    return original, clone


def start_first_node(cluster, original, clone):
    """Starts node 0. Returns its site, and the one for node 1."""
    if CASE in ("stateless-clone", "other-host", "exact-clone", "unlisted"):
        original.start_nodes(0)
        original.run_command("confirm-image")
        return original, clone
    if CASE == "unadmitted":
        clone.edit_config(f":{cluster.node_ports[0]}", ":7400")
        clone.start_nodes(1)
        assert wait_until(lambda: "node 0 at" in clone.read_log(), 20), clone.read_log()
        clone.edit_config(":7400", f":{cluster.node_ports[0]}")
    clone.start_nodes(0)
    if CASE == "kept-out":
        clone.run_command("evict", 1, "--keep-out")
        return clone, original
    if CASE == "unadmitted":
        assert clone.wait_for_node(0, 20), clone.read_log()
    elif CASE == "brief-agreement":
        clone.start_nodes(1)
        assert wait_until(lambda: clone.read_log().count("node 2 at") >= 2, 20), clone.read_log()
    else:
        clone.start_nodes(1)
        assert clone.wait_for_node(0, 20) and clone.wait_for_node(1, 20), clone.read_log()
    clone.stop_node(1)
    shutil.copy(clone.directory / "node-1.state", original.directory)
    if CASE == "brief-agreement":
        time.sleep(0.5)
        clone.start_nodes(2)
    return clone, original


def lock_on_both_copies():
    cluster = Cluster(3 if CASE == "brief-agreement" else 2)
    with contextlib.ExitStack() as cleanup:
        cleanup.push(cluster)
        sites = create_sites(cluster)
        for site in sites:
            site.start_disk()
        first_site, second_site = start_first_node(cluster, *sites)
        if CASE == "brief-agreement" and not first_site.wait_for_node(0, JOIN_TIMEOUT_S):
            return False, "node 0 waits for node 1"
        assert first_site.wait_for_node(0, 20), first_site.read_log()
        holder = first_site.connect(0)
        holder.acquire_lock("seat", "EX")
        if "--control" in sys.argv:
            second_site = first_site
        if CASE.startswith("stateless"):
            (second_site.directory / "node-1.state").unlink()
        second_site.start_nodes(1)
        if not second_site.wait_for_node(1, JOIN_TIMEOUT_S):
            # In `unadmitted`, the heartbeats of node 0 may vouch for the clone before node 1 stops.
            pattern = "--keep-out|keeps node 1 out" + "|it is older" * (CASE == "unadmitted")
            assert wait_until(lambda: re.search(pattern, second_site.read_log()), 20), \
                second_site.read_log()
            return False, "node 1 waits"
        reply = second_site.connect(1).execute("LOCK", "seat", "EX", "TIMEOUT", 2000)
        lease_ms = holder.execute("LEASE")
        return isinstance(reply, int) and lease_ms > 0, (
            f"expected: no second grant; actual: {reply}, beside a holder with {lease_ms=}")


run_reproduction(lock_on_both_copies)
