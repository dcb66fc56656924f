// Opens the arbiter and the storage that a configuration selects.
#pragma once

#include <memory>

#include "config/cluster_config.hpp"
#include "disk/position_tracker.hpp"
#include "shared_storage/data_store.hpp"

namespace interlock::backends {

// Creates the empty areas of a cluster with voters. Never overwrites existing data.
Status format_data_store(const ClusterConfig& config);

// Each of these throws std::invalid_argument for a storage that no retry makes usable, and
// otherwise std::runtime_error. Only the image back end uses `positions`.

// Requires config.has_voters(). `may_be_fenced` says that the caller has yet to unfence its host.
std::unique_ptr<shared_storage::DataStore> open_data_store(const ClusterConfig& config,
                                                           bool may_be_fenced = false);

// Needs no access to the data.
std::unique_ptr<shared_storage::Arbiter> open_arbiter(
    const ClusterConfig& config, std::shared_ptr<disk::PositionTracker> positions);

std::unique_ptr<shared_storage::StorageBackend> open_storage_backend(
    const ClusterConfig& config, std::shared_ptr<disk::PositionTracker> positions);

}  // namespace interlock::backends
