// A node's DataStore on an RBD image.
#pragma once

#include "config/cluster_config.hpp"
#include "shared_storage/data_store.hpp"

namespace interlock::rbd {

// All devices of the store must belong to one incarnation, since they share one address. Throws as
// Module does.
std::unique_ptr<shared_storage::DataStore> open_rbd_store(const ClusterConfig& config);

}  // namespace interlock::rbd
