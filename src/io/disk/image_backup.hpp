// Copies of whole images: from the service to a backup file, and from that to the image's path.
#pragma once

#include "config/cluster_config.hpp"
#include "disk/backup_format.hpp"
#include "disk/disk_image.hpp"
#include "disk/partial_file.hpp"

namespace interlock::disk {

// As a backup file, this is the standard output or input.
inline constexpr std::string_view kStandardStreamName = "-";

// Durably stores a snapshot of the served image as `backup_file`, which must not exist. After an
// error it does not exist either. Fails unless the image contains all of `node_positions`, none of
// which is the empty position. If nothing disproves the image, it then fails unless
// `survey_verdict` is ok. Returns the size of the user data.
//
// One error leaves a complete backup, whose user data is still worth having: a lock log that fails
// its verification. For that, a streamed backup needs a temporary file of the log's size.
Result<std::uint64_t> create_backup(const ClusterConfig& config,
                                    std::span<const ImagePosition> node_positions,
                                    const std::filesystem::path& backup_file,
                                    const Status& survey_verdict = {});

// The same for the image of `read_image`, whose first call may set `placement`.
Result<std::uint64_t> write_backup(const StreamReader& read_image, const LogPlacement& placement,
                                   const std::filesystem::path& backup_file);

// As decode_backup(), from a file.
Result<bool> read_backup(const std::filesystem::path& backup_file, const StreamWriter& write_image);

struct RestoreResult {
  std::filesystem::path replaced_file;  // The new path of the previous image, or empty.
  bool is_verified = false;             // The backup had a checksum.
};

// Makes a copy of `backup_file` the accepted image, once all of it has been verified. The service
// must not run. An existing image is renamed. At every step, options.file is an image that the
// service accepts, if it was one before.
Result<RestoreResult> restore_backup(const ImageOptions& options,
                                     const std::filesystem::path& backup_file, FileOwner owner,
                                     const DiskImage::MetadataEditor& edit_metadata);

}  // namespace interlock::disk
