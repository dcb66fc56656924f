// An attached process for scripts/check-upgrade, which links it with the libinterlock of either
// release. So it may use only the API of the earlier one.
//
// Usage: attached_probe SOCKET_FILE PREFIX. Repeats its calls on names that start with PREFIX for
// each line of its input, and prints "ok" or the failure.
#include <interlock/interlock.hpp>
#include <iostream>

namespace {

using namespace interlock;

void require_ok(const Status& status) {
  if (!status.is_ok()) {
    throw std::runtime_error(std::string(get_status_code_name(status.get_code())) + ": " +
                             status.get_message());
  }
}

template <typename Value>
Value take_value(Result<Value> result) {
  require_ok(result.get_status());
  return *std::move(result);
}

void require_true(bool condition, const char* expectation) {
  if (!condition) {
    throw std::runtime_error(std::string("expected ") + expectation);
  }
}

void probe_locks(Node& node, const std::string& prefix) {
  Transaction holder = take_value(node.begin_transaction({.label = "holder"}));
  Transaction waiter = take_value(node.begin_transaction());
  const std::string name = prefix + "/row";
  const LockId lock = take_value(holder.acquire(name, Mode::PR));
  require_ok(node.convert(lock, Mode::EX));
  require_ok(node.set_value(lock, "value"));
  require_true(take_value(node.get_fencing_token(lock)) != 0, "a fencing token");
  require_true(waiter.acquire(name, Mode::PR, {.no_wait = true}).get_status().get_code() ==
                   StatusCode::conflict,
               "a conflict");
  CompletionQueue queue = take_value(node.create_queue());
  const LockId waiting_lock = take_value(queue.request_lock(&waiter, name, Mode::PR, {}, nullptr));
  const auto wait_for_event = [&queue](EventType type) {
    Event event;
    require_true(queue.poll({&event, 1}, std::chrono::seconds(30)) == 1 && event.type == type,
                 "another event");
  };
  wait_for_event(EventType::queued);
  const std::vector<LockDetails> locks = take_value(node.query_resource(name));
  require_true(locks.size() == 2 && locks[0].label == "holder" && locks[0].held_mode == Mode::EX &&
                   locks[1].name == name && locks[1].requested_mode == Mode::PR,
               "the holder and the waiter");
  require_true(node.get_statistics().lock_count >= 2, "a lock_count of at least 2");
  require_ok(holder.end());
  wait_for_event(EventType::granted);
  require_ok(node.get_value(waiting_lock).get_status());
  require_ok(waiter.end({.acknowledge = true}));
  // Enough for a delegation, whose grants the process makes by itself.
  for (int count = 0; count < 50; ++count) {
    take_value(node.acquire(prefix + "/table", Mode::CR));
  }
}

void probe_prepared_transaction(Node& node, const std::string& prefix) {
  {
    Transaction transaction = take_value(node.begin_transaction());
    take_value(transaction.acquire(prefix + "/first", Mode::EX));
    take_value(transaction.acquire(prefix + "/second", Mode::PR));
    require_ok(transaction.prepare(prefix));
    require_ok(transaction.end({.acknowledge = true, .orphan = true}));
  }
  require_true(take_value(node.list_prepared_transactions(prefix)).size() == 1, "one transaction");
  require_true(take_value(node.list_prepared_locks(prefix)).size() == 2, "two prepared locks");
  AdoptedTransaction adopted = take_value(node.adopt_prepared_transaction(prefix));
  require_true(adopted.locks.size() == 2, "two adopted locks");
  require_ok(adopted.transaction.end({.acknowledge = true}));
}

}  // namespace

int main(int argument_count, char** arguments) try {
  require_true(argument_count == 3, "SOCKET_FILE and PREFIX");
  Node node = take_value(Node::attach(arguments[1]));
  for (std::string line; std::getline(std::cin, line);) {
    probe_locks(node, arguments[2]);
    probe_prepared_transaction(node, arguments[2]);
    std::array<std::byte, 8> bytes{};
    require_ok(node.write_disk(0, bytes));
    require_ok(node.read_disk(0, bytes));
    require_true(node.get_membership().members.size() > 1, "other members");
    std::cout << "ok" << std::endl;
  }
} catch (const std::exception& error) {
  std::cout << error.what() << std::endl;
  return 1;
}
