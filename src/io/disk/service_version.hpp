// Asks the disk service for its release.
#pragma once

#include "base/time.hpp"
#include "config/cluster_config.hpp"
#include "disk/disk_protocol.hpp"

namespace interlock::disk {

// Blocks until the service has been silent for `timeout`. Every failure is io_error.
Result<ServiceVersion> read_service_version(const ClusterConfig& config, Duration timeout);

}  // namespace interlock::disk
