#include "base/text.hpp"

#include <fmt/core.h>

#include <charconv>

namespace interlock {

std::string escape_bytes(std::string_view bytes) {
  std::string text;
  for (const char byte : bytes) {
    if (byte == '\\') {
      text += "\\\\";
    } else if (byte >= ' ' && byte <= '~') {
      text += byte;
    } else {
      text += fmt::format("\\x{:02x}", static_cast<unsigned char>(byte));
    }
  }
  return text;
}

std::optional<std::string> unescape_bytes(std::string_view text) {
  std::string bytes;
  while (!text.empty()) {
    auto byte = static_cast<unsigned char>(text.front());
    std::size_t size = 1;
    if (text.starts_with("\\\\")) {
      size = 2;
    } else if (byte == '\\') {
      size = 4;
      if (!text.starts_with("\\x") || text.size() < size ||
          std::from_chars(text.data() + 2, text.data() + size, byte, 16).ptr !=
              text.data() + size) {
        return std::nullopt;
      }
    }
    bytes += static_cast<char>(byte);
    text.remove_prefix(size);
  }
  return bytes;
}

}  // namespace interlock
