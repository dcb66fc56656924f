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

Status LogChunks::load_headers(const ImageFile& file, const std::filesystem::path& path) {
  const LogPlacement& log = file.get_metadata().log;
  std::string header = encode_slot_header(0, 0);
  for (std::uint64_t slot_index = 0; slot_index < log.slot_count; ++slot_index) {
    if (const int error = file.read_data(log.offset + slot_index * kLogSlotSize, header)) {
      return posix::make_file_error("read", path, error);
    }
    std::uint64_t chunk_index = 0;
    Decoder(std::string_view(header).substr(kSlotMagic.size() + sizeof(slot_index)))
        .read(chunk_index);
    if (header != encode_slot_header(slot_index, chunk_index) || find_slot(chunk_index)) {
      return make_image_error(
          StatusCode::invalid_argument, path,
          fmt::format("the header of slot {} of its lock log is damaged; restore a backup",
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

}  // namespace interlock::disk
