// Maps the sparse log area to the chunks that follow the user data in the image file.
#pragma once

#include <functional>
#include <mutex>
#include <optional>
#include <unordered_map>

#include "disk/image_file.hpp"

namespace interlock::disk {

// Returns the bytes of a new slot: a header that names the chunk, and the chunk's initial content.
std::string encode_log_slot(std::uint64_t slot_index, std::uint64_t chunk_index);
// Returns the content that the log area has at `offset` before its first write there. So an image
// needs no slot, and no space, until a lock is stored, yet an erased slot is no empty log.
void read_initial_log(std::uint64_t offset, std::span<char> buffer);

// Reads from the body of an image. Returns 0 or an error number.
using BodyReader = std::function<int(std::uint64_t offset, std::span<char> buffer)>;

// Thread-safe. Memory: one entry for each chunk that has been written.
class LogChunks {
 public:
  // Refuses a damaged header, since its chunk would otherwise count as never written.
  Status load_headers(const LogPlacement& log, const BodyReader& read_body,
                      const std::filesystem::path& path);
  // Makes the next slot hold `chunk_index`.
  void append_chunk(std::uint64_t chunk_index);

  std::uint64_t get_slot_count() const;
  // Returns nothing for a chunk that has never been written.
  std::optional<std::uint64_t> find_slot(std::uint64_t chunk_index) const;
  // Returns the offset in the body of the log area's byte `offset`, or nothing if its chunk has
  // never been written. `slots_offset` is LogPlacement::offset.
  std::optional<std::uint64_t> locate_byte(std::uint64_t slots_offset, std::uint64_t offset) const;
  // Reads the log area. Returns 0 or an error number.
  int read_range(std::uint64_t slots_offset, const BodyReader& read_body, std::uint64_t offset,
                 std::span<char> buffer) const;

 private:
  mutable std::mutex mutex_;
  std::unordered_map<std::uint64_t, std::uint64_t> slots_by_chunk_;
};

}  // namespace interlock::disk
