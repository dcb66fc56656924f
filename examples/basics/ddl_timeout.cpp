// DDL with a timeout.
//
// The queue is first come, first served, so every new writer waits behind waiting DDL. A timeout
// bounds that stall when a long transaction holds the table.
#include "example_main.hpp"

namespace {

using namespace interlock;
using namespace std::chrono_literals;

// Returns false if the table stayed busy for `timeout`.
bool alter_table(Node& node, std::chrono::milliseconds timeout) {
  Transaction transaction = get_or_exit(node.begin_transaction({.label = "alter table seat"}));
  const Result<LockId> lock = transaction.acquire("table/seat", Mode::EX, {.timeout = timeout});
  if (lock.get_status().get_code() == StatusCode::timeout) {
    return false;
  }
  exit_on_error(lock.get_status());
  // A database would rewrite the table here.
  exit_on_error(transaction.end());
  return true;
}

void print_outcome(bool is_altered) { std::cout << (is_altered ? "altered\n" : "timed out\n"); }

void run_ddl(Node& writer_node, Node& ddl_node) {
  Transaction writer = get_or_exit(writer_node.begin_transaction({.label = "update seat"}));
  get_or_exit(writer.acquire("table/seat", Mode::CW));
  print_outcome(alter_table(ddl_node, 200ms));
  exit_on_error(writer.end());
  print_outcome(alter_table(ddl_node, 30s));
}

}  // namespace

int main(int argument_count, char** arguments) {
  return run_example(argument_count, arguments, run_ddl);
}
