# case: DISK-43
# case: DISK-43 --same-file
"""K10: a process that has left a cluster cannot join another one with the same cluster_id.

--same-file: both use one state file, which the process deletes in between.
--control: a new process joins the second cluster.
"""

import subprocess
import sys

from client_program import compile_client
from harness import Cluster, run_reproduction

SOURCE = r"""
int main(int argument_count, char** arguments) {
  for (int index = 2; index < argument_count; ++index) {
    std::remove(arguments[1]);
    const Result<Node> node = Node::open(arguments[index], 0, NodeOptions());
    std::cout << (node.is_ok() ? "ok" : node.get_status().get_message()) << std::endl;
  }
}
"""


def open_both_clusters():
    with Cluster(1, embedded_ids=[0]) as first, Cluster(1, embedded_ids=[0]) as second:
        program = compile_client(first, SOURCE)
        paths = [first.get_config_path(0), second.get_config_path(0)]
        if "--same-file" in sys.argv:
            with paths[0].open("a") as file:
                file.write(f'pid_file = "{second.directory}/node-0.pid"\n')
        results = [
            line for run in ([paths[:1], paths[1:]] if "--control" in sys.argv else [paths])
            for line in subprocess.check_output(
                [program, second.directory / "node-0.state", *run], text=True).splitlines()]
        return results != ["ok", "ok"], f"expected: both opens succeed; actual: {results}"


run_reproduction(open_both_clusters)
