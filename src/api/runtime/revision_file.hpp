// With voters, the highest revision of the membership record that a failed node had seen. It keeps
// the restarted node from joining the older record of voters that were all reverted.
#pragma once

#include <fmt/core.h>
#include <unistd.h>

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

inline Status store_seen_revision(const ClusterConfig& config, NodeId node,
                                  std::uint64_t revision) {
  if (revision <= load_seen_revision(config, node)) {
    return {};
  }
  const std::filesystem::path path = get_revision_file(config, node);
  ::unlink(path.c_str());
  return posix::create_file(path, fmt::format("{} {}", config.cluster_id, revision), 0644);
}

}  // namespace interlock::detail
