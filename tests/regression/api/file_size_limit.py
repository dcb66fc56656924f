# case: API-34
"""A process must be able to attach to a node that runs with RLIMIT_FSIZE of 2 GiB. --control sets
no limit."""

import resource
import subprocess
import sys

from harness import Cluster, compile_program, run_reproduction

CLIENT_SOURCE = r"""
#include <interlock/interlock.h>
#include <stdio.h>

int main(int argument_count, char** arguments) {
  interlock_node* node;
  const interlock_status status = interlock_node_attach(arguments[1], &node);
  printf("%s %s\n", interlock_get_status_name(status), status ? interlock_get_last_error() : "");
}
"""


def attach_under_limit():
    if "--control" not in sys.argv:
        resource.setrlimit(resource.RLIMIT_FSIZE, (2 << 30, 2 << 30))
    with Cluster(1) as cluster:
        program = compile_program(cluster.directory / "client", CLIENT_SOURCE, language="c")
        outcome = subprocess.check_output(
            [program, cluster.directory / "node-0.sock"], text=True
        ).strip()
        return outcome != "ok", f"expected: attach returns ok; actual: {outcome}"


run_reproduction(attach_under_limit)
