// The integers of SQLite's file format.
#pragma once

#include <cstddef>
#include <span>

#include "storage/error.hpp"

namespace interlock::sqlite {

// A page has its checksum, but violates SQLite's format.
class MalformedPageError : public storage::Error {
 public:
  explicit MalformedPageError(const std::string& message)
      : Error(storage::ErrorKind::corrupt, message) {}
};

template <typename Byte>
std::span<Byte> get_field(std::span<Byte> bytes, std::size_t offset, std::size_t size) {
  if (offset + size > bytes.size()) {
    throw MalformedPageError("a field is outside its page");
  }
  return bytes.subspan(offset, size);
}

inline std::uint32_t load_big_endian(std::span<const std::byte> bytes, std::size_t offset,
                                     std::size_t size = 4) {
  std::uint32_t value = 0;
  for (const std::byte byte : get_field(bytes, offset, size)) {
    value = value << 8 | std::to_integer<std::uint32_t>(byte);
  }
  return value;
}

inline void store_big_endian(std::span<std::byte> bytes, std::size_t offset, std::uint32_t value) {
  for (std::byte& byte : get_field(bytes, offset, sizeof(value))) {
    byte = static_cast<std::byte>(value >> 24);
    value <<= 8;
  }
}

}  // namespace interlock::sqlite
