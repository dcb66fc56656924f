// Discards the lock log of a cluster with voters.
#pragma once

#include "config/cluster_config.hpp"

namespace interlock::cli {

// Refuses beside a running member. Keeps the configured nodes out until the write has completed,
// so they stay out if the process is killed.
Status discard_log_beside_voters(const ClusterConfig& config);

}  // namespace interlock::cli
