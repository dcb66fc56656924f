# case: PAGE-191 @race
"""A commit number does not cover a lock on a connection that its process has inherited.

A program connects to the socket, and then forks, as a daemon does. The child attaches a handle. It
holds EX on the connection, issues a number on the handle, and releases the lock. The next holder,
on node 1, must get at least that number. The node looks for the handle under the parent's ID.

--control: the program forks before it connects.
"""

import sys

from client_program import LibraryClient
from harness import Cluster, run_reproduction

TRIAL_COUNT = 20
SOURCE = r"""
#include <signal.h>
#include <sys/prctl.h>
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

// The parent only waits, so that the script can end both.
void continue_in_child() {
  if (fork() != 0) pause();
  prctl(PR_SET_PDEATHSIG, SIGKILL);
}

int main(int, char** arguments) {
  const bool forks_first = arguments[2][0] == '1';
  if (forks_first) continue_in_child();
  sockaddr_un address{.sun_family = AF_UNIX};
  std::string_view(arguments[1]).copy(address.sun_path, sizeof(address.sun_path) - 1);
  const int connection = socket(AF_UNIX, SOCK_STREAM, 0);
  if (connect(connection, reinterpret_cast<sockaddr*>(&address), sizeof(address)) != 0) return 2;
  if (!forks_first) continue_in_child();
  Node node = require_value(Node::attach(arguments[1]));
  for (report_step("connected");;) {
    run_command(connection, "LOCK page EX");
    const CommitNumber number = require_value(node.issue_commit_number());
    run_command(connection, "UNLOCKALL");
    report_step(std::to_string(number));
  }
}
"""


def reproduce_fault():
    with Cluster(2) as cluster:
        writer = LibraryClient(cluster, SOURCE, cluster.directory / "node-0.sock",
                               int("--control" in sys.argv))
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
