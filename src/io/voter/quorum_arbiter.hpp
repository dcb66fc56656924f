// The arbiter of a cluster with voters.
#pragma once

#include <memory>

#include "config/cluster_config.hpp"
#include "shared_storage/arbiter.hpp"

namespace interlock::voter {

// The result has one thread, which runs the callbacks, and one connection to each voter. A request
// is `unavailable` after half the suspicion timeout without a majority. Throws
// std::invalid_argument without a usable key file, and std::system_error.
std::unique_ptr<shared_storage::Arbiter> open_quorum_arbiter(const ClusterConfig& config);

}  // namespace interlock::voter
