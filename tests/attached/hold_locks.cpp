// Holds two locks until its standard input ends, and then reports whether it still has them.
//
// Usage: hold_locks SOCKET_FILE NAME, or hold_locks CONFIG_FILE NAME NODE_ID to embed that node.
// NAME is held in CW by a transaction with the label "holder", and NAME/cached in EX by none.
// After the input "reopen", the embedded node leaves, and the program reports the status of a
// rejoin.
#include <interlock/interlock.hpp>
#include <iostream>
#include <string>

using namespace interlock;

int main(int argc, char** argv) try {
  Result<Node> node = argc == 4 ? Node::open(argv[1], std::stoul(argv[3])) : Node::attach(argv[1]);
  if (!node.is_ok()) {
    throw std::runtime_error(node.get_status().get_message());
  }
  Transaction transaction = *node->begin_transaction({.label = "holder"});
  const LockId lock = *transaction.acquire(argv[2], Mode::CW);
  const Lock cached = *node->acquire(std::string(argv[2]) + "/cached", Mode::EX);
  std::cout << "ready" << std::endl;
  std::string input;
  std::getline(std::cin, input, '\0');
  if (argc == 4 && input == "reopen") {
    static_cast<void>(node->leave());
    const Status status = Node::open(argv[1], std::stoul(argv[3])).get_status();
    std::cout << get_status_code_name(status.get_code()) << ": " << status.get_message()
              << std::endl;
    return 0;
  }
  std::cout << get_status_code_name(node->get_value(lock).get_status().get_code()) << std::endl;
} catch (const std::exception& error) {
  std::cout << error.what() << std::endl;
  return 1;
}
