// `interlock migrate`: moves a stopped cluster from its image file to three voters and Ceph RBD.
//
// Invariant: at most one of the two storages is usable, and it has every confirmed write. The image
// file is marked as migrated after the copy, and the RBD image gets its name after the mark. So the
// command may be killed at any step, and repeated.
#include <fmt/core.h>

#include "admin/client/formatting.hpp"
#include "base/status_macros.hpp"
#include "base/text.hpp"
#include "cli/accepted_record.hpp"
#include "cli/command.hpp"
#include "disk/disk_image.hpp"
#include "disk/log_verification.hpp"
#include "disk/service_launcher.hpp"
#include "rbd/rbd_module.hpp"

namespace interlock::cli {
namespace {

constexpr Duration kMigrationVoterTimeout = std::chrono::seconds(10);

struct MigrationOptions {
  std::filesystem::path config_file;
  std::filesystem::path source_config_file;
  bool confirms_image = false;
};

Status verify_migration_configs(const ClusterConfig& source, const ClusterConfig& target) {
  if (source.disk.backend != DiskBackend::image || target.disk.backend != DiskBackend::rbd) {
    return {StatusCode::invalid_argument,
            R"(disk.backend must be "image" in the file of --from, and "rbd" in that of --config)"};
  }
  if (source.cluster_id != target.cluster_id) {
    return {StatusCode::invalid_argument,
            fmt::format("cluster_id must stay {}, but is {} in the file of --config",
                        source.cluster_id, target.cluster_id)};
  }
  if (target.disk.size < source.disk.size) {
    return {StatusCode::invalid_argument, fmt::format("disk.size cannot shrink from {} to {}",
                                                      source.disk.size, target.disk.size)};
  }
  return {};
}

Result<std::unique_ptr<disk::DiskImage>> open_source_image(const ClusterConfig& source) {
  INTERLOCK_RETURN_IF_ERROR(verify_service_stopped(source));
  disk::ImageOptions options = disk::make_image_options(source, source.source_file);
  options.permits_migrated_image = true;
  if (std::error_code error; std::filesystem::is_empty(options.file, error) || error) {
    return disk::make_image_error(StatusCode::io_error, options.file,
                                  "it is missing or empty; is its volume mounted");
  }
  Result<std::unique_ptr<disk::DiskImage>> image = disk::DiskImage::open(options);
  INTERLOCK_RETURN_IF_ERROR(image.get_status());
  const disk::ImageMetadata& metadata = (*image)->get_metadata();
  if (metadata.record.revision == 0) {
    return disk::make_image_error(StatusCode::invalid_argument, options.file,
                                  "no node has ever joined on it; for a new cluster, run "
                                  "`interlock format`");
  }
  INTERLOCK_RETURN_IF_ERROR(disk::verify_lock_log(
      metadata.log, std::bind_front(&disk::DiskImage::read_data, image->get()), options.file));
  return image;
}

// No node compares its position with the RBD image, so this is the last chance to refuse an image
// that was reverted together with disk.state. The rule is that of `interlock backup`.
Status verify_image_is_current(const ClusterConfig& source, const disk::DiskImage& image,
                               bool confirms_image) {
  const Result<BackupSurvey> survey = survey_before_migration(
      source, decode_record(image.get_metadata().record.bytes).excluded_nodes);
  INTERLOCK_RETURN_IF_ERROR(survey.get_status());
  for (std::size_t index = 0; index < source.nodes.size(); ++index) {
    if (!image.contains_position(survey->positions[index])) {
      return disk::make_image_error(
          StatusCode::io_error, source.disk.image_file,
          fmt::format(
              "it lacks changes that node {} has seen, so it is an older copy. Put the "
              "current image back, or run `interlock accept-image` to continue without them",
              source.nodes[index].id));
    }
  }
  if (survey->awaited_nodes == 0 || confirms_image) {
    return {};
  }
  return {StatusCode::io_error,
          fmt::format("cannot tell whether the image is current: {} did not answer. Start every "
                      "node that is not kept out with the file of --from, which needs no disk for "
                      "this. Or make sure that this image is the newest, and add --confirm-image",
                      admin::format_nodes(survey->awaited_nodes))};
}

// Throws std::runtime_error if Ceph does not tell.
bool is_rbd_image_usable(rbd::Module& module, const ClusterConfig& config) try {
  return module.open_store(config) != nullptr;
} catch (const std::invalid_argument&) {
  return false;
}

// Throws std::system_error unless `error` is 0.
void require_image_access(int error) {
  if (error != 0) {
    throw std::system_error(error, std::generic_category(), "cannot access disk.image_file");
  }
}

void copy_areas(disk::DiskImage& image, rbd::AreaAccess& areas) {
  constexpr std::uint64_t kChunkSize = disk::kLogChunkSize;
  std::string chunk;
  const std::uint64_t data_size = image.get_metadata().data_size;
  for (std::uint64_t offset = 0; offset < data_size; offset += kChunkSize) {
    chunk.resize(std::min(kChunkSize, data_size - offset));
    require_image_access(image.read_data(offset, chunk));
    if (chunk.find_first_not_of('\0') != std::string::npos) {
      areas.write_bytes(shared_storage::Area::data, offset, chunk);
    }
  }
  for (std::uint64_t offset = 0; offset < shared_storage::kLogAreaSize; offset += kChunkSize) {
    if (image.has_log_chunk(offset / kChunkSize)) {
      chunk.resize(std::min(kChunkSize, shared_storage::kLogAreaSize - offset));
      require_image_access(image.read_log(offset, chunk));
      areas.write_bytes(shared_storage::Area::log, offset, chunk);
    }
  }
}

Status migrate_image(const ClusterConfig& source, const ClusterConfig& target,
                     bool confirms_image) try {
  INTERLOCK_RETURN_IF_ERROR(verify_migration_configs(source, target));
  rbd::Module& module = rbd::load_module();
  const Result<std::unique_ptr<disk::DiskImage>> opening = open_source_image(source);
  INTERLOCK_RETURN_IF_ERROR(opening.get_status());
  disk::DiskImage& image = **opening;
  if (is_rbd_image_usable(module, target)) {
    return image.get_metadata().is_migrated
               ? Status()
               : Status(StatusCode::invalid_argument,
                        fmt::format("disk.rbd_image = {} exists, and is never overwritten",
                                    escape_bytes(target.disk.rbd_image)));
  }
  if (!image.get_metadata().is_migrated) {
    INTERLOCK_RETURN_IF_ERROR(verify_image_is_current(source, image, confirms_image));
  }
  // From here on `interlock format` refuses these voters, and so creates no empty RBD image.
  INTERLOCK_RETURN_IF_ERROR(found_voters(target, image.get_metadata(), kMigrationVoterTimeout));
  module.create_image(target, [&image](rbd::AreaAccess& areas) {
    copy_areas(image, areas);
    write_storage_settings(image.get_metadata(), areas);
    disk::ImageMetadata metadata = image.get_metadata();
    metadata.is_migrated = true;
    require_image_access(image.store_metadata(std::move(metadata)));
  });
  return {};
} catch (const std::invalid_argument& error) {
  return {StatusCode::invalid_argument, error.what()};
}

Status run_migration(const MigrationOptions& options) {
  const Result<ClusterConfig> source = load_config(options.source_config_file);
  INTERLOCK_RETURN_IF_ERROR(source.get_status());
  const Result<ClusterConfig> target = load_config(options.config_file);
  INTERLOCK_RETURN_IF_ERROR(target.get_status());
  INTERLOCK_RETURN_IF_ERROR(migrate_image(*source, *target, options.confirms_image));
  fmt::print("Cluster {} now uses the voters and Ceph. Start the nodes with {}.\n",
             target->cluster_id, escape_bytes(options.config_file.native()));
  return {};
}

CommandRunner define_migrate_command(CLI::App& command) {
  auto options = std::make_shared<MigrationOptions>();
  add_config_option(command, options->config_file);
  command.add_option("--from", options->source_config_file, "The disk service's configuration")
      ->type_name("FILE")
      ->required();
  command.add_flag("--confirm-image", options->confirms_image,
                   "State that the image is the newest, although a node does not answer");
  return [options] { return report_status(run_migration(*options)); };
}

const CommandRegistration kMigrateCommand(
    "migrate", "Move a stopped cluster from its image file to three voters and Ceph RBD",
    define_migrate_command);

}  // namespace
}  // namespace interlock::cli
