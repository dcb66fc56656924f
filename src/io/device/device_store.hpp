// The data store of DiskBackend::san and DiskBackend::local.
#pragma once

#include "config/cluster_config.hpp"
#include "shared_storage/data_store.hpp"

namespace interlock::device {

// Throws std::invalid_argument for a file that no retry makes usable, and otherwise
// std::runtime_error. With `may_be_fenced`, an unreachable SAN fails the operations instead.
std::unique_ptr<shared_storage::DataStore> open_device_store(const ClusterConfig& config,
                                                             bool may_be_fenced);

}  // namespace interlock::device
