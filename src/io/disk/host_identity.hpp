// What this host's kernel knows about an open image file.
#pragma once

#include <filesystem>
#include <interlock/types.hpp>

#include "disk/image_history.hpp"

namespace interlock::disk {

// Returns the ImageLocation::path_hash of `path`, which need not exist.
std::uint64_t hash_image_path(const std::filesystem::path& path);

// `descriptor` is open on `path`, which is served at `address`.
Result<ImageLocation> read_image_location(int descriptor, const std::filesystem::path& path,
                                          std::string_view address);

}  // namespace interlock::disk
