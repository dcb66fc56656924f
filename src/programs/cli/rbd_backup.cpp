#include "cli/rbd_backup.hpp"

#include <fcntl.h>
#include <fmt/core.h>

#include <thread>

#include "backends/freshness.hpp"
#include "backends/storage_settings.hpp"
#include "base/status_macros.hpp"
#include "base/text.hpp"
#include "disk/image_backup.hpp"
#include "disk/log_verification.hpp"
#include "posix/files.hpp"
#include "posix/system_call.hpp"
#include "protocol/codec.hpp"
#include "protocol/fencing_clock.hpp"
#include "rbd/rbd_module.hpp"
#include "voter/stamp_table.hpp"
#include "voter/voter_status.hpp"

namespace interlock::cli {
namespace {

using disk::kLogChunkSize;
using shared_storage::Area;
using shared_storage::kLogAreaSize;

constexpr Duration kBackupVoterTimeout = std::chrono::seconds(10);
constexpr int kMaxSnapshotAttemptCount = 5;
// The writes that an attempt has held complete before the next one.
constexpr Duration kSnapshotRetryDelay = std::chrono::seconds(1);
// A node of an earlier version confirms no snapshot.
constexpr std::uint32_t kFirstSnapshotProtocolVersion = 9;

// Ends a visit of the module, which reports errors as exceptions.
void throw_if_error(const Status& status) {
  if (status.get_code() == StatusCode::invalid_argument) {
    throw std::invalid_argument(status.get_message());
  }
  if (!status.is_ok()) {
    throw std::runtime_error(status.get_message());
  }
}

// The last chunk of the log area is shorter than the others.
std::size_t get_log_chunk_size(std::uint64_t chunk_index) {
  return std::min(kLogChunkSize, kLogAreaSize - chunk_index * kLogChunkSize);
}

// Presents a snapshot as the bytes of an image file.
class SnapshotStream {
 public:
  SnapshotStream(const ClusterConfig& config, const admin::StoredRecord& stored,
                 rbd::Snapshot& snapshot)
      : snapshot_(snapshot),
        areas_(snapshot.get_areas()),
        chunk_indexes_(areas_.list_log_chunks(kLogChunkSize)) {
    metadata_.sequence =
        std::max(stored.revision,
                 (stored.record.epoch + disk::kMaxEpochsPerUpdate - 1) / disk::kMaxEpochsPerUpdate);
    metadata_.image_id = disk::generate_random_id();
    // The nodes may have a greater disk.size than this host.
    metadata_.data_size = snapshot.find_data_size(config.disk.size);
    metadata_.cluster_id = config.cluster_id;
    metadata_.record = {stored.revision, encode_record(stored.record)};
    metadata_.log = {metadata_.data_size, chunk_indexes_.size()};
    std::string copy = disk::encode_metadata(metadata_);
    copy.resize(disk::kMetadataCopySize);
    buffer_ = copy + copy;
  }

  const disk::LogPlacement& get_log_placement() const { return metadata_.log; }

  // Requires that the image has `size` further bytes.
  Result<std::string> read_bytes(std::size_t size) {
    while (buffer_.size() < size) {
      buffer_ += data_offset_ < metadata_.data_size ? read_data_chunk() : read_log_slot();
      if (data_offset_ == metadata_.data_size && slot_index_ == chunk_indexes_.size()) {
        snapshot_.verify_unchanged();  // The backup is incomplete without these last bytes.
      }
    }
    std::string bytes = buffer_.substr(0, size);
    buffer_.erase(0, size);
    return bytes;
  }

 private:
  std::string read_data_chunk() {
    constexpr std::uint64_t kDataChunkSize = 8 << 20;
    std::string chunk(std::min(kDataChunkSize, metadata_.data_size - data_offset_), '\0');
    areas_.read_bytes(Area::data, std::exchange(data_offset_, data_offset_ + chunk.size()), chunk);
    return chunk;
  }

  std::string read_log_slot() {
    const std::uint64_t chunk_index = chunk_indexes_.at(slot_index_);
    std::string slot = disk::encode_log_slot(slot_index_++, chunk_index);
    areas_.read_bytes(
        Area::log, chunk_index * kLogChunkSize,
        std::span(slot).subspan(disk::kLogSlotHeaderSize, get_log_chunk_size(chunk_index)));
    return slot;
  }

