// Embeds nodes 0 and 1 for test_disk_flush.py, because the node socket has only durable writes.
//
// Usage: disk_driver CONFIG_FILE. Each input line is "NODE OPERATION [OFFSET]", with the operation
// write, write_durably, verify or flush. The answer is the name of a status code, or "mismatch".
#include <interlock/interlock.hpp>
#include <iostream>
#include <sstream>
#include <vector>

namespace interlock {
namespace {

std::string_view run_operation(Node& node, const std::string& operation, std::uint64_t offset) {
  const std::vector expected(256 * 1024, std::byte{'x'});
  std::vector actual(expected.size(), std::byte{});
  if (operation.starts_with("write")) {
    return get_status_code_name(
        node.write_disk(offset, expected, operation == "write_durably").get_code());
  }
  if (operation == "flush") {
    return get_status_code_name(node.flush_disk().get_code());
  }
  return node.read_disk(offset, actual).is_ok() && actual == expected ? "ok" : "mismatch";
}

int run_driver(const char* config_file) {
  std::vector<Node> nodes;
  for (const NodeId id : {0, 1}) {
    Result<Node> node = Node::open(config_file, id);
    if (!node.is_ok()) {
      std::cerr << node.get_status().get_message() << '\n';
      return 1;
    }
    nodes.push_back(*std::move(node));
  }
  for (std::string line; std::getline(std::cin, line);) {
    std::size_t node_index = 0;
    std::string operation;
    std::uint64_t offset = 0;
    std::istringstream(line) >> node_index >> operation >> offset;
    std::cout << run_operation(nodes.at(node_index), operation, offset) << std::endl;
  }
  return 0;
}

}  // namespace
}  // namespace interlock

int main(int argument_count, char** arguments) {
  return argument_count == 2 ? interlock::run_driver(arguments[1]) : 2;
}
