// What the short examples share. Each joins a cluster twice, as nodes 0 and 1, so that one process
// can play two database servers.
#pragma once

#include <cstdlib>
#include <future>
#include <interlock/interlock.hpp>
#include <iostream>

// Ends the example on an error that it does not expect.
inline void exit_on_error(const interlock::Status& status) {
  if (!status.is_ok()) {
    std::cerr << get_status_code_name(status.get_code()) << ": " << status.get_message() << '\n';
    std::_Exit(EXIT_FAILURE);
  }
}

template <typename Value>
Value get_or_exit(interlock::Result<Value> result) {
  exit_on_error(result.get_status());
  return *std::move(result);
}

// While no member runs, Node::open() waits for the other nodes. So one process opens its nodes on
// separate threads.
inline std::future<interlock::Node> start_node_open(const char* config_file, interlock::NodeId id) {
  return std::async(std::launch::async, [config_file, id] {
    return get_or_exit(interlock::Node::open(config_file, id));
  });
}

inline int run_example(int argument_count, char** arguments,
                       void (*example)(interlock::Node& first, interlock::Node& second)) {
  if (argument_count != 2) {
    std::cerr << "usage: " << arguments[0] << " CONFIG_FILE\n";
    return 2;
  }
  std::future<interlock::Node> second_open = start_node_open(arguments[1], 1);
  interlock::Node first = get_or_exit(interlock::Node::open(arguments[1], 0));
  interlock::Node second = second_open.get();
  example(first, second);
  return EXIT_SUCCESS;
}
