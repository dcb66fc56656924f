// An attached recovery handler that runs the commands of each input line, and prints one line of
// results. Usage: recovery_handler SOCKET_PATH. Commands and results are separated by ';'.
#include <deque>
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

// Adopts each persistent lock on `name` in its own transaction. Returns the number of grants.
std::size_t adopt_all_locks(Node& node, CompletionQueue& queue, const std::string& name,
                            std::size_t max_pending_count, std::deque<Transaction>& transactions) {
  std::size_t pending_count = 0, granted_count = 0;
  const auto wait_until_below = [&](std::size_t limit) {
    for (Event event; pending_count >= limit && queue.poll({&event, 1}, 15s) == 1 &&
                      event.type != EventType::fenced;) {
      pending_count -= event.type == EventType::granted || event.type == EventType::failed;
      granted_count += event.type == EventType::granted;
    }
  };
  const auto locks = node.list_orphans({.name = name});
  for (const LockDetails& lock : *locks) {
    if (auto joined = node.join_transaction(lock.transaction); joined.is_ok()) {
      transactions.push_back(std::move(*joined));
      pending_count +=
          queue.adopt_lock(&transactions.back(), name, *lock.held_mode, nullptr).is_ok();
      wait_until_below(max_pending_count);
    }
  }
  wait_until_below(1);
  return granted_count;
}

int main(int, char** arguments) {
  Node node = *Node::attach(arguments[1]);
  CompletionQueue membership_queue = *node.create_queue();
  CompletionQueue queue = *node.create_queue();
  if (!membership_queue.subscribe_membership(nullptr).is_ok()) {
    return 2;
  }
  std::optional<Transaction> transaction;
  std::deque<Transaction> joined_transactions;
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
    if (command == "adopt_all_locks") {
      return std::to_string(
          adopt_all_locks(node, queue, first, stoul(second), joined_transactions));
    }
    if (command == "write_disk") {
      return format_code(
          node.write_disk(stoull(first), std::as_bytes(std::span(second))).get_code());
    }
    if (command == "set_value") {
      return format_code(node.set_value(LockId{stoull(first)}, second).get_code());
    }
    if (command == "convert") {
      return format_code(node.convert(LockId{stoull(first)}, *parse_mode(second)).get_code());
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
