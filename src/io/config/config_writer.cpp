// Writes a new configuration file and its key file.
#include <fmt/core.h>
#include <toml++/toml.h>

#include <concepts>
#include <optional>
#include <sstream>

#include "base/text.hpp"
#include "config/config_schema.hpp"
#include "config/key_file.hpp"
#include "posix/files.hpp"

namespace interlock {
namespace {

// The visitor of config_schema.hpp that formats one "key = value" line per key.
struct TableFormatter {
  void operator()(std::string_view key, const auto& field, auto... /*limits*/) {
    if (!backend || is_backend_key(*backend, key)) {
      lines.push_back(fmt::format("{} = {}\n", key, format_value(field)));
    }
  }

  static std::string format_value(const std::string& text) {
    std::ostringstream stream;
    stream << toml::toml_formatter(toml::value(text), toml::format_flags::none);
    return stream.str();
  }
  static std::string format_value(std::integral auto value) { return fmt::format("{}", value); }
  static std::string format_value(ByteCount count) { return format_value(count.value); }
  static std::string format_value(Duration duration) {
    return format_value(duration / std::chrono::milliseconds(1));
  }
  static std::string format_value(const Address& address) {
    return format_value(address.port == 0 ? std::string() : format_address(address));
  }
  static std::string format_value(NamedEnumeration auto value) {
    return format_value(std::string(get_value_names(value).at(static_cast<std::size_t>(value))));
  }
  // A path inside `directory` is relative, so that the directory can be copied to other hosts.
  std::string format_value(const std::filesystem::path& path) const {
    const std::filesystem::path relative = path.lexically_relative(directory);
    const bool is_inside = !relative.empty() && *relative.begin() != "..";
    return format_value(is_inside ? relative.native() : path.native());
  }

  std::filesystem::path directory;
  std::optional<DiskBackend> backend;  // Of the [disk] table.
  std::vector<std::string> lines;
};

// A key that has its default value becomes a comment, so that it follows later defaults.
template <typename Section>
std::string format_section(Section section, Section defaults,
                           const std::filesystem::path& directory) {
  TableFormatter actual_lines{directory};
  if constexpr (std::is_same_v<Section, DiskConfig>) {
    actual_lines.backend = section.backend;
  }
  TableFormatter default_lines = actual_lines;
  visit_keys(section, actual_lines);
  visit_keys(defaults, default_lines);
  std::string text;
  for (std::size_t index = 0; index < actual_lines.lines.size(); ++index) {
    text += actual_lines.lines[index] == default_lines.lines[index] ? "# " : "";
    text += actual_lines.lines[index];
  }
  return text;
}

std::string format_config(ClusterConfig config, const std::filesystem::path& directory) {
  std::string text =
      "# Interlock cluster configuration. Paths are relative to this file's directory.\n"
      "# A commented key shows its default.\n\n";
  text += format_section(config, {}, directory);
  visit_sections(config, [&](std::string_view name, const auto& section) {
    text += fmt::format("\n[{}]\n{}", name, format_section(section, {}, directory));
  });
  for (const VoterConfig& voter : config.voters) {
    text += "\n[[voter]]\n" + format_section(voter, {.id = kVoterCount}, directory);
  }
  for (const NodeConfig& node : config.nodes) {
    text += "\n[[node]]\n" + format_section(node, {.id = kMaxNodeCount}, directory);
  }
  return text;
}

}  // namespace

std::vector<Setting> list_shared_settings(ClusterConfig config) {
  std::vector<Setting> settings;
  const auto add_section = [&settings](std::string_view name, auto& section) {
    const auto add_key = [&]<typename Field>(std::string_view key, const Field& field, auto...) {
      if constexpr (!std::is_same_v<Field, std::filesystem::path>) {
        if (key != "id") {
          settings.push_back(
              {fmt::format("{}.{}", name, key), TableFormatter::format_value(field)});
        }
      }
    };
    visit_keys(section, add_key);
  };
  visit_sections(config, add_section);
  std::erase_if(settings, [&config](const Setting& setting) {
    constexpr std::string_view kPrefix = "disk.";
    return setting.key.starts_with(kPrefix) &&
           !is_backend_key(config.disk.backend, setting.key.substr(kPrefix.size()));
  });
  for (VoterConfig& voter : config.voters) {
    add_section(fmt::format("voter.{}", voter.id), voter);
  }
  for (NodeConfig& node : config.nodes) {
    add_section(fmt::format("node.{}", node.id), node);
    settings.push_back({fmt::format("node.{}.fence_agent", node.id),
                        TableFormatter::format_value(node.fence_agent.filename().native())});
  }
  std::erase_if(settings, [](const Setting& setting) { return setting.value == R"("")"; });
  return settings;
}

Status create_config_files(const ClusterConfig& config, const std::filesystem::path& config_file) {
  if (Status status = validate_config(config); !status.is_ok()) {
    return status;
  }
  std::error_code error;
  for (const std::filesystem::path& path : {config_file, config.key_file}) {
    if (std::filesystem::exists(path, error)) {
      return {StatusCode::invalid_argument,
              fmt::format("{} exists, and is never overwritten", escape_bytes(path.native()))};
    }
  }
  const std::filesystem::path directory = std::filesystem::absolute(config_file).parent_path();
  std::filesystem::create_directories(directory, error);
  if (error) {
    return posix::make_file_error("create the directory", directory, error.value());
  }
  if (Status status = posix::create_file(config.key_file, generate_key_line(), 0600);
      !status.is_ok()) {
    return status;
  }
  Status status = posix::create_file(
      config_file, format_config(config, std::filesystem::weakly_canonical(directory)), 0644);
  if (!status.is_ok()) {
    std::filesystem::remove(config.key_file, error);
  }
  return status;
}

}  // namespace interlock
