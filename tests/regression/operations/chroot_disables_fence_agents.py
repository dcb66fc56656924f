# case: OPS-112
"""An embedded node that has called chroot() after its open cannot run a fence agent.

Node 0 is embedded, and is the only survivor when node 1 crashes with an EX lock. Expected: the
agent fences node 1.

--control: the process does not call chroot().
"""

import contextlib
import re
import signal
import subprocess
import sys

from agent_fixture import start_holder
from harness import compile_program, run_reproduction, wait_for_socket, wait_until
from support.cluster import Cluster, run_interlock
from support.fault_cluster import FAULT_TIMING

SOURCE = """
#include <unistd.h>
#include <interlock/interlock.hpp>
#include <iostream>
int main(int argument_count, char** arguments) {
  auto node = interlock::Node::open(arguments[1], 0);
  if (!node.is_ok() || (argument_count > 2 && ::chroot(arguments[2]) != 0)) return 1;
  std::cout << "ready" << std::endl;
  ::pause();
}
"""


def crash_node():
    with contextlib.closing(Cluster(2, FAULT_TIMING)) as cluster, contextlib.ExitStack() as stack:
        for node_id in range(2):
            (cluster.directory / f"{node_id}.fence").write_text(
                f"status_file={cluster.directory}/{node_id}.power\n")
        cluster.config_file.write_text(re.sub(
            r"^id = (\d+)$", r'\g<0>\nfence_agent = "fence_dummy"\nfence_options_file = "\1.fence"',
            cluster.config_file.read_text(), flags=re.M))
        program = compile_program(cluster.directory / "embedded", SOURCE)
        (cluster.directory / "root").mkdir()
        cluster.start_disk()
        cluster.spawn_node(1)
        root_arguments = [] if "--control" in sys.argv else [cluster.directory / "root"]
        embedded = subprocess.Popen([program, cluster.config_file, *root_arguments],
                                    stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
        stack.callback(embedded.kill)
        assert embedded.stdout.readline() == "ready\n"
        assert wait_for_socket(cluster.get_socket_file(1), 20)
        start_holder(cluster, 1)
        cluster.stop_node(1, signal.SIGKILL)
        is_fenced = wait_until(lambda: (cluster.directory / "1.power").read_text() == "off", 15)
        lines = run_interlock("status", "--config", cluster.config_file).stdout.splitlines()
    return not is_fenced, (
        f"expected: node 1 is fenced; actual: {is_fenced=}"
        f" {[line for line in lines if 'fence_agent_pending' in line]}")


run_reproduction(crash_node)
