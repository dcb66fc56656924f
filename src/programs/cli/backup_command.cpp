// `interlock backup`: copies the disk of a running cluster to a file.
#include <fmt/core.h>

#include <thread>

#include "admin/client/formatting.hpp"
#include "base/status_macros.hpp"
#include "base/text.hpp"
#include "cli/acceptance_survey.hpp"
#include "cli/operator_support.hpp"
#include "cli/rbd_backup.hpp"
#include "disk/image_backup.hpp"

namespace interlock::cli {
namespace {

// The members regain their leases within this time after a restart of the service.
constexpr Duration kVoucherTimeout = std::chrono::seconds(3);
constexpr Duration kVoucherPollInterval = std::chrono::milliseconds(100);

struct BackupOptions {
  std::filesystem::path config_file;
  std::string backup_file;
  bool confirms_image = false;
};

Result<BackupSurvey> wait_for_nodes(const ClusterConfig& config, Duration timeout) {
  const MonotonicTime deadline = std::chrono::steady_clock::now() + timeout;
  Result<BackupSurvey> survey = survey_before_backup(config);
  while (survey.is_ok() && survey->awaited_nodes != 0 &&
         std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(kVoucherPollInterval);
    survey = survey_before_backup(config);
  }
  return survey;
}

Status verify_awaited_nodes(NodeMask nodes) {
  if (nodes == 0) {
    return {};
  }
  return {
      StatusCode::io_error,
      fmt::format("cannot tell whether the served image is current: no running member vouches "
                  "for it, and {} did not answer. Start every node that is not kept out, or make "
                  "sure that this image is the newest, and add --confirm-image",
                  admin::format_nodes(nodes))};
}

Result<std::uint64_t> create_image_backup(const ClusterConfig& config,
                                          const BackupOptions& options) {
  INTERLOCK_RETURN_IF_ERROR(require_image_backend(config));
  const Result<BackupSurvey> survey =
      wait_for_nodes(config, options.confirms_image ? Duration::zero() : kVoucherTimeout);
  INTERLOCK_RETURN_IF_ERROR(survey.get_status());
  return disk::create_backup(
      config, survey->positions, options.backup_file,
      verify_awaited_nodes(options.confirms_image ? 0 : survey->awaited_nodes));
}

Status run_backup(const BackupOptions& options) {
  const bool is_streamed = options.backup_file == disk::kStandardStreamName;
  if (is_streamed && ::isatty(STDOUT_FILENO) == 1) {
    return {StatusCode::invalid_argument,
            "the standard output is a terminal; redirect it, or name a file"};
  }
  const Result<ClusterConfig> config = load_config(options.config_file);
  INTERLOCK_RETURN_IF_ERROR(config.get_status());
  const Result<std::uint64_t> data_size = config->disk.backend == DiskBackend::rbd
                                              ? create_rbd_backup(*config, options.backup_file)
                                              : create_image_backup(*config, options);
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
  command.add_flag("--confirm-image", options->confirms_image,
                   "State that the served image is the newest, in place of stopped nodes");
  return [options] { return report_status(run_backup(*options)); };
}

const CommandRegistration kBackupCommand("backup", "Copy the disk, as of one instant, to a file",
                                         define_backup_command);

}  // namespace
}  // namespace interlock::cli
