// Helpers of the option and trace parsers.
#pragma once

#include <fmt/core.h>

#include <algorithm>
#include <charconv>
#include <interlock/types.hpp>

#include "base/text.hpp"

namespace interlock::bench {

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

// Removes from `text`, and returns, the part before the first `separator`, or all of it.
inline std::string_view take_prefix(std::string_view& text, char separator) {
  const std::string_view prefix = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(prefix.size() + 1, text.size()));
  return prefix;
}

// Whether `text` equals `keyword`, which is in lower case, in any ASCII letter case.
inline bool is_keyword(std::string_view text, std::string_view keyword) {
  return std::equal(text.begin(), text.end(), keyword.begin(), keyword.end(),
                    [](char actual, char expected) {
                      return (actual >= 'A' && actual <= 'Z' ? actual + 32 : actual) == expected;
                    });
}

// Returns the start of `text`, escaped and in quotes.
inline std::string quote_text(std::string_view text) {
  constexpr std::size_t kMaxSize = 60;
  return fmt::format("\"{}{}\"", escape_bytes(text.substr(0, kMaxSize)),
                     text.size() > kMaxSize ? "..." : "");
}

template <typename... Arguments>
Status make_usage_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return {StatusCode::invalid_argument, fmt::format(format, std::forward<Arguments>(arguments)...)};
}

}  // namespace interlock::bench
