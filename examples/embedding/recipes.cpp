// Runs the functions of recipes.hpp as nodes 0 and 1, and prints what they observe.
#include "recipes.hpp"

#include <future>
#include <latch>

#include "../basics/example_main.hpp"

namespace {

using namespace recipes;

// Two transactions lock two rows in opposite orders.
void provoke_deadlock(Node& first, Node& second) {
  std::latch first_rows_held(2);
  const auto update_rows = [&](Node* node, const char* row, const char* other_row) {
    int attempt_count = 0;
    exit_on_error(run_transaction(*node, [&](Transaction& transaction) {
      exit_on_error(lock_row(transaction, "table", row));
      if (++attempt_count == 1) {
        first_rows_held.arrive_and_wait();
      }
      return lock_row(transaction, "table", other_row);
    }));
    return attempt_count;
  };
  std::future<int> other = std::async(std::launch::async, update_rows, &second, "b", "a");
  const int attempt_count = update_rows(&first, "a", "b");
  std::cout << "retried: " << (attempt_count + other.get() > 2) << '\n';
}

void share_page(Node& writer, Node& reader) {
  const Lock cached = get_or_exit(reader.acquire("page", Mode::NL));
  exit_on_error(run_transaction(writer, [&](Transaction& transaction) {
    return write_page(writer, get_or_exit(transaction.acquire("page", Mode::EX)), 0, "bytes", 2);
  }));
  CompletionQueue queue = get_or_exit(reader.create_queue());
  StatusCode outcome = StatusCode::io_error;
  exit_on_error(queue.request_conversion(cached.get_id(), Mode::PR, {}, &outcome));
  wait_for_requests(queue, 1);
  std::cout << "conversion: " << get_status_code_name(outcome) << '\n';
  for (const std::uint64_t version : {1, 2}) {
    std::cout << "version " << version
              << " is current: " << is_cached_page_current(reader, cached.get_id(), version)
              << '\n';
  }
}

// Node 1 leaves while it holds EX, so the survivor must recover it before it gets that lock.
void recover_node(const char* config_file) {
  std::future<Node> other_open = start_node_open(config_file, 1);
  exit_on_error(run_server(config_file, 0, [&](Node& node) {
    std::future<Status> handler = std::async(std::launch::async, [&node] {
      return handle_recoveries(node, [](Incarnation incarnation) {
        std::cout << "recovering node " << incarnation.node << '\n';
        return Status();
      });
    });
    Node other = other_open.get();
    const Lock abandoned = get_or_exit(other.acquire("row", Mode::EX));
    exit_on_error(other.leave());
    get_or_exit(node.acquire("row", Mode::EX));
    std::cout << "granted\n";
    exit_on_error(node.leave());
    exit_on_error(handler.get());
  }));
}

}  // namespace

int main(int argument_count, char** arguments) {
  const int exit_status = run_example(argument_count, arguments, [](Node& first, Node& second) {
    provoke_deadlock(first, second);
    share_page(first, second);
  });
  if (exit_status == EXIT_SUCCESS) {
    recover_node(arguments[1]);
  }
  return exit_status;
}
