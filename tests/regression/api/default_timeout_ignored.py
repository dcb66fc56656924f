# case: API-32 @race
"""An attached process ignores sessions.default_lock_timeout_ms while its node hangs.

The default timeout is 500 ms. The node is paused, and the process requests a lock without a timeout
of its own.
--control passes a timeout of 500 ms in the call. The pause remains.
"""

from client_program import ClientProcess, compile_client
from harness import Cluster, run_reproduction

SOURCE = r"""
int main(int, char** arguments) {
  Node node = *Node::attach(arguments[1]);
  Transaction transaction = *node.begin_transaction();
  RequestOptions options;
  if (arguments[2][0] == '1')
    options.timeout = 500ms;
  exchange_line("attached");
  const auto start_time = std::chrono::steady_clock::now();
  const StatusCode code = transaction.acquire("row", Mode::EX, options).get_status().get_code();
  exchange_line(format_code(code) + " " +
                std::to_string((std::chrono::steady_clock::now() - start_time) / 1.0s));
}
"""


def check_timeout():
    with Cluster(3, extra_config="[sessions]\ndefault_lock_timeout_ms = 500\n") as cluster:
        client = ClientProcess(cluster, compile_client(cluster, SOURCE), 0)
        client.read_report()
        cluster.pause_node(0)
        status_code, duration_s = client.run_step().split()
    return (
        float(duration_s) > 2,
        (
            "default_lock_timeout_ms=500 with a hung node: expected timeout after 0.5 s, actual"
            f" {status_code} after {float(duration_s):.1f} s"
        ),
    )


if __name__ == "__main__":
    run_reproduction(check_timeout)
