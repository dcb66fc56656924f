// Starts the block-file service.
#pragma once

#include "config/cluster_config.hpp"

namespace interlock::disk {

// Checks the key file and the image, listens on config.disk.address, and replaces this process with
// nbdkit, which keeps the PID. Returns only on failure. The plugin is found in ../lib/interlock,
// relative to the running program. Call it while the process has one thread.
Status execute_service(const ClusterConfig& config);

}  // namespace interlock::disk
