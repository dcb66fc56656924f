// `interlock format`: founds the voters of a new cluster, and creates its storage.
#include <fmt/core.h>

#include "backends/backends.hpp"
#include "base/status_macros.hpp"
#include "cli/command.hpp"
#include "voter/voter_status.hpp"

namespace interlock::cli {
namespace {

constexpr Duration kFoundingTimeout = std::chrono::seconds(10);

// Throws std::runtime_error if the storage does not tell.
bool is_data_store_usable(const ClusterConfig& config) try {
  return backends::open_data_store(config) != nullptr;
} catch (const std::invalid_argument&) {
  return false;
}

Status format_storage(const std::filesystem::path& config_file) {
  const Result<ClusterConfig> config = load_config(config_file);
  if (!config.is_ok()) {
    return config.get_status();
  }
  if (config->has_voters()) {
    // Otherwise a mistaken command would let voters that have lost their states start anew.
    if (is_data_store_usable(*config)) {
      return {StatusCode::invalid_argument, "the storage is already formatted"};
    }
    INTERLOCK_RETURN_IF_ERROR(voter::found_voters(*config, {}, {}, kFoundingTimeout));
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
