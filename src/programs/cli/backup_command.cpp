// `interlock backup`: copies the disk of a running cluster to a file.
#include <fmt/core.h>

#include "base/status_macros.hpp"
#include "base/text.hpp"
#include "cli/acceptance_survey.hpp"
#include "cli/command.hpp"
#include "disk/image_backup.hpp"

namespace interlock::cli {
namespace {

struct BackupOptions {
  std::filesystem::path config_file;
  std::string backup_file;
};

Status run_backup(const BackupOptions& options) {
  const bool is_streamed = options.backup_file == disk::kStandardStreamName;
  if (is_streamed && ::isatty(STDOUT_FILENO) == 1) {
    return {StatusCode::invalid_argument,
            "the standard output is a terminal; redirect it, or name a file"};
  }
  const Result<ClusterConfig> config = load_config(options.config_file);
  INTERLOCK_RETURN_IF_ERROR(config.get_status());
  const Result<std::vector<disk::ImagePosition>> positions = collect_node_positions(*config);
  INTERLOCK_RETURN_IF_ERROR(positions.get_status());
  const Result<std::uint64_t> data_size =
      disk::create_backup(*config, *positions, options.backup_file);
  if (data_size.is_ok() && !is_streamed) {
    fmt::print("Wrote a snapshot of {} bytes of data to {}.\n", *data_size,
               escape_bytes(options.backup_file));
  }
  return data_size.get_status();
}

CommandRunner define_backup_command(CLI::App& command) {
  auto options = std::make_shared<BackupOptions>();
  add_config_option(command, options->config_file);
  command
      .add_option("file,--output", options->backup_file,
                  "The backup file to create, or - for the standard output")
      ->type_name("FILE")
      ->required();
  return [options] { return report_status(run_backup(*options)); };
}

const CommandRegistration kBackupCommand("backup", "Copy the disk, as of one instant, to a file",
                                         define_backup_command);

}  // namespace
}  // namespace interlock::cli
