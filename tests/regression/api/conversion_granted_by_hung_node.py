# case: API-1 @race
"""An up-conversion of an attached process returns ok during a short pause of its node, although
nobody granted it.

The client library takes the lock's mode from the latest polled `granted` event. If that mode is
outdated, it classifies an unanswered up-conversion as a down-conversion, which succeeds at its
timeout. Two call sequences:

  down_conversion  EX, request_conversion(NL) whose event is not polled yet, then convert(PW).
  rollback         CR, savepoint, request_at_least(EX), roll_back_to() before the poll, poll, then
  convert(PW).

Node 1 holds PW during that last call, and node 0 is paused until the call returns (under 0.7 s, so
it stays a member).
--control polls each event before the next call. The pause remains.
"""

import subprocess
import sys

from harness import Cluster, compile_program, run_reproduction

SOURCE = r"""
#include <interlock/interlock.hpp>
#include <iostream>
#include <thread>
using namespace interlock;
using namespace std::chrono_literals;

void require_success(bool is_ok, const char* call) {
  if (!is_ok)
    std::cerr << call << " failed\n", exit(2);
}
void wait_for_grant(CompletionQueue& queue) {
  for (Event event; event.type != EventType::granted;)
    require_success(queue.poll({&event, 1}, 5s) == 1, "poll");
}
void exchange_line(const std::string& report) {
  std::string line;
  std::cout << report << std::endl;
  std::getline(std::cin, line);
}

int main(int, char** arguments) {
  const std::string sequence = arguments[2];
  const bool is_control = arguments[3][0] == '1';
  Node node = *Node::attach(arguments[1]);
  CompletionQueue queue = *node.create_queue();
  Transaction transaction = *node.begin_transaction();
  const LockId lock = *transaction.acquire(sequence, sequence == "rollback" ? Mode::CR : Mode::EX);
  if (sequence == "rollback") {
    const Savepoint savepoint = *transaction.create_savepoint();
    require_success(queue.request_at_least(transaction, sequence, Mode::EX, {}, nullptr).is_ok(),
                    "request_at_least");
    std::this_thread::sleep_for(100ms);
    if (is_control)
      wait_for_grant(queue);
    require_success(transaction.roll_back_to(savepoint).is_ok(), "roll_back_to");
    for (Event event; queue.poll({&event, 1}, 50ms) != 0;) {
    }
  } else {
    require_success(queue.request_conversion(lock, Mode::NL, {}, nullptr).is_ok(),
                    "request_conversion");
    if (is_control)
      wait_for_grant(queue);
  }
  exchange_line("lowered");
  const Status status = node.convert(lock, Mode::PW, {.timeout = 100ms});
  exchange_line(std::string(get_status_code_name(status.get_code())));
  const bool has_written =
      status.is_ok() && node.write_disk(0, std::as_bytes(std::span("node0", 5))).is_ok();
  std::this_thread::sleep_for(200ms);
  exchange_line("has_written=" + std::to_string(has_written) +
                " is_lease_valid=" + std::to_string(node.is_lease_valid()));
}
"""


def exchange_line(process):
    process.stdin.write("\n")
    return process.stdout.readline().strip()


def run_sequence(cluster, program, sequence):
    """Return the status code of convert(PW) while node 1 holds PW."""
    cluster.wait_until_healthy()
    process = cluster.start_process(
        "client",
        program,
        cluster.directory / "node-0.sock",
        sequence,
        int("--control" in sys.argv),
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
        bufsize=1,
    )
    assert process.stdout.readline().strip() == "lowered", cluster.read_log("client")
    holder = cluster.connect(1)
    holder.acquire_lock(sequence, "PW", "TIMEOUT", 5000)
    assert holder.execute("DISK.WRITE", 0, "node1", sequence) == "OK"
    cluster.pause_node(0)
    status_code = exchange_line(process)
    cluster.resume_node(0)
    assert status_code, cluster.read_log("client")
    report = exchange_line(process)
    assert holder.execute("LEASE") > 0, "node 1 has no lease"
    print(
        f"{sequence}: convert(PW)={status_code} {report}; the PW holder on node 1 wrote node1 and"
        f" reads {holder.execute('DISK.READ', 0, 5)}"
    )
    return status_code


def check_conversions():
    with Cluster(3) as cluster:
        program = compile_program(cluster.directory / "client", SOURCE)
        status_codes = {
            sequence: run_sequence(cluster, program, sequence)
            for sequence in ("down_conversion", "rollback")
        }
    return (
        "ok" in status_codes.values(),
        (
            "convert(PW) while another node holds PW: expected a failure such as timeout, actual"
            f" {status_codes}"
        ),
    )


if __name__ == "__main__":
    run_reproduction(check_conversions)
