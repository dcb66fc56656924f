// `interlock disk`: runs the block-file service.
#include "cli/operator_support.hpp"
#include "disk/service_launcher.hpp"

namespace interlock::cli {
namespace {

CommandRunner define_disk_command(CLI::App& command) {
  auto config_file = std::make_shared<std::filesystem::path>();
  add_config_option(command, *config_file);
  return [config_file] {
    const Result<ClusterConfig> config = load_config(*config_file);
    const Status status = config.is_ok() ? require_image_backend(*config) : config.get_status();
    return report_status(status.is_ok() ? disk::execute_service(*config, *config_file) : status);
  };
}

const CommandRegistration kDiskCommand("disk", "Run the block-file service", define_disk_command);

}  // namespace
}  // namespace interlock::cli
