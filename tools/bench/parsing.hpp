// Helpers of the option and trace parsers.
#pragma once

#include <fmt/core.h>

#include <algorithm>
#include <interlock/types.hpp>

#include "base/text.hpp"

namespace interlock::bench {

// Removes from `text`, and returns, the part before the first `separator`, or all of it.
inline std::string_view take_prefix(std::string_view& text, char separator) {
  const std::string_view prefix = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(prefix.size() + 1, text.size()));
  return prefix;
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
