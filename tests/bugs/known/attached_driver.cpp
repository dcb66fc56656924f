// Attaches to the node socket in argv[1], and runs one public API call per input line.
// Prints one reply line per input line.
#include <interlock/interlock.hpp>
#include <iostream>
#include <sstream>

using namespace interlock;

static Mode parse_mode_name(const std::string& name) { return *parse_mode(name); }

static std::string format_status(const Status& status) {
  return std::string(get_status_code_name(status.get_code()));
}

static std::string format_lock(const Result<LockId>& lock) {
  return lock.is_ok() ? std::to_string(static_cast<std::uint64_t>(*lock))
                      : format_status(lock.get_status());
}

int main(int, char** argv) {
  static const char* const kEventNames[] = {"queued",
                                            "granted",
                                            "failed",
                                            "blocking",
                                            "released",
                                            "abort_requested",
                                            "located",
                                            "disk_completed",
                                            "member_joined",
                                            "member_left",
                                            "member_fenced",
                                            "rebuild_completed",
                                            "recovery_requested",
                                            "fenced",
                                            "admitted"};
  Node node = *Node::attach(argv[1]);
  CompletionQueue queue = *node.create_queue();
  Transaction transaction = *node.begin_transaction();
  Incarnation incarnation;
  std::cout << "ready" << std::endl;
  for (std::string line; std::getline(std::cin, line);) {
    std::istringstream input(line);
    std::vector<std::string> words;
    RequestOptions options;
    Transaction* owner = nullptr;
    for (std::string word; input >> word;) {
      words.push_back(word);
      options.acknowledge |= word == "acknowledge";
      owner = word == "in_transaction" ? &transaction : owner;
      if (word.starts_with("timeout_ms=")) {
        options.timeout = std::chrono::milliseconds(std::stoi(word.substr(11)));
      }
    }
    const std::string& command = words[0];
    const auto get_lock = [&] { return static_cast<LockId>(std::stoull(words[1])); };
    std::string reply;
    if (command == "request_lock") {
      reply = format_lock(
          queue.request_lock(owner, words[1], parse_mode_name(words[2]), options, nullptr));
    } else if (command == "request_conversion") {
      reply = format_status(
          queue.request_conversion(get_lock(), parse_mode_name(words[2]), options, nullptr));
    } else if (command == "convert") {
      reply = format_status(node.convert(get_lock(), parse_mode_name(words[2]), options));
    } else if (command == "adopt_lock") {
      reply = format_lock(queue.adopt_lock(owner, words[1], parse_mode_name(words[2]), nullptr));
    } else if (command == "attach_lock") {
      reply = format_status(transaction.attach(get_lock()));
    } else if (command == "cancel_requests") {
      reply = *transaction.cancel_requests() ? "true" : "false";
    } else if (command == "cancel") {
      reply = *node.cancel(get_lock()) ? "true" : "false";
    } else if (command == "subscribe_membership") {
      reply = format_status(queue.subscribe_membership(nullptr));
    } else if (command == "complete_recovery") {
      reply = format_status(node.complete_recovery(incarnation));
    } else if (command == "is_lease_valid") {
      reply = node.is_lease_valid() ? "true" : "false";
    } else if (command == "write_buffered" || command == "write_durable") {
      reply = format_status(node.write_disk(
          std::stoull(words[1]), std::as_bytes(std::span(words[2])), command == "write_durable"));
    } else if (command == "flush_disk") {
      reply = format_status(node.flush_disk());
    } else if (command == "poll_event") {
      Event event;
      if (queue.poll({&event, 1}, std::chrono::milliseconds(std::stoi(words[1]))) == 0) {
        reply = "none";
      } else {
        incarnation = event.type == EventType::recovery_requested ? event.incarnation : incarnation;
        reply = std::string(kEventNames[static_cast<int>(event.type)]) + " " +
                std::string(get_mode_name(event.mode)) + " " +
                std::string(get_status_code_name(event.status));
      }
    }
    std::cout << reply << std::endl;
  }
}
