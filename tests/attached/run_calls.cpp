// Attaches to the socket in its argument, makes one call for each line of its input, and prints the
// outcome. A line is CALL [NAME MODE [TIMEOUT_MS]].
#include <poll.h>

#include <functional>
#include <future>
#include <interlock/interlock.hpp>
#include <iostream>
#include <map>
#include <sstream>

namespace {

using namespace interlock;

// With `uses_descriptor`, it waits as an event loop does.
Status wait_for_final_event(CompletionQueue& queue, bool uses_descriptor) {
  for (Event event;;) {
    if (uses_descriptor) {
      pollfd request{queue.get_file_descriptor(), POLLIN};
      ::poll(&request, 1, -1);
    }
    if (queue.poll({&event, 1}, std::chrono::hours(uses_descriptor ? 0 : 1)) != 0 &&
        event.type != EventType::queued && event.type != EventType::blocking) {
      return {event.status, ""};
    }
  }
}

void run_calls(Node& node) {
  CompletionQueue queue = *node.create_queue();
  Transaction transaction = *node.begin_transaction();
  std::map<std::string, LockId> locks;
  std::string name;
  Mode mode = Mode::NL;
  RequestOptions options;
  const auto store_lock = [&](const Result<LockId>& lock) {
    locks[name] = lock.is_ok() ? *lock : LockId::none;
    return lock.get_status();
  };
  const std::map<std::string, std::function<Status()>> calls{
      {"begin", [&] { return node.begin_transaction().get_status(); }},
      {"acquire_in_new_thread",
       [&] {
         return std::async(std::launch::async,
                           [&] {
                             Result<Transaction> own = node.begin_transaction();
                             return own.is_ok() ? own->acquire(name, mode, options).get_status()
                                                : own.get_status();
                           })
             .get();
       }},
      {"end", [&] { return transaction.end(); }},
      {"acquire", [&] { return store_lock(transaction.acquire(name, mode, options)); }},
      {"hold", [&] { return transaction.hold_at_least(name, mode, options).get_status(); }},
      {"convert", [&] { return node.convert(locks[name], mode, options); }},
      {"request",
       [&] { return store_lock(queue.request_lock(&transaction, name, mode, options, nullptr)); }},
      {"request_conversion",
       [&] { return queue.request_conversion(locks[name], mode, options, nullptr); }},
      {"poll", [&] { return wait_for_final_event(queue, false); }},
      {"select", [&] { return wait_for_final_event(queue, true); }},
      {"cancel", [&] { return node.cancel(locks[name]).get_status(); }},
      {"set_value", [&] { return node.set_value(locks[name], "value"); }},
      {"write", [&] { return node.write_disk(0, std::array<std::byte, 8>{}); }},
      {"write_and_end", [&] {
         while (node.write_disk(0, std::array<std::byte, 8>{}, false).is_ok()) {
         }
         return transaction.end();
       }}};
  for (std::string line; std::getline(std::cin, line);) {
    std::string call;
    std::string mode_name;
    int timeout_ms = 0;
    const bool has_timeout =
        !(std::istringstream(line) >> call >> name >> mode_name >> timeout_ms).fail();
    mode = parse_mode(mode_name).value_or(Mode::NL);
    options.timeout =
        has_timeout ? std::optional(std::chrono::milliseconds(timeout_ms)) : std::nullopt;
    if (call == "lease") {
      std::cout << std::chrono::duration<double>(node.get_remaining_lease()).count() << std::endl;
    } else if (call == "token") {
      std::cout << *node.get_fencing_token(locks[name]) << std::endl;
    } else {
      std::cout << get_status_code_name(calls.at(call)().get_code()) << std::endl;
    }
  }
}

}  // namespace

int main(int argument_count, char** arguments) {
  Result<Node> node = Node::attach(argument_count == 2 ? arguments[1] : "");
  std::cout << get_status_code_name(node.get_status().get_code()) << std::endl;
  if (node.is_ok()) {
    run_calls(*node);
  }
}
