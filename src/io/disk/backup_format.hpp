// A backup is an image file with a marker in its header, and then a checksum. See
// docs/reference/disk-format.md.
#pragma once

#include <filesystem>
#include <functional>
#include <interlock/types.hpp>
#include <string>

#include "disk/image_metadata.hpp"

namespace interlock::disk {

// Returns the next `size` bytes of a stream, or fewer at its end.
using StreamReader = std::function<Result<std::string>(std::size_t size)>;
using StreamWriter = std::function<Status(std::string_view bytes)>;

// `header` has the first kDataOffset bytes of a backup. `name` appears in errors.
Result<ImageMetadata> decode_backup_header(std::string_view header,
                                           const std::filesystem::path& name);

// Converts an image to a backup. Returns the size of the user data. `name` appears in errors.
Result<std::uint64_t> encode_backup(const StreamReader& read_image,
                                    const StreamWriter& write_backup,
                                    const std::filesystem::path& name);

// Converts a backup to an image, which the caller must discard after an error. Returns whether the
// backup had a checksum: those of version 0.1.0 are plain images.
Result<bool> decode_backup(const StreamReader& read_backup, const StreamWriter& write_image,
                           const std::filesystem::path& name);

}  // namespace interlock::disk
