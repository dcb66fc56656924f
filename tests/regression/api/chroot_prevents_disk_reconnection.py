# case: API-37 @race
"""K3, F6: a restart of the disk service evicts an embedded node whose host has called chroot().

The application calls chroot() after Node::open. --control: it does not. Needs root.
"""

import subprocess

from harness import Cluster, compile_program, run_reproduction, wait_until
from operator_fixture import IS_CONTROL

APPLICATION_SOURCE = r"""
#include <interlock/interlock.hpp>
#include <iostream>
#include <unistd.h>

int main(int, char** arguments) {
  auto node = interlock::Node::open(arguments[1], 1);
  std::cout << (node.is_ok() && chroot(arguments[2]) == 0) << std::endl;
  pause();
}
"""


def restart_disk():
    with Cluster(2, embedded_ids=[1]) as cluster:
        program = compile_program(cluster.directory / "application", APPLICATION_SOURCE)
        application = cluster.start_process(
            "application", program, cluster.get_config_path(1),
            "/" if IS_CONTROL else cluster.directory, stdout=subprocess.PIPE)
        assert application.stdout.readline() == b"1\n"
        cluster.disk.terminate()
        cluster.disk.wait()
        cluster.start_disk()
        is_evicted = wait_until(
            lambda: "evicted" in cluster.run_operator_command("events").stdout, 10)
        return is_evicted, f"expected: no eviction; actual: {is_evicted=}"


run_reproduction(restart_disk)
