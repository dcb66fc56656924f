// `interlock accept-image` and `interlock restore`: continue with an image other than the current
// one, which is in place already or comes from a backup.
#include <fmt/core.h>
#include <sys/stat.h>

#include "base/status_macros.hpp"
#include "base/text.hpp"
#include "cli/accepted_record.hpp"
#include "cli/decimal_option.hpp"
#include "cli/log_discard.hpp"
#include "cli/operator_support.hpp"
#include "cli/rbd_backup.hpp"
#include "disk/image_backup.hpp"
#include "disk/log_verification.hpp"
#include "disk/service_launcher.hpp"
#include "posix/files.hpp"

namespace interlock::cli {
namespace {

using disk::FileOwner;

constexpr const char* kUnverifiedBackupNotice =
    "The backup has no checksum, so its data was not verified.\n";
constexpr const char* kDiscardedLogNotice =
    "Discarded the lock log, and so every persistent lock. Resolve or lock again each prepared "
    "transaction before other work starts.\n";

struct AcceptanceOptions {
  std::filesystem::path config_file;
  bool should_format = false;
  bool should_discard_log = false;
  SettingsSource settings_source = SettingsSource::unspecified;
  std::optional<std::string> backup_file;
  std::optional<FencingToken> highest_token;
};

// Returns the owner that files need if root creates them: that of the service's existing files.
FileOwner find_service_owner(const ClusterConfig& config, const disk::ImageOptions& image) {
  for (const std::filesystem::path& path :
       {image.state_file.parent_path(), config.key_file, image.state_file, image.file}) {
    if (struct stat attributes{};
        ::geteuid() == 0 && ::stat(path.c_str(), &attributes) == 0 && attributes.st_uid != 0) {
      return {attributes.st_uid, attributes.st_gid};
    }
  }
  return {};
}

Status set_owner(const std::filesystem::path& path, FileOwner owner) {
  return ::lchown(path.c_str(), owner.user, owner.group) == 0
             ? Status()
             : posix::make_file_error("set the owner of", path);
}

Status create_parent_directory(const std::filesystem::path& path, FileOwner owner) {
  std::error_code error;
  if (create_directories(path.parent_path(), error)) {
    INTERLOCK_RETURN_IF_ERROR(set_owner(path.parent_path(), owner));
    return posix::sync_parent_directory(path.parent_path());
  }
  return error ? posix::make_file_error("create", path.parent_path(), error.value()) : Status();
}

// An empty file counts as a missing one. It appears with its owner, so that an interruption leaves
// no file that the service cannot write.
Status provide_owned_file(const std::filesystem::path& path, FileOwner owner) {
  if (std::error_code error; exists(symlink_status(path, error))) {
    return set_owner(path, owner);
  }
  disk::PartialFile file(path);
  INTERLOCK_RETURN_IF_ERROR(file.create_file(owner));
  INTERLOCK_RETURN_IF_ERROR(file.finish_writing());
  return file.publish_file();
}

Status verify_accepted_log(const std::filesystem::path& name, const disk::LogPlacement& placement,
                           const disk::BodyReader& read_body) {
  const Status status = disk::verify_lock_log(placement, read_body, name);
  return status.is_ok()
             ? status
             : Status(status.get_code(),
                      status.get_message() +
                          ". Nothing was changed; this command also takes --discard-lock-log");
}

Status restore_image(const disk::ImageOptions& image, const std::string& backup_file,
                     FileOwner owner, const disk::DiskImage::MetadataEditor& edit_metadata) {
  const Result<disk::RestoreResult> result =
      disk::restore_backup(image, backup_file, owner, edit_metadata);
  INTERLOCK_RETURN_IF_ERROR(result.get_status());
  if (!result->is_verified) {
    fmt::print(kUnverifiedBackupNotice);
  }
  if (!result->replaced_file.empty()) {
    fmt::print("Renamed the previous image to {}.\n", escape_bytes(result->replaced_file.native()));
  }
  return {};
}

Status restore_rbd_image(const ClusterConfig& config, const AcceptanceOptions& options) {
  const Result<bool> is_verified =
      restore_rbd_backup(config, *options.backup_file, options.highest_token,
                         options.should_discard_log, options.settings_source);
  INTERLOCK_RETURN_IF_ERROR(is_verified.get_status());
  fmt::print(
      "{}{}The RBD image {} has the backup's data, and every earlier incarnation is fenced.\n",
      *is_verified ? "" : kUnverifiedBackupNotice,
      options.should_discard_log ? kDiscardedLogNotice : "", escape_bytes(config.disk.rbd_image));
  return {};
}

Status run_acceptance(const AcceptanceOptions& options) {
  const Result<ClusterConfig> config = load_config(options.config_file);
  INTERLOCK_RETURN_IF_ERROR(config.get_status());
  if (config->disk.backend == DiskBackend::rbd && options.backup_file) {
    return restore_rbd_image(*config, options);
  }
  if (config->has_voters() && options.should_discard_log && !options.backup_file &&
      !options.should_format) {
    INTERLOCK_RETURN_IF_ERROR(discard_log_beside_voters(*config));
    fmt::print(kDiscardedLogNotice);
    return {};
  }
  INTERLOCK_RETURN_IF_ERROR(require_image_backend(*config));
  const Result<AcceptanceSurvey> survey =
      survey_before_acceptance(*config, options.highest_token.has_value());
  INTERLOCK_RETURN_IF_ERROR(survey.get_status());
  INTERLOCK_RETURN_IF_ERROR(verify_service_stopped(*config));
  disk::ImageOptions image = disk::make_image_options(*config, options.config_file);
  image.should_discard_log = options.should_discard_log;
  image.verify_log = std::bind_front(verify_accepted_log, options.backup_file.value_or(image.file));
  const FileOwner owner = find_service_owner(*config, image);
  const auto edit_metadata = [&](const disk::PreviousImage& previous,
                                 disk::ImageMetadata& metadata) -> Status {
    INTERLOCK_RETURN_IF_ERROR(end_incarnations(*config, *survey, options.highest_token, previous,
                                               metadata, options.settings_source));
    INTERLOCK_RETURN_IF_ERROR(provide_owned_file(image.state_file, owner));
    return options.backup_file ? Status() : set_owner(canonical(image.file), owner);
  };
  INTERLOCK_RETURN_IF_ERROR(create_parent_directory(image.state_file, owner));
  INTERLOCK_RETURN_IF_ERROR(create_parent_directory(image.file, owner));
  INTERLOCK_RETURN_IF_ERROR(
      options.backup_file ? restore_image(image, *options.backup_file, owner, edit_metadata)
                          : disk::DiskImage::accept(image, options.should_format, edit_metadata));
  if (options.should_discard_log) {
    fmt::print(kDiscardedLogNotice);
  }
  fmt::print(
      "{} is now the cluster's image, and every earlier incarnation is fenced. Start the disk "
      "service.\n",
      escape_bytes(image.file.native()));
  return {};
}

void add_acceptance_options(CLI::App& command, AcceptanceOptions& options) {
  add_config_option(command, options.config_file);
  command.add_flag("--discard-lock-log", options.should_discard_log,
                   "Drop a damaged lock log, and so every persistent lock; keep the user data");
  command
      .add_option_function<std::int64_t>(
          "--highest-token", [&options](std::int64_t token) { options.highest_token = token; },
          "The highest fencing token in use, or 0; needed if neither this host nor the nodes know "
          "it")
      ->transform(remove_leading_zeros)
      ->type_name("TOKEN")
      ->check(CLI::NonNegativeNumber);
}

CommandRunner define_accept_image_command(CLI::App& command) {
  auto options = std::make_shared<AcceptanceOptions>();
  add_acceptance_options(command, *options);
  command.add_flag("--format", options->should_format, "Replace a lost image with an empty one");
  return [options] { return report_status(run_acceptance(*options)); };
}

CommandRunner define_restore_command(CLI::App& command) {
  auto options = std::make_shared<AcceptanceOptions>();
  add_acceptance_options(command, *options);
  CLI::Option* const backup_flag = command.add_flag_callback(
      "--accept-lost-settings", [options] { options->settings_source = SettingsSource::backup; },
      "Keep the backup's lockspaces if those of the replaced image may not be newer");
  command
      .add_flag_callback(
          "--take-replaced-settings",
          [options] { options->settings_source = SettingsSource::replaced_image; },
          "Take the replaced image's lockspaces even if it may stem from a restore test")
      ->excludes(backup_flag);
  command
      .add_option("file,--input", options->backup_file.emplace(),
                  "A file that `interlock backup` wrote, or - for the standard input")
      ->type_name("FILE")
      ->required();
  return [options] { return report_status(run_acceptance(*options)); };
}

const CommandRegistration kAcceptImageRegistration(
    "accept-image", "Continue with an older, copied or empty disk image",
    define_accept_image_command);
const CommandRegistration kRestoreRegistration("restore", "Replace the disk image with a backup",
                                               define_restore_command);

}  // namespace
}  // namespace interlock::cli
