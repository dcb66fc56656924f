#include "disk/log_chunks.hpp"

#include <fmt/core.h>
#include <xxhash.h>

#include <algorithm>

#include "persistent/log_format.hpp"
#include "posix/files.hpp"
#include "protocol/codec.hpp"

namespace interlock::disk {
namespace {

constexpr std::string_view kSlotMagic = "INTERLOG";

std::string encode_slot_header(std::uint64_t slot_index, std::uint64_t chunk_index) {
  const std::string fields = std::string(kSlotMagic) + encode(slot_index) + encode(chunk_index);
  return fields + encode(std::uint64_t{XXH3_64bits(fields.data(), fields.size())});
}

}  // namespace

std::string encode_log_slot(std::uint64_t slot_index, std::uint64_t chunk_index) {
  std::string bytes = encode_slot_header(slot_index, chunk_index);
  bytes.resize(kLogSlotSize);
  read_initial_log(chunk_index * kLogChunkSize, std::span(bytes).subspan(kLogSlotHeaderSize));
  return bytes;
}

void read_initial_log(std::uint64_t offset, std::span<char> buffer) {
  std::ranges::fill(buffer, '\0');
  if (offset < LogLayout{}.get_headers_size()) {
    encode_empty_log_headers().copy(buffer.data(), buffer.size(), offset);
  }
}

Status LogChunks::load_headers(const LogPlacement& log, const BodyReader& read_body,
                               const std::filesystem::path& path) {
  std::string header = encode_slot_header(0, 0);
  for (std::uint64_t slot_index = 0; slot_index < log.slot_count; ++slot_index) {
    if (const int error = read_body(log.offset + slot_index * kLogSlotSize, header)) {
      return posix::make_file_error("read", path, error);
    }
    std::uint64_t chunk_index = 0;
    Decoder(std::string_view(header).substr(kSlotMagic.size() + sizeof(slot_index)))
        .read(chunk_index);
    if (header != encode_slot_header(slot_index, chunk_index) || find_slot(chunk_index)) {
      return make_image_error(
          StatusCode::invalid_argument, path,
          fmt::format("the header of slot {} of its lock log is damaged. Restore a backup, or keep "
                      "the data and drop every persistent lock with `interlock accept-image "
                      "--discard-lock-log`",
                      slot_index));
    }
    append_chunk(chunk_index);
  }
  return {};
}

void LogChunks::append_chunk(std::uint64_t chunk_index) {
  const std::lock_guard lock(mutex_);
  slots_by_chunk_.emplace(chunk_index, slots_by_chunk_.size());
}

std::uint64_t LogChunks::get_slot_count() const {
  const std::lock_guard lock(mutex_);
  return slots_by_chunk_.size();
}

std::optional<std::uint64_t> LogChunks::find_slot(std::uint64_t chunk_index) const {
  const std::lock_guard lock(mutex_);
  const auto entry = slots_by_chunk_.find(chunk_index);
  return entry != slots_by_chunk_.end() ? std::optional(entry->second) : std::nullopt;
}

std::optional<std::uint64_t> LogChunks::locate_byte(std::uint64_t slots_offset,
                                                    std::uint64_t offset) const {
  const std::optional<std::uint64_t> slot_index = find_slot(offset / kLogChunkSize);
  if (!slot_index) {
    return std::nullopt;
  }
  return slots_offset + *slot_index * kLogSlotSize + kLogSlotHeaderSize + offset % kLogChunkSize;
}

int LogChunks::read_range(std::uint64_t slots_offset, const BodyReader& read_body,
                          std::uint64_t offset, std::span<char> buffer) const {
  while (!buffer.empty()) {
    const std::span<char> part =
        buffer.first(std::min(buffer.size(), kLogChunkSize - offset % kLogChunkSize));
    if (const std::optional<std::uint64_t> body_offset = locate_byte(slots_offset, offset);
        !body_offset) {
      read_initial_log(offset, part);
    } else if (const int error = read_body(*body_offset, part)) {
      return error;
    }
    offset += part.size();
    buffer = buffer.subspan(part.size());
  }
  return 0;
}

}  // namespace interlock::disk
