// The highest revision of the membership record that a failed node of 0.4.0 had seen. That release
// wrote no stamps, so only this file keeps the upgraded node from joining reverted voters.
#pragma once

#include "base/text.hpp"
#include "config/cluster_config.hpp"
#include "posix/files.hpp"

namespace interlock::detail {

inline std::filesystem::path get_revision_file(const ClusterConfig& config, NodeId node) {
  return get_companion_file(config.find_node(node)->pid_file, ".revision");
}

// Returns 0 without a valid file of this cluster.
inline std::uint64_t load_seen_revision(const ClusterConfig& config, NodeId node) {
  constexpr std::size_t kMaxFileSize = 128;
  const Result<std::string> text = posix::read_file(get_revision_file(config, node), kMaxFileSize);
  const std::string prefix = config.cluster_id + " ";
  return text.is_ok() && text->starts_with(prefix)
             ? parse_number(std::string_view(*text).substr(prefix.size()), UINT64_MAX).value_or(0)
             : 0;
}

}  // namespace interlock::detail
