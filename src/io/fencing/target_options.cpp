#include "fencing/target_options.hpp"

#include <algorithm>
#include <array>
#include <map>
#include <vector>

#include "membership/host_fence.hpp"

namespace interlock::fencing {
namespace {

// The options by which the ClusterLabs agents select a host, a controller or a reservation.
constexpr auto kTargetOptionNames = std::to_array<std::string_view>(
    {"devices", "hostname", "ip", "ipaddr", "ipport", "key", "managed", "node_name", "nodename",
     "plug", "port", "switch", "systems_uri", "target", "uuid"});
constexpr auto kSecretNameParts =
    std::to_array<std::string_view>({"community", "key", "pass", "secret", "token"});

using OptionLine = std::pair<std::string, std::string>;

std::string_view strip_characters(std::string_view text, std::string_view characters) {
  text.remove_prefix(std::min(text.find_first_not_of(characters), text.size()));
  return text.substr(0, text.find_last_not_of(characters) + 1);
}

// Returns the name and the value of each line that is not blank. A comment's name starts with `#`.
std::vector<OptionLine> parse_option_lines(std::string_view options) {
  std::vector<OptionLine> lines;
  while (!options.empty()) {
    const std::string_view line = options.substr(0, options.find('\n'));
    options.remove_prefix(std::min(line.size() + 1, options.size()));
    std::string name(line.substr(0, line.find('=')));
    const std::string_view value = line.substr(std::min(name.size() + 1, line.size()));
    std::erase_if(name, [](char byte) { return byte == ' ' || byte == '\t' || byte == '\r'; });
    std::ranges::replace(name, '-', '_');
    if (!name.empty()) {
      lines.emplace_back(std::move(name), strip_characters(value, " \t\r\""));
    }
  }
  return lines;
}

bool is_secret_name(std::string_view name) {
  return std::ranges::any_of(kSecretNameParts, [name](std::string_view part) {
    return name.find(part) != std::string_view::npos;
  });
}

}  // namespace

std::uint64_t hash_target_options(std::string_view options) {
  std::map<std::string, std::string> target_values;
  std::map<std::string, std::string> other_values;
  for (const auto& [name, value] : parse_option_lines(options)) {
    if (std::ranges::count(kTargetOptionNames, name) != 0) {
      target_values[name] = value;
    } else if (!name.starts_with('#')) {
      other_values[name] = is_secret_name(name) ? "" : value;
    }
  }
  std::string text;
  for (const auto& [name, value] : target_values.empty() ? other_values : target_values) {
    text.append(name).append("=").append(value).append("\n");
  }
  return text.empty() ? 0 : hash_address(text);
}

std::string format_host_confirmation(std::string_view host) {
  return std::string("# host=").append(host);
}

bool has_host_confirmation(std::string_view options, std::string_view host) {
  return std::ranges::count(parse_option_lines(options), OptionLine("#host", host)) != 0;
}

}  // namespace interlock::fencing
