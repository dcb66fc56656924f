#include "base/text.hpp"

#include <fmt/format.h>

#include <bit>
#include <boost/algorithm/string/replace.hpp>
#include <charconv>

namespace interlock {
namespace {

// Returns the size of the printable character at the start of `bytes`, or 0 if there is none.
std::size_t get_printable_size(std::string_view bytes) {
  const auto first_byte = static_cast<unsigned char>(bytes.front());
  if (first_byte < 0x80) {
    return first_byte >= ' ' && first_byte <= '~' ? 1 : 0;
  }
  const std::size_t size = std::countl_one(first_byte);
  if (size < 2 || size > 4 || size > bytes.size()) {
    return 0;
  }
  // fmt has the Unicode tables: it adds nothing but quotes to valid, printable text.
  return fmt::formatted_size("{:?}", bytes.substr(0, size)) == size + 2 ? size : 0;
}

}  // namespace

std::string escape_bytes(std::string_view bytes) {
  std::string text;
  while (!bytes.empty()) {
    const std::size_t size = get_printable_size(bytes);
    if (bytes.front() == '\\') {
      text += "\\\\";
    } else if (size != 0) {
      text += bytes.substr(0, size);
    } else {
      text += fmt::format("\\x{:02x}", static_cast<unsigned char>(bytes.front()));
    }
    bytes.remove_prefix(std::max<std::size_t>(size, 1));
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

std::string quote_text(const std::string& escaped_text) {
  return fmt::format("\"{}\"", boost::replace_all_copy(escaped_text, "\"", "\\x22"));
}

}  // namespace interlock
