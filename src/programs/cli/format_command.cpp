// `interlock format`: creates the storage of a new cluster with voters.
#include <fmt/core.h>

#include "backends/backends.hpp"
#include "cli/command.hpp"

namespace interlock::cli {
namespace {

Status format_storage(const std::filesystem::path& config_file) {
  const Result<ClusterConfig> config = load_config(config_file);
  if (!config.is_ok()) {
    return config.get_status();
  }
  Status status = backends::format_data_store(*config);
  if (status.is_ok()) {
    fmt::print("Formatted the storage of cluster {}.\n", config->cluster_id);
  }
  return status;
}

CommandRunner define_format_command(CLI::App& command) {
  auto config_file = std::make_shared<std::filesystem::path>();
  add_config_option(command, *config_file);
  return [config_file] { return report_status(format_storage(*config_file)); };
}

const CommandRegistration kFormatCommand("format",
                                         "Create the storage of a new cluster with voters",
                                         define_format_command);

}  // namespace
}  // namespace interlock::cli
