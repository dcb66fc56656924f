#include "disk/backup_format.hpp"

#include <fmt/core.h>
#include <xxhash.h>

#include <memory>

#include "base/status_macros.hpp"
#include "base/text.hpp"

namespace interlock::disk {
namespace {

constexpr std::uint64_t kChunkSize = 1 << 20;
// It tells a backup that has lost its checksum from one that never had one.
constexpr std::string_view kMarker = "interlock-backup-1";
constexpr std::size_t kMarkerOffset = kDataOffset - kMarker.size();

Status make_backup_error(const std::filesystem::path& name, std::string_view cause) {
  return {StatusCode::invalid_argument,
          fmt::format("backup {}: {}", escape_bytes(name.native()), cause)};
}

// Copies the body that follows `header`. Returns the checksum line of both.
Result<std::string> copy_body(std::string_view header, const StreamReader& read_bytes,
                              const StreamWriter& write_bytes, const std::filesystem::path& name) {
  const Result<ImageMetadata> metadata = decode_backup_header(header, name);
  INTERLOCK_RETURN_IF_ERROR(metadata.get_status());
  const std::uint64_t body_size = get_body_size(*metadata);
  const std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> state(XXH3_createState(),
                                                                       XXH3_freeState);
  XXH3_128bits_reset(state.get());
  XXH3_128bits_update(state.get(), header.data(), header.size());
  for (std::uint64_t offset = 0; offset < body_size; offset += kChunkSize) {
    const std::size_t size = std::min(kChunkSize, body_size - offset);
    const Result<std::string> chunk = read_bytes(size);
    INTERLOCK_RETURN_IF_ERROR(chunk.get_status());
    if (chunk->size() < size) {
      return make_backup_error(name, fmt::format("it is truncated to {} of {} bytes of data",
                                                 offset + chunk->size(), body_size));
    }
    XXH3_128bits_update(state.get(), chunk->data(), size);
    INTERLOCK_RETURN_IF_ERROR(write_bytes(*chunk));
  }
  const XXH128_hash_t hash = XXH3_128bits_digest(state.get());
  return fmt::format("{:016x}{:016x}\n", hash.high64, hash.low64);
}

}  // namespace

// A backup has two equal copies of the metadata, so either gives the sizes.
Result<ImageMetadata> decode_backup_header(std::string_view header,
                                           const std::filesystem::path& name) {
  if (header.size() < kDataOffset) {
    return make_backup_error(name, "it is too short for an image");
  }
  Result<ImageMetadata> metadata = decode_metadata(header);
  if (metadata.get_status().get_code() == StatusCode::io_error) {
    metadata = decode_metadata(header.substr(kMetadataCopySize));
  }
  if (!metadata.is_ok()) {
    return make_backup_error(name, metadata.get_status().get_message());
  }
  return metadata;
}

Result<std::uint64_t> encode_backup(const StreamReader& read_image,
                                    const StreamWriter& write_backup,
                                    const std::filesystem::path& name) {
  Result<std::string> header = read_image(kDataOffset);
  INTERLOCK_RETURN_IF_ERROR(header.get_status());
  header->replace(kMarkerOffset, kMarker.size(), kMarker);
  INTERLOCK_RETURN_IF_ERROR(write_backup(*header));
  const Result<std::string> checksum = copy_body(*header, read_image, write_backup, name);
  INTERLOCK_RETURN_IF_ERROR(checksum.get_status());
  INTERLOCK_RETURN_IF_ERROR(write_backup(*checksum));
  return decode_backup_header(*header, name)->data_size;
}

Result<bool> decode_backup(const StreamReader& read_backup, const StreamWriter& write_image,
                           const std::filesystem::path& name) {
  const Result<std::string> header = read_backup(kDataOffset);
  INTERLOCK_RETURN_IF_ERROR(header.get_status());
  INTERLOCK_RETURN_IF_ERROR(
      write_image(header->substr(0, kMarkerOffset).append(kMarker.size(), '\0')));
  const Result<std::string> checksum = copy_body(*header, read_backup, write_image, name);
  INTERLOCK_RETURN_IF_ERROR(checksum.get_status());
  const Result<std::string> trailer = read_backup(checksum->size() + 1);
  INTERLOCK_RETURN_IF_ERROR(trailer.get_status());
  if (trailer->empty() && !header->ends_with(kMarker)) {
    return false;
  }
  if (*trailer != *checksum) {
    return make_backup_error(name, trailer->size() < checksum->size()
                                       ? "its checksum is truncated"
                                       : "it is damaged: its checksum does not match");
  }
  return true;
}

}  // namespace interlock::disk
