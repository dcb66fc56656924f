# case: API-13 @race
"""A conversion from CR to NL that ends at its timeout, during a short pause of the node, reads a
stale value as valid.

An attached process holds CR and has read "old". Another node writes "new" with an acknowledged
release of PW. The process's node is then paused for under 0.7 s, and the process converts to NL
with a timeout and reads the value block.
--control omits the pause.
"""

import sys

from client_program import ClientProcess, compile_client
from harness import Cluster, run_reproduction

SOURCE = r"""
int main(int, char** arguments) {
  Node node = *Node::attach(arguments[1]);
  const Lock lock = *node.acquire("page", Mode::CR);
  const auto read_value = [&] {
    const ValueBlock value = *node.get_value(lock.get_id());
    return value.is_valid ? "valid:" + std::string(value.get_bytes()) : "invalid";
  };
  exchange_line(read_value());
  std::cout << format_code(node.convert(lock.get_id(), Mode::NL, {.timeout = 50ms}).get_code())
            << std::endl;
  exchange_line(read_value());
}
"""


def write_value(writer, value):
    lock_id = writer.acquire_lock("page", "PW")
    assert [writer.execute("VALUE.SET", lock_id, value), writer.execute("UNLOCK", lock_id)] == [
        "OK",
        "OK",
    ]


def check_value():
    with Cluster(3) as cluster:
        program, writer = compile_client(cluster, SOURCE), cluster.connect(1)
        writer.acquire_lock("page", "NL")
        write_value(writer, "old")
        client = ClientProcess(cluster, program, 0)
        assert (first_value := client.read_report()) == "valid:old", first_value
        write_value(writer, "new")
        if "--control" not in sys.argv:
            cluster.pause_node(0)
        status_code = client.run_step()
        cluster.resume_node(0)
        value = client.read_report()
    return (
        status_code == "ok" and value == "valid:old",
        f"value after convert(NL)={status_code}: expected invalid or valid:new, actual {value}",
    )


if __name__ == "__main__":
    run_reproduction(check_value)
