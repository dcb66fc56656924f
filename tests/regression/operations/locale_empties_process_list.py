# case: OPS-8
"""O25, B12: Node::open under a French C++ locale empties node-ID.processes.

A socket client of node 1 holds EX and keeps running. Node 1 is killed, and its agent fences the
host. A program with std::locale::global(std::locale("")) then opens node 1; at 0102b31 that fails
(API-30), but only after the list was rewritten. The next start unfences the host while the former
holder runs. --control uses en_US.
"""

import os
import subprocess

from harness import compile_program, run_reproduction, wait_until
from operator_fixture import IS_CONTROL, FenceAgentCluster, exchange_line, run_command

APPLICATION_SOURCE = r"""
#include <interlock/interlock.hpp>
#include <cstdio>
#include <locale>

int main(int, char** arguments) {
  std::locale::global(std::locale(""));
  auto node = interlock::Node::open(arguments[1], 1, {.join_timeout = std::chrono::seconds(2)});
  std::puts(node.is_ok() ? "ok" : node.get_status().get_message().c_str());
}
"""


def open_node_in_locale():
    locale_name = "en_US" if IS_CONTROL else "fr_FR"
    cluster = FenceAgentCluster(2)
    program = compile_program(cluster.directory / "application", APPLICATION_SOURCE)
    run_command(
        "localedef", "-i", locale_name, "-f", "UTF-8", cluster.directory / f"{locale_name}.UTF-8")
    with cluster:
        holder = cluster.start_client(1)
        assert exchange_line(holder, "LOCK seat EX").isdigit()
        cluster.stop_node(1)
        assert exchange_line(cluster.start_client(0), "LOCK seat EX").isdigit()
        assert cluster.is_fenced(1)
        subprocess.run([program, cluster.get_config_path(1)], check=True, timeout=60, env={
            **os.environ, "LOCPATH": str(cluster.directory), "LC_ALL": f"{locale_name}.UTF-8"})
        cluster.start_node(1)
        is_unfenced = wait_until(lambda: not cluster.is_fenced(1), 4)
        assert holder.poll() is None
        return is_unfenced, (
            f"host of the running former holder: expected is_unfenced=False, actual {is_unfenced}")


run_reproduction(open_node_in_locale)
