# case: PAGE-5
"""The documented page recovery loses a member's change if read_page returns `unknown`.

Node 1 changes byte 0 of a page, and keeps version 1 unwritten. Node 2 receives it, changes byte 1,
logs that, and is killed. The handler on node 0 follows "Recovery" in docs/reference/pages.md. While
it calls read_page, the host of node 1 and the disk service freezes for 2 s, so nobody is evicted.
Expected: the recovered page has both changes. The handler repeats read_page after `unknown` only if
step 2 of the manual names that state, or after an error.

--control: nothing freezes.
"""

import re
import signal
import sys
import time

from client_program import LibraryClient
from harness import REPOSITORY, Cluster, run_reproduction
from recovery_fixture import HANDLER_CONFIG
from support.cluster import pause_process

NAME = "@0/page/1"
# A page has two seats and its version. A node's log record is the changed index, value and version.
SOURCE = r"""
int main(int, char** arguments) {
  const std::string name = arguments[1];
  const bool repeats_unknown = std::stoi(arguments[2]) != 0;
  Node node = require_value(Node::attach("node-0.sock"));
  CompletionQueue queue = require_value(node.create_queue());
  require_ok(queue.subscribe_membership(nullptr));
  report_step("subscribed");
  Event request;
  while (request.type != EventType::recovery_requested) {
    queue.poll({&request, 1}, 1s);
  }
  Event grant;
  while (grant.type != EventType::granted) {
    require_value(queue.adopt_lock(nullptr, name, Mode::EX, nullptr));
    grant = wait_for_outcome(queue);
  }
  report_step("adopted");
  const auto get_bytes = [](std::string& text) { return std::as_writable_bytes(std::span(text)); };
  std::string buffer(3, '\0'), page(3, '\0'), record(3, '\0');
  GrantData data{get_bytes(buffer)};
  while (!node.read_page(grant.lock, data).is_ok() ||
         (repeats_unknown && data.page_state == PageState::unknown)) {
    std::this_thread::sleep_for(10ms);
  }
  require_ok(node.read_disk(0, get_bytes(page)));
  if (data.page_state == PageState::current || buffer[2] > page[2]) {
    page = buffer;
  }
  for (const Incarnation& failed : node.get_membership().unrecovered) {
    require_ok(node.read_disk(4096 * (1 + failed.node), get_bytes(record)));
    if (record[2] > page[2]) {
      page[record[0] - '0'] = record[1];
      page[2] = record[2];
    }
  }
  const std::uint64_t version = page[2] - '0';
  require_ok(node.write_disk(0, get_bytes(page)));
  require_ok(node.confirm_page_written(name, version));
  const ReleaseData release{.page = PageImage{get_bytes(page), version, true}};
  require_ok(node.release(grant.lock, {.release_data = &release}));
  require_ok(node.complete_recovery(request.incarnation));
  report_step(data.page_state == PageState::unknown ? "unknown" : "known");
}
"""


def does_step_name_unknown():
    manual = (REPOSITORY / "docs/reference/pages.md").read_text()
    return "`unknown`" in re.search(r"^## Recovery\n(.*?)^## ", manual, re.M | re.S)[1]


def run_scenario():
    with Cluster(3, extra_config=HANDLER_CONFIG) as cluster:
        handler = LibraryClient(cluster, SOURCE, NAME, int(does_step_name_unknown()))
        handler.read_step()
        member, failing = cluster.connect(1), cluster.connect(2)
        lock = member.acquire_lock(NAME, "EX")
        assert member.execute("DISK.WRITE", 0, "--0", NAME) == "OK"
        assert member.execute("DISK.WRITE", 8192, "0A1", NAME) == "OK"
        assert member.execute("PAGE.SET", lock, 1, "A-1") == "OK"
        assert member.execute("UNLOCK", lock) == "OK"
        assert failing.execute("PAGE.GET", failing.acquire_lock(NAME, "EX"))[2] == "A-1"
        assert failing.execute("DISK.WRITE", 12288, "1B2", NAME) == "OK"
        cluster.stop_node(2)
        handler.run_next_step()
        frozen = [] if "--control" in sys.argv else [cluster.disk, cluster.nodes[1]]
        for process in frozen:
            pause_process(process)
        handler.start_next_step()
        time.sleep(2)
        for process in frozen:
            process.send_signal(signal.SIGCONT)
        read_state = handler.read_step()
        state, _, page = member.execute("PAGE.GET", member.acquire_lock(NAME, "PR"))
        disk_page = member.execute("DISK.READ", 0, 3)
        unwritten_pages = member.execute("PAGE.UNWRITTEN")
        return disk_page != "AB2", (
            f"expected AB2; actual after {read_state=}: {state} {page}, {disk_page=},"
            f" and node 1 has {unwritten_pages=}")


run_reproduction(run_scenario)
