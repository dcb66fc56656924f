// Printing, matching and parsing of user-supplied bytes.
#pragma once

#include <algorithm>
#include <charconv>
#include <optional>
#include <string>
#include <string_view>

namespace interlock {

// Keeps printable UTF-8, doubles backslashes, and writes every other byte as \xNN. Control and
// format characters, and separators other than the space, are not printable.
std::string escape_bytes(std::string_view bytes);
// The inverse. Returns nothing for any other use of a backslash.
std::optional<std::string> unescape_bytes(std::string_view text);
// Puts the result of escape_bytes() in double quotes, within which a double quote is \x22.
std::string quote_text(const std::string& escaped_text);

// Compares without regard to ASCII letter case.
inline bool matches_keyword(std::string_view text, std::string_view keyword) {
  const auto fold_case = [](char byte) {
    return byte >= 'a' && byte <= 'z' ? byte - 'a' + 'A' : byte;
  };
  return std::equal(text.begin(), text.end(), keyword.begin(), keyword.end(),
                    [&](char left, char right) { return fold_case(left) == fold_case(right); });
}

// Returns nothing unless all of `text` is a decimal number from 0 to `maximum`.
template <typename Number>
std::optional<Number> parse_number(std::string_view text, Number maximum) {
  Number value{};
  const char* end = text.data() + text.size();
  const auto result = std::from_chars(text.data(), end, value);
  if (result.ec == std::errc{} && result.ptr == end && value >= Number{} && value <= maximum) {
    return value;
  }
  return std::nullopt;
}

}  // namespace interlock
