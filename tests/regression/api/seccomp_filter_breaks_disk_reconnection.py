# case: API-37 @race
# case: API-45 --count-forks
"""K3, F6: under a seccomp filter, an embedded node cannot reconnect to the disk, or forks.

The filter fails unshare() with EPERM. The application calls chroot() after Node::open. It writes
and reads after a restart of the disk service.
--count-forks: no chroot(). The filter reports each fork(), which stops every thread for a time
proportional to the heap. The manual allows one, for sched_setattr.
--control: no filter. Needs root.
"""

import select
import subprocess
import sys

from harness import Cluster, compile_program, run_reproduction
from operator_fixture import IS_CONTROL

APPLICATION_SOURCE = r"""
#include <interlock/interlock.hpp>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/ioctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <iostream>
#include <thread>

std::atomic<int> fork_count;

void count_forks(int listener) {
  while (true) {
    if (seccomp_notif call{}; ioctl(listener, SECCOMP_IOCTL_NOTIF_RECV, &call) == 0) {
      ++fork_count;
      seccomp_notif_resp response{.id = call.id, .flags = SECCOMP_USER_NOTIF_FLAG_CONTINUE};
      ioctl(listener, SECCOMP_IOCTL_NOTIF_SEND, &response);
    }
  }
}

void install_filter() {
  sock_filter instructions[] = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_unshare, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_clone, 0, 3),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, args)),
      BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, CLONE_VM, 1, 0),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_USER_NOTIF),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
  sock_fprog program{std::size(instructions), instructions};
  const int listener =
      syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_NEW_LISTENER, &program);
  if (listener < 0) {
    std::abort();
  }
  std::thread(count_forks, listener).detach();
}

int main(int, char** arguments) {
  if (arguments[3] == std::string("filter")) {
    install_filter();
  }
  auto node = interlock::Node::open(arguments[1], 1);
  std::cout << (node.is_ok() && chroot(arguments[2]) == 0) << std::endl;
  std::cin.get();
  std::vector<std::byte> expected(4 << 20), actual(expected.size());
  for (std::byte& value : expected) {
    value = std::byte(std::rand());
  }
  const bool is_equal = node->write_disk(0, expected).is_ok() &&
                        node->read_disk(0, actual).is_ok() && actual == expected;
  std::cout << fork_count << " " << is_equal << std::endl;
}
"""
COUNTS_FORKS = "--count-forks" in sys.argv


def restart_disk():
    with Cluster(2, embedded_ids=[1]) as cluster:
        program = compile_program(cluster.directory / "application", APPLICATION_SOURCE)
        application = cluster.start_process(
            "application", program, cluster.get_config_path(1),
            "/" if COUNTS_FORKS else cluster.directory, "none" if IS_CONTROL else "filter",
            stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        assert application.stdout.readline() == "1\n"
        cluster.disk.terminate()
        cluster.disk.wait()
        cluster.start_disk()
        print(file=application.stdin, flush=True)
        has_answer = bool(select.select([application.stdout], [], [], 15)[0])
        is_evicted = "evicted" in cluster.run_operator_command("events").stdout
        if is_evicted or not has_answer:
            return True, f"expected: an answer and no eviction; actual: {has_answer=} {is_evicted=}"
        fork_count, is_data_equal = map(int, application.stdout.readline().split())
        return not is_data_equal or (COUNTS_FORKS and fork_count > 1), (
            f"expected: equal data and at most 1 fork; actual: {is_data_equal=} {fork_count=}")


run_reproduction(restart_disk)
