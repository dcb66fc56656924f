// Parses the JSON output of Ceph's monitors.
#pragma once

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>
#include <string>
#include <string_view>

namespace interlock::rbd {

// Some releases print a floating-point value that is not finite, such as a pool's read balance
// score, as a bare `inf` or `nan`. JSON has no such literal, so each becomes null.
inline nlohmann::json parse_ceph_json(std::string_view text) {
  constexpr std::array<std::string_view, 4> kLiterals{"inf", "-inf", "nan", "-nan"};
  std::string valid_text;
  for (bool is_in_string = false; !text.empty();) {
    const auto literal = std::ranges::find_if(
        kLiterals, [&](std::string_view entry) { return text.starts_with(entry); });
    if (!is_in_string && literal != kLiterals.end()) {
      valid_text += "null";
      text.remove_prefix(literal->size());
      continue;
    }
    const std::string_view token = text.substr(0, text.front() == '\\' ? 2 : 1);
    is_in_string ^= token == "\"";
    valid_text += token;
    text.remove_prefix(token.size());
  }
  return nlohmann::json::parse(valid_text);
}

}  // namespace interlock::rbd
