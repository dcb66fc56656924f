# case: RBD-12 @exclusive
"""C1: a node accepts a CRUSH rule that puts two replicas on one host.

The rule is that of Ceph's manual for a primary on SSDs: one host for the first replica, and then
an independent choice of hosts for the others. Here each host has one OSD of each class, and the
rule is checked with `crushtool`. Expected: `format` or the node refuses the pool.

--control: the rule takes all replicas in one step.
"""

import re
import subprocess
import sys

from ceph_fixture import create_rbd_cluster, local_ceph, start_ceph_cluster
from harness import run_reproduction
from support.voter_storage import has_node_started

FIRST_STEPS = "step take default class ssd\nstep chooseleaf firstn 1 type host\nstep emit\n"
LAST_STEPS = "step take default class hdd\nstep chooseleaf firstn 0 type host\nstep emit\n"
HOST_COUNT = 3


def format_crush_map(steps):
    """OSDs 3 to 5 are only in the map, so a placement group that needs one is undersized."""
    hosts = range(HOST_COUNT)
    return "".join([
        "tunable choose_total_tries 50\ntunable chooseleaf_descend_once 1\n",
        *(f"device {index} osd.{index} class hdd\n" for index in hosts),
        *(f"device {index + 3} osd.{index + 3} class ssd\n" for index in hosts),
        "type 0 osd\ntype 1 host\ntype 11 root\n",
        *(f"host host{index} {{\nid {-2 - index}\nalg straw2\nhash 0\nitem osd.{index} weight 1\n"
          f"item osd.{index + 3} weight 1\n}}\n" for index in hosts),
        "root default {\nid -1\nalg straw2\nhash 0\n",
        *(f"item host{index} weight 2\n" for index in hosts), "}\n",
        f"rule mixed {{\nid 0\ntype replicated\nmin_size 1\nmax_size 10\n{steps}}}\n"])


def start_on_mixed_rule():
    with start_ceph_cluster() as ceph, create_rbd_cluster(ceph, 1) as cluster:
        cluster.start_disk()
        text_file, map_file = ceph.directory / "crush.txt", ceph.directory / "crush.bin"
        text_file.write_text(
            format_crush_map(LAST_STEPS if "--control" in sys.argv else FIRST_STEPS + LAST_STEPS))
        local_ceph.run_program("crushtool", "--compile", text_file, "--outfn", map_file)
        mappings = subprocess.check_output(
            ["crushtool", "--infn", map_file, "--test", "--num-rep", "3", "--show-mappings"],
            text=True)
        placements = [{int(osd) % HOST_COUNT for osd in osds.split(",")}
                      for osds in re.findall(r"\[(.*)\]", mappings)]
        shared_count = sum(len(hosts) < 3 for hosts in placements)
        local_ceph.run_program("ceph", "--conf", ceph.config_file, "osd", "setcrushmap",
                               "--in-file", map_file)
        is_accepted = has_node_started(cluster, 0)
    return is_accepted and shared_count != 0, (
        f"{shared_count} of {len(placements)} placements have two replicas on one host; the node "
        f"has {'accepted' if is_accepted else 'refused'} the pool")


run_reproduction(start_on_mixed_rule)
