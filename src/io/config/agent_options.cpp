#include "config/agent_options.hpp"

#include <fmt/core.h>
#include <unistd.h>

#include "base/classic_stream.hpp"
#include "posix/files.hpp"

namespace interlock {
namespace {

constexpr std::size_t kMaxOptionsSize = 16 << 10;
constexpr std::string_view kHostLabelPrefix = "#interlock_host=";

}  // namespace

std::string load_agent_options(const NodeConfig& node) {
  if (::access(node.fence_agent.c_str(), X_OK) != 0) {
    throw std::invalid_argument(
        posix::make_file_error(fmt::format("execute the fence_agent of node {},", node.id),
                               node.fence_agent)
            .get_message());
  }
  return read_options_file(node);
}

std::string read_options_file(const NodeConfig& node) {
  if (node.fence_options_file.empty()) {
    return {};
  }
  const Result<std::string> options =
      posix::read_configuration_file(node.fence_options_file, kMaxOptionsSize);
  if (options.get_status().get_code() == StatusCode::invalid_argument) {
    throw std::invalid_argument(options.get_status().get_message());
  }
  if (!options.is_ok()) {
    throw std::runtime_error(options.get_status().get_message());
  }
  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
  return options->substr(options->starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0);
}

std::string format_host_label(std::string_view host_id) {
  return fmt::format("# {}{}", kHostLabelPrefix.substr(1), host_id);
}

std::string find_host_label(std::string_view options) {
  std::string label;
  auto stream = make_classic_stream(std::string(options));
  for (std::string line; std::getline(stream, line);) {
    std::erase_if(line, [](char byte) { return byte == ' ' || byte == '\t' || byte == '\r'; });
    if (line.starts_with(kHostLabelPrefix)) {
      label = line.substr(kHostLabelPrefix.size());
    }
  }
  return label;
}

void verify_agents(const ClusterConfig& config) {
  for (const NodeConfig& node : config.nodes) {
    if (!node.fence_agent.empty()) {
      load_agent_options(node);
    }
  }
}

}  // namespace interlock
