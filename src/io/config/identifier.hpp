// The character set of host names, key identities and cluster IDs.
#pragma once

#include <algorithm>
#include <locale>
#include <string_view>

namespace interlock {

inline constexpr std::size_t kMaxIdentifierSize = 64;
inline constexpr std::string_view kIdentifierRule = "1 to 64 letters, digits, '.', '-' or '_'";

// An identifier needs no escaping in a log, a URI or an NBD export name.
inline bool is_identifier(std::string_view text, std::size_t max_size = kMaxIdentifierSize,
                          std::string_view extra_characters = "") {
  return !text.empty() && text.size() <= max_size &&
         std::all_of(text.begin(), text.end(), [extra_characters](char character) {
           return std::isalnum(character, std::locale::classic()) || character == '.' ||
                  character == '-' || character == '_' ||
                  extra_characters.find(character) != std::string_view::npos;
         });
}

}  // namespace interlock
