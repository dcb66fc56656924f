# case: REC-1 @race
"""A recovery handler's write overwrites a committed write, after its successor has completed the
recovery.

Node 1 is killed with "table" in EX. Node 0's disk path has a round trip of 30 ms. An attached
handler submits one 32 MiB redo write, and shuts down in order: it destroys its queue, which waits
for the write. A standby handler retries subscribe_membership(), gets the recovery, redoes the same
bytes in 1 MiB writes, and completes the recovery. A client then takes EX, and durably writes the
last block. That write must stay.

--control kills the first handler (SIGKILL) instead, in which case the node delays the successor
until the write ends.
"""

import time

from client_program import ClientProcess, compile_client
from harness import Cluster, run_reproduction

REDO_SIZE = 32 << 20
SOURCE = r"""
#include <csignal>
int main(int, char** arguments) {
  Node node = *Node::attach(arguments[1]);
  const bool is_first = arguments[3][0] == '1';
  const std::vector<std::byte> redo(atoi(arguments[4]), std::byte{'r'});
  {
    CompletionQueue queue = *node.create_queue();
    if (!is_first)
      std::cout << "standby" << std::endl;
    while (!queue.subscribe_membership(nullptr).is_ok())
      std::this_thread::sleep_for(5ms);
    const Incarnation incarnation =
        wait_for_event(queue, EventType::recovery_requested).incarnation;
    if (is_first) {
      exchange_line("recovering");
      require_success(queue.write_disk(0, redo, false, nullptr).is_ok(), "write_disk");
      std::this_thread::sleep_for(10ms);
      if (arguments[2][0] == '1')
        raise(SIGKILL);
    } else {
      constexpr std::size_t kWriteSize = 1 << 20;
      for (std::size_t offset = 0; offset < redo.size(); offset += kWriteSize) {
        require_success(
            queue.write_disk(offset, std::span(redo).subspan(offset, kWriteSize), false, nullptr)
                .is_ok(),
            "write_disk");
      }
      for (std::size_t offset = 0; offset < redo.size(); offset += kWriteSize) {
        require_success(wait_for_event(queue, EventType::disk_completed).status == StatusCode::ok,
                        "the redo write");
      }
      require_success(node.flush_disk().is_ok(), "flush_disk");
      require_success(node.complete_recovery(incarnation).is_ok(), "complete_recovery");
    }
  }
  std::cout << "finished" << std::endl;
}
"""


def reproduce():
    config = "[sessions]\nhas_recovery_handler = true\n"
    with Cluster(2, proxied_ids=(0,), extra_config=config) as cluster:
        program, owner, writer = (
            compile_client(cluster, SOURCE),
            cluster.connect(1),
            cluster.connect(0),
        )
        owner.acquire_lock("table", "EX")
        cluster.stop_node(1)
        first_handler = ClientProcess(cluster, program, 0, 1, REDO_SIZE)
        first_handler.read_report()
        ClientProcess(cluster, program, 0, 2, REDO_SIZE).read_report()
        cluster.disk_proxy.round_trip_s = 0.03
        first_handler.process.stdin.write("\n")
        writer.acquire_lock("table", "EX")
        reply = writer.execute("DISK.WRITE", REDO_SIZE - 512, "new", "table")
        assert reply == "OK", reply
        first_handler.process.wait(20)
        time.sleep(2)
        data = writer.execute("DISK.READ", REDO_SIZE - 512, 3)
        return data != "new", f"expected: the EX holder reads its committed 'new'; actual: '{data}'"


run_reproduction(reproduce)
