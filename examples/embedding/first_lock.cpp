#include <interlock/interlock.hpp>
#include <iostream>

using namespace interlock;

Status book_seat(Node& node) {
  Result<Transaction> transaction = node.begin_transaction({.label = "book seat 17"});
  if (!transaction.is_ok()) {
    return transaction.get_status();
  }
  const Result<LockId> lock = transaction->acquire("seat/17", Mode::EX);
  if (!lock.is_ok()) {
    return lock.get_status();
  }
  std::cout << "holding seat/17 in EX\n";
  return transaction->end();
}

int main(int argument_count, char** arguments) {
  if (argument_count != 3) {
    std::cerr << "usage: first_lock CONFIG_FILE NODE_ID\n";
    return 2;
  }
  Result<Node> node = Node::open(arguments[1], std::stoi(arguments[2]));
  const Status status = node.is_ok() ? book_seat(*node) : node.get_status();
  if (!status.is_ok()) {
    std::cerr << status.get_message() << '\n';
    return 1;
  }
}
