# case: API-190
# case: API-190 --destroy
"""exit() frees OpenSSL's global state while the threads of an open node still use it.

The program has an exit handler that it registered before it opened the node, so it runs after
OpenSSL's. Meanwhile `interlock status` connects to the node. Expected: its own exit status.

--destroy: that handler then destroys the node.
--control: nothing connects.
"""

import subprocess
import sys

from harness import Cluster, compile_program, run_reproduction
from support.cluster import run_interlock

CLIENT_SOURCE = r"""
#include <interlock/interlock.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static interlock_node* node;
static bool should_destroy;

static void close_application(void) {
  puts("exiting");
  getchar();
  if (should_destroy)
    interlock_node_destroy(node);
}

int main(int argument_count, char** arguments) {
  setlinebuf(stdout);
  should_destroy = argument_count > 2 && strcmp(arguments[2], "--destroy") == 0;
  atexit(close_application);
  if (interlock_node_open(arguments[1], 1, NULL, &node))
    _Exit(2);
}
"""


def connect_during_exit():
    with Cluster(2, embedded_ids=[1]) as cluster:
        program = compile_program(cluster.directory / "client", CLIENT_SOURCE, language="c")
        config_file = cluster.get_config_path(1)
        client = cluster.start_process("client", program, config_file, *sys.argv[1:], text=True,
                                       stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert client.stdout.readline() == "exiting\n"
        if "--control" not in sys.argv:
            run_interlock("status", "--config", config_file)
        client.communicate(timeout=60)
    return client.returncode != 0, f"expected: exit status 0; actual: {client.returncode}"


run_reproduction(connect_during_exit)
