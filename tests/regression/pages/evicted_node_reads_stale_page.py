# case: PAGE-6
"""A node that is cut off and evicted calls an overwritten page `current`.

Clients of node 0 hold a page in PR, one on the socket and one attached. All packets of node 0 are
dropped. After its eviction, node 1 gets EX, attaches version 2, and converts down. Only then do the
clients of node 0 send PAGE.GET and call read_page. Expected: an error, a delay, or any state but
`current` for version 1. --control leaves node 0 connected, and its clients take PR after the write.
"""

import subprocess
import sys

from client_program import LibraryClient
from harness import run_reproduction
from link_fixture import SlowLinkCluster
from packet_filter import enter_private_namespace

SOURCE = r"""
int main() {
  Node node = require_value(Node::attach("node-0.sock"));
  std::array<std::byte, 64> frame;
  GrantData data{frame};
  report_step("attached");
  const Lock lock = require_value(node.acquire("page/1", Mode::PR, {.grant_data = &data}));
  report_step("granted");
  const Status status = node.read_page(lock.get_id(), data);
  const bool is_stale =
      status.is_ok() && data.page_state == PageState::current && data.page_version != 2;
  report_step(is_stale ? "stale" : "not_stale");
}
"""
DROP_RULES = (
    "add table ip faults; add chain ip faults out { type filter hook output priority 0; }; "
    f"add rule ip faults out meta skgid {SlowLinkCluster.FIRST_GROUP_ID} drop"
)


def write_page(writer, lock, version, data):
    assert writer.execute("CONVERT", lock, "EX") == "OK"
    assert writer.execute("PAGE.SET", lock, version, data) == "OK"
    assert writer.execute("CONVERT", lock, "NL") == "OK"


def run_scenario():
    is_control = "--control" in sys.argv
    with SlowLinkCluster(3, linked_ids=[0]) as cluster:
        reader, writer = cluster.connect(0), cluster.connect(1)
        process = LibraryClient(cluster, SOURCE)
        process.read_step()
        write_lock = writer.acquire_lock("page/1", "NL")
        write_page(writer, write_lock, 1, "free")
        if is_control:
            write_page(writer, write_lock, 2, "sold")
        read_lock = reader.acquire_lock("page/1", "PR")
        process.run_next_step()
        if not is_control:
            subprocess.run(["nft", DROP_RULES], check=True)
            write_page(writer, write_lock, 2, "sold")
        reply = reader.execute("PAGE.GET", read_lock, timeout_s=12)
        outcome = process.run_next_step()
        return reply == ["current", 1, "free"] or outcome == "stale", (
            f"after the attachment of version 2: PAGE.GET={reply}, read_page={outcome}"
        )


enter_private_namespace()
run_reproduction(run_scenario)
