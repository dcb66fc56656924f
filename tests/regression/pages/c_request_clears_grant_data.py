# case: PAGE-11
"""In the C API, a request clears its interlock_grant_data at the call, also if it then fails.

A process holds a page in PR, and its try-lock for EX with the same grant_data gets `conflict`.
Expected: the struct still has the state, version and value of the PR grant, since only the call
that returns a grant writes it. --control passes no grant_data to the conversion.
"""

import sys

from client_program import LibraryClient
from harness import Cluster, run_reproduction

SOURCE = r"""
#include <interlock/interlock.h>

int main(int, char** arguments) {
  interlock_node* node = nullptr;
  interlock_transaction* transaction = nullptr;
  interlock_lock_id lock = 0;
  char frame[64];
  interlock_grant_data data{.size = sizeof(data), .page_buffer = frame, .page_buffer_size = 64};
  interlock_request_options options{.size = sizeof(options)};
  options.grant_data = &data;
  if (interlock_node_attach("node-0.sock", &node) != INTERLOCK_OK ||
      interlock_node_begin_transaction(node, nullptr, &transaction) != INTERLOCK_OK ||
      interlock_transaction_acquire(transaction, "page/1", 6, INTERLOCK_PR, &options, &lock) !=
          INTERLOCK_OK ||
      data.page_version != 7) {
    require_ok({StatusCode::io_error, interlock_get_last_error()});
  }
  options.no_wait = true;
  options.grant_data = std::stoi(arguments[1]) != 0 ? nullptr : &data;
  if (interlock_node_convert(node, lock, INTERLOCK_EX, &options) != INTERLOCK_CONFLICT) {
    require_ok({StatusCode::io_error, "the conversion had no conflict"});
  }
  report_step(std::to_string(data.page_version));
}
"""


def run_scenario():
    with Cluster(2) as cluster:
        writer = cluster.connect(1)
        lock = writer.acquire_lock("page/1", "EX")
        assert writer.execute("PAGE.SET", lock, 7, "sold") == "OK"
        assert writer.execute("CONVERT", lock, "PR") == "OK"
        version = LibraryClient(cluster, SOURCE, int("--control" in sys.argv)).read_step()
        return version != "7", f"page_version after `conflict`: expected 7, actual {version}"


run_reproduction(run_scenario)
