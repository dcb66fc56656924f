// Decides whether the fence options of the local node may stand for the host that it runs on.
#pragma once

#include <optional>

#include "config/cluster_config.hpp"

namespace interlock::fencing {

// Options without a host label are accepted only on the first host of a node, which the file
// node-ID.host identifies. Every other host needs options whose label is its host ID. A lost or
// damaged file therefore causes a refusal, and never an acceptance.
//
// Not thread-safe. The methods throw std::runtime_error if a file cannot be read or written.
class LocalHost {
 public:
  // Must precede the creation of the node's other files, which show that a release without host
  // files has run the node here.
  LocalHost(const std::string& cluster_id, const NodeConfig& node,
            const std::filesystem::path& machine_id_file = "/etc/machine-id");

  // The host of the node's address, a slash, and the machine ID.
  const std::string& get_id() const { return id_; }
  // `label` is empty for options without one. The node's other files stand for a host file,
  // unless `needs_host_file` is set.
  bool accepts_label(std::string_view label, bool may_have_joined,
                     bool needs_host_file = false) const;
  // Returns the last argument of store_label() on this host, or no label for an unverified host.
  std::optional<std::string> find_stored_label() const;
  // Requires accepts_label().
  void store_label(std::string_view label);

 private:
  std::string format_content(std::string_view label) const;
  std::string format_unverified_content() const;
  void store_content(std::string content);

  const std::string cluster_id_;
  const std::string id_;
  const std::filesystem::path file_;
  std::string content_;
};

}  // namespace interlock::fencing