  rbd::Snapshot& snapshot_;
  rbd::AreaAccess& areas_;
  const std::vector<std::uint64_t> chunk_indexes_;
  disk::ImageMetadata metadata_;
  std::string buffer_;
  std::uint64_t data_offset_ = 0;
  std::size_t slot_index_ = 0;
};

// Takes the bytes of an image file. The log's slots stay in a temporary file until they are
// verified.
class ImageImport {
 public:
  ImageImport(const ClusterConfig& config, rbd::AreaAccess& areas)
      : config_(config),
        areas_(areas),
        slots_file_(posix::check_result(::open(std::filesystem::temp_directory_path().c_str(),
                                               O_RDWR | O_TMPFILE | O_CLOEXEC, 0600),
                                        "create a file in TMPDIR")) {}

  const disk::ImageMetadata& get_metadata() const { return metadata_; }

  // The first call has the whole header.
  Status append_bytes(std::string_view bytes) {
    if (metadata_.data_size == 0) {
      return load_header(bytes);
    }
    const std::uint64_t offset = std::exchange(body_size_, body_size_ + bytes.size());
    const std::string_view data = bytes.substr(0, std::max(metadata_.data_size, offset) - offset);
    if (data.find_first_not_of('\0') != std::string_view::npos) {
      areas_.write_bytes(Area::data, offset, data);
    }
    if (metadata_.log.slot_count == 0 || body_size_ <= metadata_.log.offset) {
      return {};
    }
    const int error = posix::write_stream(
        slots_file_.get(), bytes.substr(std::max(metadata_.log.offset, offset) - offset));
    return error == 0 ? Status() : posix::make_file_error("copy the lock log to", "TMPDIR", error);
  }

  Status import_lock_log(const std::filesystem::path& name) {
    const disk::LogPlacement placement{0, metadata_.log.slot_count};
    const disk::BodyReader read_slots = std::bind_front(posix::read_range, slots_file_.get());
    if (const Status status = disk::verify_lock_log(placement, read_slots, name); !status.is_ok()) {
      return {status.get_code(),
              status.get_message() +
                  ". Nothing was changed; this command also takes --discard-lock-log"};
    }
    disk::LogChunks chunks;
    INTERLOCK_RETURN_IF_ERROR(chunks.load_headers(placement, read_slots, name));
    for (std::uint64_t index = 0; index * kLogChunkSize < kLogAreaSize; ++index) {
      if (chunks.find_slot(index)) {
        std::string chunk(get_log_chunk_size(index), '\0');
        if (const int error = chunks.read_range(0, read_slots, index * kLogChunkSize, chunk)) {
          return posix::make_file_error("read the lock log in", "TMPDIR", error);
        }
        areas_.write_bytes(Area::log, index * kLogChunkSize, chunk);
      }
    }
    return {};
  }

 private:
  Status load_header(std::string_view header) {
    const Result<disk::ImageMetadata> metadata = disk::decode_backup_header(header, "to restore");
    INTERLOCK_RETURN_IF_ERROR(metadata.get_status());
    metadata_ = *metadata;
    if (metadata_.cluster_id != config_.cluster_id || metadata_.data_size > config_.disk.size) {
      return {StatusCode::invalid_argument,
              fmt::format("the backup needs cluster_id = {} and disk.size >= {}",
                          escape_bytes(metadata_.cluster_id), metadata_.data_size)};
    }
    return {};
  }

