#include "cli/command.hpp"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

namespace interlock::cli {

std::map<std::string, CommandDefinition>& get_commands() {
  static std::map<std::string, CommandDefinition> commands;
  return commands;
}

CommandRegistration::CommandRegistration(const char* name, const char* description,
                                         CommandRunner (*define)(CLI::App& command)) {
  get_commands()[name] = {description, define};
}

void add_config_option(CLI::App& command, std::filesystem::path& config_file) {
  config_file = "/etc/interlock/cluster.toml";
  command
      .add_option_function<std::string>(
          "--config", [&config_file](const std::string& path) { config_file = path; },
          "The cluster's configuration file")
      ->type_name("FILE")
      ->envname("INTERLOCK_CONFIG")
      ->default_str(config_file);
}

void add_ceph_config_option(CLI::App& command, std::filesystem::path& ceph_config_file) {
  command
      .add_option("--ceph-config", ceph_config_file,
                  "Use three voters, and the pool `interlock` of the Ceph with this ceph.conf")
      ->type_name("FILE")
      ->envname("INTERLOCK_CEPH_CONFIG");
}

void add_json_flag(CLI::App& command, bool& is_json) {
  command.add_flag("--json", is_json, "Print the report as JSON");
}

int report_status(const Status& status) {
  if (status.is_ok()) {
    return kExitSuccess;
  }
  fmt::print(stderr, "interlock: error: {}\n", status.get_message());
  return status.get_code() == StatusCode::invalid_argument ? kExitUsage : kExitFailure;
}

void print_json(const nlohmann::json& document) {
  fmt::print("{}\n", document.dump(2, ' ', false, nlohmann::json::error_handler_t::replace));
}

}  // namespace interlock::cli
