# case: PAGE-190
# case: PAGE-190 --reverse
"""A commit number does not cover a lock that its process holds through the other kind of session.

One process has a socket connection and an attached handle of node 0. It holds EX on the
connection, issues a number on the handle, and releases the lock. The next holder, on node 1, must
get at least that number from COMMITNUMBER.GET ("through any handle, connection or lockspace").

--reverse: it holds EX on the handle, and issues the number on the connection.
--control: it issues the number in the session that holds the lock.
"""

import sys

from client_program import LibraryClient
from harness import Cluster, run_reproduction

TRIAL_COUNT = 20
SOURCE = r"""
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

// Returns the command's reply, which must be an integer or a string of digits.
std::uint64_t run_command(int connection, const std::string& command) {
  char reply[256]{};
  const std::string line = command + "\r\n";
  if (write(connection, line.data(), line.size()) < 0 || read(connection, reply, 255) <= 0 ||
      (reply[0] != ':' && reply[0] != '$')) {
    require_ok({StatusCode::io_error, command + " failed: " + reply});
  }
  const std::string text = reply;
  return std::stoull(text.substr(reply[0] == ':' ? 1 : text.find('\n') + 1));
}

int main(int, char** arguments) {
  const bool locks_on_socket = arguments[2][0] == '1', issues_on_socket = arguments[3][0] == '1';
  Node node = require_value(Node::attach(arguments[1]));
  sockaddr_un address{.sun_family = AF_UNIX};
  std::string_view(arguments[1]).copy(address.sun_path, sizeof(address.sun_path) - 1);
  const int connection = socket(AF_UNIX, SOCK_STREAM, 0);
  if (connect(connection, reinterpret_cast<sockaddr*>(&address), sizeof(address)) != 0) return 2;
  for (report_step("connected");;) {
    Lock lock;
    if (locks_on_socket) {
      run_command(connection, "LOCK page EX");
    } else {
      lock = require_value(node.acquire("page", Mode::EX));
    }
    const CommitNumber number = issues_on_socket ? run_command(connection, "COMMITNUMBER.ISSUE")
                                                 : require_value(node.issue_commit_number());
    if (locks_on_socket) {
      run_command(connection, "UNLOCKALL");
    } else {
      require_ok(lock.release({.acknowledge = true}));
    }
    report_step(std::to_string(number));
  }
}
"""


def reproduce_fault():
    locks_on_socket = "--reverse" not in sys.argv
    issues_on_socket = locks_on_socket == ("--control" in sys.argv)
    with Cluster(2) as cluster:
        writer = LibraryClient(cluster, SOURCE, cluster.directory / "node-0.sock",
                               int(locks_on_socket), int(issues_on_socket))
        writer.read_step()
        successor, lower_count = cluster.connect(1), 0
        for _ in range(TRIAL_COUNT):
            issued_number = int(writer.run_next_step())
            successor.acquire_lock("page", "EX")
            lower_count += int(successor.execute("COMMITNUMBER.GET")) < issued_number
            successor.execute("UNLOCKALL")
    return lower_count != 0, (
        f"the next holder had a lower number in {lower_count} of {TRIAL_COUNT} trials")


run_reproduction(reproduce_fault)
