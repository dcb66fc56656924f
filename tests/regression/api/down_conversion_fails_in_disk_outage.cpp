// Usage: down_conversion_fails_in_disk_outage CONFIG_PATH. Embeds node 0.
#include <interlock/interlock.hpp>
#include <iostream>

using namespace interlock;
using namespace std::chrono_literals;

int main(int, char** arguments) {
  Node node = *Node::open(arguments[1], 0);
  CompletionQueue queue = *node.create_queue();
  Transaction transaction = *node.begin_transaction();
  const LockId lock = *transaction.acquire("page/7", Mode::EX);
  Event event;
  if (!queue.request_conversion(lock, Mode::NL, {}, nullptr).is_ok() ||
      !node.convert(lock, Mode::EX).is_ok() || queue.poll({&event, 1}, 5s) != 1 ||
      !queue.request_conversion(lock, Mode::PR, {.timeout = 200ms}, nullptr).is_ok()) {
    std::cout << "refused" << std::endl;
    return 0;
  }
  std::cout << "submitted" << std::endl;
  std::cin.get();
  if (queue.poll({&event, 1}, 10s) != 1) {
    return 2;
  }
  std::cout << (event.type == EventType::granted ? "granted" : get_status_code_name(event.status))
            << std::endl;
  std::cin.get();
}
