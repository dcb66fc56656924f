// Starts the block-file service.
#pragma once

#include "config/cluster_config.hpp"
#include "disk/disk_image.hpp"

namespace interlock::disk {

// Passes the key file to the plugin. nbdkit would resolve a symbolic link once, and miss a
// rotation.
inline constexpr const char* kKeyFileVariable = "INTERLOCK_DISK_KEY_FILE";
// nbdkit's listener: the first descriptor of the socket activation protocol.
inline constexpr int kActivationDescriptor = 3;

// `config` was loaded from `config_file`.
ImageOptions make_image_options(const ClusterConfig& config,
                                const std::filesystem::path& config_file);

// Checks the key file and the image, listens on config.disk.address, and replaces this process with
// nbdkit, which keeps the PID. Returns only on failure. The plugin is found in ../lib/interlock,
// relative to the running program. Call it while the process has one thread.
Status execute_service(const ClusterConfig& config, const std::filesystem::path& config_file);

}  // namespace interlock::disk
