#include "bench/config_settings.hpp"

#include <toml++/toml.h>

#include <fstream>

#include "bench/failure.hpp"
#include "bench/parsing.hpp"
#include "config/cluster_config.hpp"

namespace interlock::bench {
namespace {

toml::table parse_value(std::string_view text) {
  try {
    return toml::parse(fmt::format("value = {}", text));
  } catch (const toml::parse_error&) {
    return toml::table{{"value", text}};
  }
}

void apply_setting(toml::table& document, std::string_view setting, bool allows_disk) {
  std::string_view value = setting;
  std::string_view key = take_prefix(value, '=');
  const std::string_view table_name = take_prefix(key, '.');
  toml::table* table = document[table_name].as_table();
  if (table == nullptr || (table_name == "disk" && !allows_disk) || key.empty() || value.empty()) {
    require_ok(make_usage_error(
        "--set {}: expected TABLE.KEY=VALUE for the table policy, limits or timing",
        quote_text(setting)));
    return;
  }
  table->insert_or_assign(key, parse_value(value)["value"]);
}

}  // namespace

void apply_config_settings(const std::filesystem::path& config_file,
                           const std::vector<std::string>& own_settings,
                           const std::vector<std::string>& user_settings) {
  toml::table document = toml::parse_file(config_file.native());
  for (const std::string& setting : own_settings) {
    apply_setting(document, setting, /*allows_disk=*/true);
  }
  for (const std::string& setting : user_settings) {
    apply_setting(document, setting, /*allows_disk=*/false);
  }
  std::ofstream(config_file) << document << '\n';
  if (const Result<ClusterConfig> config = load_config(config_file); !config.is_ok()) {
    require_ok(make_usage_error("--set: {}", config.get_status().get_message()));
  }
}

}  // namespace interlock::bench
