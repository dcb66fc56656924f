// Backups of a cluster on Ceph RBD. They have the format of an image file's backups.
#pragma once

#include <optional>

#include "cli/accepted_record.hpp"
#include "config/cluster_config.hpp"

namespace interlock::cli {

// As disk::create_backup(), from an RBD snapshot and the membership record of its instant.
Result<std::uint64_t> create_rbd_backup(const ClusterConfig& config,
                                        const std::filesystem::path& backup_file);

// Creates the RBD image, which must not exist, and founds the voters, which must have no state.
// It may be killed at any step, and repeated. Returns whether the backup had a checksum.
Result<bool> restore_rbd_backup(const ClusterConfig& config,
                                const std::filesystem::path& backup_file,
                                std::optional<FencingToken> highest_token, bool should_discard_log,
                                SettingsSource settings_source);

}  // namespace interlock::cli
