// An attached recovery handler that runs the commands of each input line, and prints one line of
// results. Usage: recovery_handler SOCKET_PATH. Commands and results are separated by ';'.
#include <interlock/interlock.hpp>
#include <iostream>
#include <optional>
#include <sstream>

using namespace interlock;
using namespace std::chrono_literals;

std::string format_code(StatusCode code) { return std::string(get_status_code_name(code)); }

template <typename List>
std::string format_count(const Result<List>& list) {
  return list.is_ok() ? std::to_string(list->size()) : format_code(list.get_status().get_code());
}

// Returns the lock ID, or the name of the failure.
std::string wait_for_grant(CompletionQueue& queue, const Result<LockId>& lock) {
  if (!lock.is_ok()) {
    return format_code(lock.get_status().get_code());
  }
  for (Event event; queue.poll({&event, 1}, 15s) == 1;) {
    if (event.type == EventType::granted) {
      return std::to_string(static_cast<std::uint64_t>(*lock));
    }
    if (event.type == EventType::failed) {
      return format_code(event.status);
    }
  }
  return "no_event";
}

// Returns "NODE INCARNATION" of the next recovery_requested event, or "none".
std::string wait_for_recovery(CompletionQueue& queue, std::chrono::milliseconds timeout) {
  for (Event event; queue.poll({&event, 1}, timeout) == 1 && event.type != EventType::fenced;) {
    if (event.type == EventType::recovery_requested) {
      return std::to_string(event.incarnation.node) + " " +
             std::to_string(event.incarnation.number);
    }
  }
  return "none";
}

int main(int, char** arguments) {
  Node node = *Node::attach(arguments[1]);
  CompletionQueue membership_queue = *node.create_queue();
  CompletionQueue queue = *node.create_queue();
  if (!membership_queue.subscribe_membership(nullptr).is_ok()) {
    return 2;
  }
  std::optional<Transaction> transaction;
  const auto run_command = [&](const std::string& text) -> std::string {
    std::string command, first, second, third;
    std::istringstream(text) >> command >> first >> second >> third;
    const auto parse_incarnation = [&] {
      return Incarnation{NodeId(stoul(first)), std::uint32_t(stoul(second))};
    };
    if (command == "wait_for_recovery") {
      return wait_for_recovery(membership_queue, stoi(first) * 1ms);
    }
    if (command == "complete_recovery") {
      return format_code(node.complete_recovery(parse_incarnation()).get_code());
    }
    if (command == "list_retained_locks") {
      return format_count(node.list_retained_locks(parse_incarnation()));
    }
    if (command == "release_retained_lock") {
      return format_code(node.release_retained_lock(parse_incarnation(), third).get_code());
    }
    if (command == "adopt_lock") {
      return wait_for_grant(queue, queue.adopt_lock(transaction ? &*transaction : nullptr, first,
                                                    *parse_mode(second), nullptr));
    }
    if (command == "join_transaction") {
      transaction.emplace(*node.join_transaction(*parse_transaction_id(first)));
      return "ok";
    }
    if (command == "end_transaction") {
      return format_code(transaction->end({.acknowledge = true}).get_code());
    }
    if (command == "adopt_orphan") {
      return wait_for_grant(queue, queue.request_lock(nullptr, first, *parse_mode(second),
                                                      {.adopt_orphan = true}, nullptr));
    }
    if (command == "release") {
      return format_code(node.release(LockId{stoull(first)}, {.acknowledge = true}).get_code());
    }
    if (command == "list_orphans") {
      return format_count(node.list_orphans({.transaction = parse_transaction_id(first)}));
    }
    if (command == "purge_orphans") {
      return format_count(node.purge_orphans({.transaction = parse_transaction_id(first)}));
    }
    if (command == "get_remaining_lease_ms") {
      return std::to_string(node.get_remaining_lease() / 1ms);
    }
    return "unknown_command";
  };
  std::cout << "ready" << std::endl;
  for (std::string line; getline(std::cin, line);) {
    std::istringstream commands(line);
    std::string results;
    for (std::string command; getline(commands, command, ';');) {
      results += (results.empty() ? "" : ";") + run_command(command);
    }
    std::cout << results << std::endl;
  }
}
