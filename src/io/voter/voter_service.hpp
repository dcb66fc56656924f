// The process of `interlock voter`.
#pragma once

#include <spdlog/logger.h>

#include "config/cluster_config.hpp"

namespace interlock::voter {

// Serves until `stop_descriptor` becomes readable, or until a store fails. One thread answers the
// clients and the peers, and another stores the state. Throws std::system_error.
Status run_voter(const ClusterConfig& config, std::uint32_t voter_id, int stop_descriptor,
                 spdlog::logger& logger);

}  // namespace interlock::voter