  const ClusterConfig& config_;
  rbd::AreaAccess& areas_;
  const posix::FileDescriptor slots_file_;
  disk::ImageMetadata metadata_;
  std::uint64_t body_size_ = 0;
};

// A restore stores it before it founds the voters. The nodes then exit, so a repetition could not
// compute the same record.
struct RestoreState {
  std::string backup_metadata;
  std::string founding_metadata;
};

// Returns the state of a restore whose record a voter has, if that record covers `highest_token`.
std::optional<RestoreState> find_interrupted_restore(const ClusterConfig& config,
                                                     std::optional<FencingToken> highest_token) {
  const std::string bytes = rbd::load_module().load_restore_state(config);
  if (bytes.empty()) {
    return std::nullopt;
  }
  const auto state = decode<RestoreState>(bytes);
  const Result<disk::ImageMetadata> founding = disk::decode_metadata(state.founding_metadata);
  throw_if_error(founding.get_status());
  const bool is_founded =
      std::ranges::any_of(voter::wait_for_voters(config, kVoterCount, kBackupVoterTimeout),
                          [&](const voter::SurveyedVoter& voter) {
                            return voter.status.is_ok() && voter.status->has_state &&
                                   voter.status->revision == founding->record.revision;
                          });
  const FencingToken token_epoch = highest_token.value_or(0) >> FencingClock::kCounterBitCount;
  return is_founded && token_epoch < decode_record(founding->record.bytes).epoch
             ? std::optional(state)
             : std::nullopt;
}

// A running node's record suffices if the replaced image cannot be opened.
std::string read_replaced_stamps(const ClusterConfig& config, bool has_node_record) try {
  return rbd::load_module().read_replaced_stamps(config);
} catch (const std::runtime_error&) {
  if (!has_node_record) {
    throw;
  }
  return {};
}

// Edits `metadata`, which is that of a backup. The replaced image may have newer settings and
// epochs than each running node.
void build_founding_record(const ClusterConfig& config, const VoterResetSurvey& survey,
                           SettingsSource settings_source, disk::ImageMetadata& metadata) {
  const admin::StoredRecord& node_record = survey.nodes.newest_record;
  const arbiter::RecordPosition node_position{node_record.record.epoch, node_record.revision};
  const std::string stamps = read_replaced_stamps(config, node_record.revision != 0);
  const auto settings = backends::find_newest_settings(stamps, config.cluster_id);
  const arbiter::RecordPosition stamped_position = arbiter::find_highest_position(
      voter::decode_stamp_table(stamps, shared_storage::kStampSlotSize, config.cluster_id));
  const arbiter::RecordPosition backup_position{
      metadata.record.revision == 0 ? 0 : decode_record(metadata.record.bytes).epoch,
      metadata.record.revision};
  const std::uint32_t stored_epoch =
      std::max(stamped_position.epoch, settings ? settings->position.epoch : 0);
  const FencingToken highest_token =
      std::max(survey.highest_token, FencingToken{stored_epoch} << FencingClock::kCounterBitCount);
  throw_if_error(end_incarnations(config, survey.nodes, highest_token,
                                  {.is_replaced_in_place = true}, metadata));
  const arbiter::RecordPosition known_position = std::max(backup_position, node_position);
  bool has_newer_settings = settings && settings->position > known_position;
  if (has_newer_settings) {
    const MembershipRecord replaced{.protocol_version = settings->protocol_version,
                                    .lockspaces = {settings->lockspaces}};
    MembershipRecord record = decode_record(metadata.record.bytes);
    // The skipped epochs are those of a restore or a reset, which may have been a test.
    const SettingsSource source =
        settings->position.epoch - known_position.epoch >= kUnrecordedUpdateCount
            ? settings_source
            : SettingsSource::replaced_image;
    throw_if_error(select_settings(replaced, source, record));
    validate_record(record);
    metadata.record.bytes = encode_record(record);
    has_newer_settings = source == SettingsSource::replaced_image;
  }
  if ((!settings && node_record.revision == 0) ||
      std::max(node_position, settings ? settings->position : node_position) <
          std::max(stamped_position, backup_position)) {
    fmt::print(
        "Neither a running node nor the replaced image has the newest settings, so changes since "
        "the backup may be lost. Check `interlock lockspace list` before you start the nodes.\n");
  }
  if (has_newer_settings && settings->closed_lockspaces != 0) {
    fmt::print(
        "The replaced image had no room for some lists of users. Those lockspaces admit no user "
        "until `interlock lockspace set --users`.\n");
  }
}

Result<rbd::SnapshotMembership> make_snapshot_membership(const admin::StoredRecord& stored) {
  if (stored.revision == 0) {
    return Status(StatusCode::io_error, "the storage is empty, since no node has ever joined");
  }
  rbd::SnapshotMembership membership{
      .epoch = stored.record.epoch,
      .admits_older_release = stored.record.protocol_version < kFirstSnapshotProtocolVersion};
  for (const MemberEntry& member : stored.record.members) {
    if (member.protocol_range.maximum < kFirstSnapshotProtocolVersion) {
      return Status(StatusCode::io_error,
                    fmt::format("node {} is of a release before 0.6.0, whose writes a snapshot "
                                "cannot exclude. Upgrade or stop it, and repeat the backup",
                                get_node(member.id)));
    }
    membership.members.push_back(member.id);
  }
  for (const Departure& departure : stored.record.departures) {
    membership.departed_members.push_back(departure.member);
  }
  return membership;
}

}  // namespace

// The record names the members that confirm the snapshot, and whose work a restore must recover. So
// it is that of the snapshot's instant.
Result<std::uint64_t> create_rbd_backup(const ClusterConfig& config,
                                        const std::filesystem::path& backup_file) try {
  admin::RecordClient voters(config, kBackupVoterTimeout);
  Status failure;
  for (int count = 0; count < kMaxSnapshotAttemptCount; ++count) {
    std::this_thread::sleep_for(count == 0 ? Duration::zero() : kSnapshotRetryDelay);
    const Result<admin::StoredRecord> earlier = voters.read_record();
    INTERLOCK_RETURN_IF_ERROR(earlier.get_status());
    const Result<rbd::SnapshotMembership> membership = make_snapshot_membership(*earlier);
    INTERLOCK_RETURN_IF_ERROR(membership.get_status());
    const Result<arbiter::Stamps> stamps = backends::read_voter_stamps(config, kBackupVoterTimeout);
    INTERLOCK_RETURN_IF_ERROR(stamps.get_status());
    const auto verify_freshness = [&](rbd::AreaAccess& areas) {
      std::string stamp_area(shared_storage::kStampAreaSize, '\0');
      areas.read_bytes(Area::stamps, 0, stamp_area);
      throw_if_error(backends::verify_freshness(config, kBackupVoterTimeout, *stamps, stamp_area));
    };
    const Result<std::unique_ptr<rbd::Snapshot>> snapshot =
        rbd::load_module().take_snapshot(config, *membership, verify_freshness);
    const Result<admin::StoredRecord> later = voters.read_record();
    INTERLOCK_RETURN_IF_ERROR(later.get_status());
    failure = later->revision == earlier->revision
                  ? snapshot.get_status()
                  : Status(StatusCode::io_error, "the membership changed");
    if (failure.is_ok()) {
      verify_freshness((*snapshot)->get_areas());
      SnapshotStream stream(config, *later, **snapshot);
      return disk::write_backup(std::bind_front(&SnapshotStream::read_bytes, &stream),
                                stream.get_log_placement(), backup_file);
    }
  }
  return Status(StatusCode::io_error,
                fmt::format("none of {} attempts gave a snapshot of one instant. In the last, {}",
                            kMaxSnapshotAttemptCount, failure.get_message()));
} catch (const std::invalid_argument& error) {
  return Status(StatusCode::invalid_argument, error.what());
}

Result<bool> restore_rbd_backup(const ClusterConfig& config,
                                const std::filesystem::path& backup_file,
                                std::optional<FencingToken> highest_token, bool should_discard_log,
                                SettingsSource settings_source) try {
  const Result<VoterResetSurvey> survey = survey_before_voter_reset(config, highest_token);
  const std::optional<RestoreState> interrupted = find_interrupted_restore(config, highest_token);
  INTERLOCK_RETURN_IF_ERROR(interrupted ? Status() : survey.get_status());
  bool is_verified = false;
  rbd::load_module().create_image(config, [&](rbd::AreaAccess& areas) {
    ImageImport image(config, areas);
    const Result<bool> result =
        disk::read_backup(backup_file, std::bind_front(&ImageImport::append_bytes, &image));
    throw_if_error(result.get_status());
    is_verified = *result;
    throw_if_error(should_discard_log ? Status() : image.import_lock_log(backup_file));
    disk::ImageMetadata metadata = image.get_metadata();
    const std::string backup_metadata = disk::encode_metadata(metadata);
    if (!interrupted) {
      build_founding_record(config, *survey, settings_source, metadata);
      rbd::load_module().store_restore_state(
          config, encode(RestoreState{backup_metadata, disk::encode_metadata(metadata)}));
    } else if (interrupted->backup_metadata == backup_metadata) {
      metadata = *disk::decode_metadata(interrupted->founding_metadata);
    } else {
      throw std::invalid_argument(
          "an interrupted restore of another backup has founded the voters. Repeat that one, or "
          "delete the voters' state files again");
    }
    write_storage_settings(metadata, areas);
    throw_if_error(found_voters(config, metadata, kBackupVoterTimeout));
  });
  return is_verified;
} catch (const std::invalid_argument& error) {
  return Status(StatusCode::invalid_argument, error.what());
}

}  // namespace interlock::cli
