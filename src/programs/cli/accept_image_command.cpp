// `interlock accept-image` and `interlock restore`: continue with an image other than the current
// one, which is in place already or comes from a backup.
#include <fmt/core.h>

#include "base/text.hpp"
#include "cli/command.hpp"
#include "disk/image_backup.hpp"
#include "disk/service_launcher.hpp"
#include "membership/record_changes.hpp"
#include "protocol/codec.hpp"

namespace interlock::cli {
namespace {

constexpr std::uint64_t kMaxEpochsPerUpdate = 2;

struct AcceptanceOptions {
  std::filesystem::path config_file;
  bool should_format = false;
  std::optional<std::string> backup_file;
};

// Evicts the members, as after a crash of all. Skips and fences the incarnation numbers that the
// lost updates may have used.
Status end_incarnations(const ClusterConfig& config, disk::ImageMetadata& metadata,
                        std::uint64_t lost_update_count) try {
  MembershipRecord record =
      metadata.record.revision != 0
          ? decode_record(metadata.record.bytes)
          : MembershipRecord{.cluster_id = config.cluster_id, .timing = config.timing};
  record.epoch += std::min<std::uint64_t>(kMaxEpochsPerUpdate * lost_update_count,
                                          (kMaxEpoch - record.epoch) / 2);
  const WallTime time =
      std::chrono::time_point_cast<WallTime::duration>(std::chrono::system_clock::now());
  visit_nodes(record.get_member_nodes(), [&](NodeId node) { evict_node(record, node, time); });
  metadata.fences.assign(kMaxNodeCount, record.epoch);
  metadata.record = {metadata.record.revision + lost_update_count, encode_record(record)};
  return {};
} catch (const ProtocolError& error) {
  return {StatusCode::invalid_argument,
          fmt::format("the image's membership record is invalid: {}", error.what())};
}

Status run_acceptance(const AcceptanceOptions& options) {
  const Result<ClusterConfig> config = load_config(options.config_file);
  if (!config.is_ok()) {
    return config.get_status();
  }
  const disk::ImageOptions image = disk::make_image_options(*config, options.config_file);
  const auto edit_metadata = std::bind_front(end_incarnations, std::cref(*config));
  if (options.backup_file) {
    const Result<std::filesystem::path> replaced_file =
        disk::restore_backup(image, *options.backup_file, edit_metadata);
    if (!replaced_file.is_ok()) {
      return replaced_file.get_status();
    }
    if (!replaced_file->empty()) {
      fmt::print("Renamed the previous image to {}.\n", escape_bytes(replaced_file->native()));
    }
  } else if (Status status = disk::DiskImage::accept(image, options.should_format, edit_metadata);
             !status.is_ok()) {
    return status;
  }
  fmt::print(
      "{} is now the cluster's image, and every earlier incarnation is fenced. Start the disk "
      "service.\n",
      escape_bytes(image.file.native()));
  return {};
}

CommandRunner define_accept_image_command(CLI::App& command) {
  auto options = std::make_shared<AcceptanceOptions>();
  add_config_option(command, options->config_file);
  command.add_flag("--format", options->should_format, "Replace a lost image with an empty one");
  return [options] { return report_status(run_acceptance(*options)); };
}

CommandRunner define_restore_command(CLI::App& command) {
  auto options = std::make_shared<AcceptanceOptions>();
  add_config_option(command, options->config_file);
  command
      .add_option("file,--input", options->backup_file.emplace(),
                  "A file that `interlock backup` wrote")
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
