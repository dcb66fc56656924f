// Usage: attached_converter SOCKET_PATH NAME. Reads "COMMAND MODE" lines for one lock on NAME, and
// prints each call's status code and is_lease_valid().
#include <interlock/interlock.hpp>
#include <iostream>

using namespace interlock;

int main(int, char** arguments) {
  constexpr auto kTimeout = std::chrono::milliseconds(50);
  Node node = *Node::attach(arguments[1]);
  CompletionQueue queue = *node.create_queue();
  Transaction transaction = *node.begin_transaction();
  LockId lock = LockId::none;
  for (std::string command, mode_name; std::cin >> command >> mode_name;) {
    const Mode mode = parse_mode(mode_name).value();
    Status status;
    if (command == "acquire") {
      lock = *transaction.acquire(arguments[2], mode);
    } else if (command == "request_conversion") {  // Its event stays in the queue.
      status = queue.request_conversion(lock, mode, {}, nullptr);
    } else if (command == "write") {  // Ignores `mode`.
      status = node.write_disk(4096, std::as_bytes(std::span("AAAA", 4)));
    } else {
      status = node.convert(
          lock, mode, {.acknowledge = command == "convert_acknowledged", .timeout = kTimeout});
    }
    std::cout << get_status_code_name(status.get_code()) << ' ' << node.is_lease_valid()
              << std::endl;
  }
}
