// A voter's durable state. See docs/reference/voters.md.
#pragma once

#include <optional>

#include "config/cluster_config.hpp"

namespace interlock::voter {

class VoterStateFile {
 public:
  VoterStateFile(const ClusterConfig& config, std::uint32_t voter_id);

  struct Content {
    std::optional<std::string> state;  // Nothing if the file is missing or damaged.
    bool is_damaged = false;
  };

  // Returns invalid_argument for the file of another voter, cluster or later release.
  Result<Content> load_state() const;
  // Replaces the file atomically and durably.
  Status store_state(std::string_view state) const;

 private:
  const std::filesystem::path path_;
  const std::string cluster_id_;
  const std::uint32_t voter_id_;
};

}  // namespace interlock::voter
