# case: DISK-125 @loop
"""On `san`, a node that a switch agent has fenced never unfences itself.

The agent is a mock of a fabric switch: `off` removes the host's path to the LUN, as udev does when
the port is disabled, and `on` restores it. Node 1 crashes, is fenced, and is restarted three times.
Expected: it runs its agent with action=on, and joins.

--control: the fence leaves the path readable, as fence_scsi does.
"""

import pathlib
import re
import signal
import sys
import tempfile

from harness import run_reproduction, wait_until
from support.fault_cluster import FAULT_TIMING
from support.voter_cluster import attach_loop_device, create_voter_cluster

AGENT_SOURCE = """#!/bin/sh
while read -r line; do export "${line:-empty=}"; done
case $action in
  on) ln -sfn "$device" "$link" ;;
  off) test "$keeps_path" = True || rm -f "$link" ;;
esac
echo "$action" >> "$link.actions"
"""


def configure_agents(cluster, device):
    (cluster.directory / "agent").write_text(AGENT_SOURCE)
    (cluster.directory / "agent").chmod(0o755)
    text = re.sub(r"^\[\[node]]\nid = (\d+)$",
                  r'\g<0>\nfence_agent = "./agent"\nfence_options_file = "node-\1.fence"',
                  cluster.config_file.read_text(), flags=re.M)
    cluster.config_file.write_text(text)
    for node_id in cluster.node_ids:
        link = cluster.directory / f"lun-{node_id}"
        link.symlink_to(device)
        (cluster.directory / f"node-{node_id}.fence").write_text(
            f"device={device}\nlink={link}\nkeeps_path={'--control' in sys.argv}\n")
        cluster.write_node_config(node_id, text.replace(device, str(link)))


def has_both_members(cluster):
    """Connects only to node 0, since the rejoin of node 1 waits for its clients to exit."""
    return cluster.get_info(0).get("member_ids") == "0,1"


def read_actions(cluster):
    return (cluster.directory / "lun-1.actions").read_text().split()


def restart_fenced_node():
    with (tempfile.TemporaryDirectory() as directory,
          attach_loop_device(pathlib.Path(directory) / "lun") as device,
          create_voter_cluster(2, FAULT_TIMING, disk_table=(
              f'[disk]\nbackend = "san"\ndevice_file = "{device}"\n')) as cluster):
        configure_agents(cluster, device)
        cluster.start_disk()
        for node_id in cluster.node_ids:
            cluster.spawn_node(node_id)
        assert wait_until(
            lambda: has_both_members(cluster) and cluster.get_socket_file(1).exists(), 20)
        cluster.stop_node(1, signal.SIGKILL)
        assert wait_until(lambda: "off" in read_actions(cluster), 20)
        exit_statuses = []
        while len(exit_statuses) < 3 and not has_both_members(cluster):
            node = cluster.spawn_node(1)
            wait_until(lambda: node.poll() is not None or has_both_members(cluster), 20)
            exit_statuses.append(node.poll())
            if node.poll() is None:
                break
        return not has_both_members(cluster), (
            f"expected: node 1 unfences itself and joins; actual: actions={read_actions(cluster)}"
            f" {exit_statuses=} {cluster.read_log('node-1').splitlines()[-1]}")


run_reproduction(restart_fenced_node)
