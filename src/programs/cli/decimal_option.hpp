// Makes an option read its integer as a decimal number.
#pragma once

#include <algorithm>
#include <cctype>
#include <string>

namespace interlock::cli {

// For CLI::Option::transform(), since CLI11 reads "010" as 8.
inline std::string remove_leading_zeros(std::string text) {
  const std::size_t start = std::min(text.find_first_not_of(" \t+"), text.size());
  std::size_t end = start;
  while (end + 1 < text.size() && text[end] == '0' &&
         std::isdigit(static_cast<unsigned char>(text[end + 1])) != 0) {
    ++end;
  }
  return text.erase(start, end - start);
}

}  // namespace interlock::cli
