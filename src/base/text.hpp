// Printing and matching of user-supplied bytes.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <string_view>

namespace interlock {

// Keeps printable ASCII, doubles backslashes, and writes every other byte as \xNN.
std::string escape_bytes(std::string_view bytes);
// The inverse. Returns nothing for any other use of a backslash.
std::optional<std::string> unescape_bytes(std::string_view text);

// Compares without regard to ASCII letter case. `keyword` is in upper case.
inline bool matches_keyword(std::string_view text, std::string_view keyword) {
  return std::equal(text.begin(), text.end(), keyword.begin(), keyword.end(),
                    [](char byte, char expected) {
                      return (byte >= 'a' && byte <= 'z' ? byte - 'a' + 'A' : byte) == expected;
                    });
}

}  // namespace interlock
