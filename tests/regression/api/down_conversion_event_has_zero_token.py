# case: API-22 @race
"""The `granted` event of a conversion from EX to PW has fencing_token 0.

An attached process converts with a 50 ms timeout while its node is paused for 0.7 s.

--disk instead pauses the disk service, and the conversion follows an asynchronous write.
--control pauses nothing.
"""

import signal
import sys
import threading
import time

from client_program import ClientProcess, compile_client
from harness import Cluster, run_reproduction

SOURCE = r"""
int main(int, char** arguments) {
  Node node = *Node::attach(arguments[1]);
  CompletionQueue queue = *node.create_queue();
  const LockId lock = *queue.request_lock(nullptr, "row", Mode::EX, {}, nullptr);
  exchange_line(std::to_string(wait_for_event(queue, EventType::granted).fencing_token));
  static std::byte bytes[512];
  if (arguments[3][0] == '1')
    require_success(queue.write_disk(0, bytes, true, nullptr).is_ok(), "write_disk");
  require_success(queue.request_conversion(lock, Mode::PW, {.timeout = 50ms}, nullptr).is_ok(),
                  "request_conversion");
  exchange_line(std::to_string(wait_for_event(queue, EventType::granted).fencing_token));
  exchange_line(std::to_string(*node.get_fencing_token(lock)));
}
"""


def reproduce():
    with Cluster(1) as cluster:
        client = ClientProcess(
            cluster, compile_client(cluster, SOURCE), 0, int("--disk" in sys.argv)
        )
        expected_token = client.read_report()
        process = cluster.disk if "--disk" in sys.argv else cluster.nodes[0]
        if "--control" not in sys.argv:
            process.send_signal(signal.SIGSTOP)
        timer = threading.Timer(0.7, process.send_signal, [signal.SIGCONT])
        timer.start()
        time.sleep(0.02)
        actual_token = client.run_step()
        timer.join()
        time.sleep(0.5)
        print(f"get_fencing_token: {client.run_step()}")
        return (
            actual_token != expected_token,
            f"expected: fencing_token {expected_token}; actual: {actual_token}",
        )


run_reproduction(reproduce)
