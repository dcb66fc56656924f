#include "disk/disk_image.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include <algorithm>

#include "base/check.hpp"
#include "base/status_macros.hpp"
#include "base/text.hpp"
#include "posix/files.hpp"

namespace interlock::disk {
namespace {

constexpr std::size_t kMinWritebackSize = 4096;
constexpr std::string_view kRepeatedTokensCause =
    "a node has seen later epochs than its restore or acceptance skipped, so its fencing tokens "
    "could be too low";

std::uint64_t read_link_count(int descriptor) {
  struct stat attributes {};
  return ::fstat(descriptor, &attributes) == 0 ? attributes.st_nlink : 1;
}

// Ends the current run at `position`, and starts one whose ID exceeds `minimum_run_id`.
void append_run(ImageMetadata& metadata, const ImagePosition& position,
                std::uint64_t minimum_run_id) {
  // Version 0.3.0 stored a hash there. A lower one acts as a move that the nodes have completed.
  if (metadata.relocation_run_id > position.run_id) {
    metadata.relocation_run_id = 0;
  }
  metadata.history.start_run(position, minimum_run_id);
}

// Returns the location that `metadata` records for the image at `file`. A restore of version 0.3.0
// recorded the temporary name, which the first start of the service then replaced.
ImageLocation get_recorded_location(const ImageMetadata& metadata,
                                    const std::filesystem::path& file) {
  ImageLocation location = metadata.history.location;
  std::error_code error;
  if (metadata.history.run_id == metadata.history.acceptance_run_id &&
      location.path_hash == hash_image_path(weakly_canonical(file, error).native() + ".partial")) {
    location.path_hash = hash_image_path(file);
  }
  return location;
}

}  // namespace

PreviousImage inspect_previous_image(const ImageFile& file, const ImageOptions& options) {
  const ImageMetadata& metadata = file.get_metadata();
  if (!file.is_formatted() || metadata.cluster_id != options.cluster_id) {
    return {};
  }
  const Result<ImageLocation> location =
      read_image_location(file.get_descriptor(), options.file, options.address);
  return {metadata, location.is_ok() && *location == get_recorded_location(metadata, options.file)};
}

DiskImage::DiskImage(const ImageOptions& options)
    : options_(options),
      flusher_([this] { return synchronize_data(); }),
      log_flusher_([this] { return synchronize_log(); }),
      state_file_(options.state_file, options.cluster_id) {}

Result<std::unique_ptr<DiskImage>> DiskImage::open(const ImageOptions& options) {
  std::unique_ptr<DiskImage> image(new DiskImage(options));
  Status status = image->open_file(FormatPolicy::without_position);
  status = status.is_ok() ? image->verify_history() : status;
  if (!status.is_ok()) {
    return status;
  }
  ImageMetadata metadata = image->get_metadata();
  if (metadata.history.run_id == 0) {  // Copies of a format-1 image also get different IDs.
    metadata.image_id = generate_random_id();
  }
  append_run(metadata, image->position_, 0);
  // A clone of the volume may differ from the original in either hash alone.
  if (const ImageLocation stored = get_recorded_location(image->get_metadata(), options.file);
      stored.address_hash != 0 && (stored.address_hash != image->location_.address_hash ||
                                   stored.path_hash != image->location_.path_hash)) {
    metadata.relocation_run_id = metadata.history.run_id;
  }
  status = image->start_run(std::move(metadata));
  status = status.is_ok() ? image->state_file_.store_position(image->position_) : status;
  if (!status.is_ok()) {
    return status;
  }
  return image;
}

Status DiskImage::accept(const ImageOptions& options, bool should_format,
                         const MetadataEditor& edit_metadata) {
  DiskImage image(options);
  INTERLOCK_RETURN_IF_ERROR(
      image.open_file(should_format ? FormatPolicy::always : FormatPolicy::never));
  if (should_format && image.file_.is_formatted()) {
    return make_image_error(StatusCode::invalid_argument, options.file,
                            "it is already formatted; omit --format, or move the file away");
  }
  INTERLOCK_RETURN_IF_ERROR(
      image.start_accepted_run(inspect_previous_image(image.file_, options), edit_metadata));
  return image.state_file_.store_position(image.position_);
}

Status DiskImage::accept_replacement(const ImageOptions& options,
                                     const std::filesystem::path& target,
                                     const PreviousImage& previous,
                                     const MetadataEditor& edit_metadata,
                                     const FilePublisher& publish_file) {
  DiskImage image(options);
  INTERLOCK_RETURN_IF_ERROR(image.open_file(FormatPolicy::never));
  image.location_.path_hash = hash_image_path(target);
  INTERLOCK_RETURN_IF_ERROR(image.start_accepted_run(previous, edit_metadata));
  INTERLOCK_RETURN_IF_ERROR(publish_file());
  return image.state_file_.store_position(image.position_);
}

Status DiskImage::start_accepted_run(const PreviousImage& previous,
                                     const MetadataEditor& edit_metadata) {
  if (options_.verify_log) {
    INTERLOCK_RETURN_IF_ERROR(
        options_.verify_log(get_metadata().log, std::bind_front(&ImageFile::read_data, &file_)));
  }
  ImageMetadata metadata = get_metadata();
  INTERLOCK_RETURN_IF_ERROR(edit_metadata(previous, metadata));
  const ImageMetadata replaced =
      previous.is_replaced_in_place ? previous.metadata : ImageMetadata{};
  const bool is_foreign_image =
      metadata.image_id != replaced.image_id &&
      std::ranges::count(replaced.history.finished_runs, metadata.image_id,
                         &ImagePosition::image_id) == 0;
  metadata.image_id = generate_random_id();
  metadata.history.finished_runs = replaced.history.finished_runs;
  metadata.relocation_run_id = replaced.relocation_run_id;
  append_run(metadata, {replaced.image_id, replaced.history.run_id, replaced.sequence},
             std::max(recorded_position_.run_id, previous.metadata.history.run_id));
  if (ImagePosition& origin = metadata.history.finished_runs.front();
      is_foreign_image && origin.run_id == 0) {
    origin = {};  // The original may be served elsewhere. See is_relocated_since().
  }
  metadata.history.acceptance_run_id = metadata.history.run_id;
  metadata.is_flushed = false;
  metadata.is_migrated = false;
  return start_run(std::move(metadata));
}

Status DiskImage::load_recorded_position() {
  const Result<ImagePosition> position = state_file_.load_position();
  if (position.is_ok()) {
    recorded_position_ = *position;
  }
  return position.get_status();
}

Status DiskImage::open_file(FormatPolicy policy) {
  const auto may_format = [&] {
    return policy == FormatPolicy::always ||
           (policy == FormatPolicy::without_position && recorded_position_.image_id == 0);
  };
  // The volume may be mounted before the next attempt.
  Status absence = make_refusal(StatusCode::io_error,
                                "it is missing or empty; is its volume mounted", " --format");
  INTERLOCK_RETURN_IF_ERROR(load_recorded_position());
  if (!may_format() && ::access(options_.file.c_str(), F_OK) != 0 && errno == ENOENT) {
    return absence;
  }
  INTERLOCK_RETURN_IF_ERROR(file_.lock_file(options_.file));
  // The previous holder of the lock may have changed the state file.
  INTERLOCK_RETURN_IF_ERROR(load_recorded_position());
  INTERLOCK_RETURN_IF_ERROR(file_.load_metadata(options_.file, options_.should_discard_log));
  if (!file_.is_formatted() && !may_format()) {
    return absence;
  }
  if (const int error = file_.is_formatted() ? 0 : file_.format_image(options_.cluster_id)) {
    return posix::make_file_error("format", options_.file, error);
  }
  const ImageMetadata& metadata = get_metadata();
  if (metadata.cluster_id != options_.cluster_id) {
    return make_image_error(StatusCode::invalid_argument, options_.file,
                            fmt::format("it belongs to cluster {}, and cluster_id is {}",
                                        escape_bytes(metadata.cluster_id), options_.cluster_id));
  }
  if (options_.data_size < metadata.data_size) {
    return make_image_error(
        StatusCode::invalid_argument, options_.file,
        fmt::format("it has {} bytes of data, and cannot shrink to disk.size = {}",
                    metadata.data_size, options_.data_size));
  }
  INTERLOCK_RETURN_IF_ERROR(log_chunks_.load_headers(
      metadata.log, std::bind_front(&ImageFile::read_data, &file_), options_.file));
  const Result<ImageLocation> location =
      read_image_location(file_.get_descriptor(), options_.file, options_.address);
  INTERLOCK_RETURN_IF_ERROR(location.get_status());
  location_ = *location;
  acceptance_epoch_ = std::ranges::min(metadata.fences);
  link_count_ = read_link_count(file_.get_descriptor());
  FlushStamp stamp;
  if (const int error = file_.read_stamp(stamp)) {
    return posix::make_file_error("read", options_.file, error);
  }
  // The state file replaces a damaged stamp.
  position_ = {metadata.image_id, metadata.history.run_id, metadata.sequence,
               stamp.run_id != 0 ? stamp.flush_count : recorded_position_.flush_count};
  return {};
}

Status DiskImage::verify_history() const {
  if (get_metadata().is_migrated && !options_.permits_migrated_image) {
    return make_image_error(StatusCode::invalid_argument, options_.file,
                            "`interlock migrate` has moved it to voters and Ceph. If that command "
                            "was interrupted, repeat it");
  }
  const ImageHistory& history = get_metadata().history;
  if (!history.contains_position(position_, recorded_position_)) {
    return make_refusal(StatusCode::invalid_argument,
                        fmt::format("it is older than, or unrelated to, the image that {} records",
                                    escape_bytes(options_.state_file.native())));
  }
  if (may_repeat_tokens(recorded_position_)) {
    return make_refusal(StatusCode::invalid_argument, kRepeatedTokensCause);
  }
  if (history.run_id != 0 &&
      is_copy(get_recorded_location(get_metadata(), options_.file), location_)) {
    return make_refusal(StatusCode::invalid_argument,
                        "it is a copy of the file that was last served, which may still be in use");
  }
  return {};
}

// Beyond half of kMaxEpoch, an acceptance follows the operator's highest token instead.
bool DiskImage::may_repeat_tokens(const ImagePosition& seen) const {
  return seen.image_id != get_position().image_id &&
         std::min<std::uint64_t>(kMaxEpochsPerUpdate * seen.sequence, kMaxEpoch / 2) >
             acceptance_epoch_;
}

Status DiskImage::start_run(ImageMetadata metadata) {
  const int descriptor = file_.get_descriptor();
  if (const int error = file_.resize_file(options_.data_size)) {
    return posix::make_file_error("resize", options_.file, error);
  }
  if (const int error = file_.write_stamp({metadata.history.run_id, position_.flush_count})) {
    return posix::make_file_error("write", options_.file, error);
  }
  if (::fsync(descriptor) != 0) {  // Flushes the writes of a killed service.
    return posix::make_file_error("synchronize", options_.file);
  }
  // Only a descriptor that was open since before a write is certain to report its writeback error.
  // So only the final flush of the previous run proves that its writes have reached the device.
  if (!std::exchange(metadata.is_flushed, false)) {
    metadata.cache_id = generate_random_id();
    // After a writeback error, clean pages hold bytes that the device lacks.
    ::posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED);
  }
  metadata.history.location = location_;
  metadata.data_size = options_.data_size;
  metadata.log = get_metadata().log;
  // This also repairs a damaged copy.
  if (const int error = file_.store_run_state(metadata)) {
    return posix::make_file_error("write", options_.file, error);
  }
  cache_id_ = metadata.cache_id;
  relocation_run_id_ = metadata.relocation_run_id;
  history_ = metadata.history;
  log_offset_ = metadata.log.offset;
  log_end_offset_ = metadata.log.get_end_offset();
  stamp_count_ = position_.flush_count;
  position_ = {metadata.image_id, history_.run_id, get_metadata().sequence, position_.flush_count};
  return posix::sync_parent_directory(options_.file);
}

Status DiskImage::make_refusal(StatusCode code, std::string_view cause,
                               std::string_view options) const {
  return make_image_error(
      code, options_.file,
      fmt::format(
          "{}. Provide the current image. To continue without it, stop the disk service and "
          "run `interlock accept-image{} --config {}`",
          cause, options, escape_bytes(options_.config_file.native())));
}

int DiskImage::store_metadata(ImageMetadata metadata) {
  if (const int error = verify_file()) {
    return error;
  }
  if (const int error = file_.store_metadata(std::move(metadata))) {
    return error;
  }
  advance_position(&ImagePosition::sequence, get_metadata().sequence);
  return 0;
}

ImagePosition DiskImage::get_position() const {
  const std::lock_guard lock(position_mutex_);
  return position_;
}

std::string DiskImage::verify_client_position(const ImagePosition& seen) {
  const ImagePosition position = get_position();
  if (!history_.contains_position(position, seen)) {
    if (seen.image_id != position.image_id) {
      return make_refusal(StatusCode::invalid_argument,
                          "it is not the image that this node's state file records; it may be an "
                          "empty replacement")
          .get_message();
    }
    invalidate_image("it is older than the image that a node has seen", seen);
  } else if (may_repeat_tokens(seen)) {
    invalidate_image(kRepeatedTokensCause, seen);
  }
  return is_invalid_ ? invalidity_cause_ : "";
}

bool DiskImage::is_relocated_since(const ImagePosition& seen) const {
  if (seen.image_id == 0) {
    // The entry with run 0 ends the formatting. An accepted copy has the empty position instead.
    const ImagePosition& origin = history_.finished_runs.front();
    return origin.run_id != 0 || origin == ImagePosition{} || relocation_run_id_ != 0;
  }
  const bool was_served_here =
      seen.image_id == get_position().image_id ||
      std::ranges::count(history_.finished_runs, seen.image_id, &ImagePosition::image_id) != 0;
  return !was_served_here || seen.run_id < relocation_run_id_;
}

int DiskImage::read_data(std::uint64_t offset, std::span<char> buffer) {
  const int read_error = file_.read_data(offset, buffer);
  const int verification_error = verify_file();
  return read_error != 0 ? read_error : verification_error;
}

int DiskImage::write_data(std::uint64_t offset, std::string_view bytes) {
  const int error = write_body(offset, bytes);
  written_data_size_ += std::max<std::size_t>(bytes.size(), kMinWritebackSize);
  return error;
}

// The whole slot is written, so that a later write needs neither space nor a journal commit.
int DiskImage::prepare_log_chunk(std::uint64_t index) {
  const std::uint64_t slot_index = log_chunks_.get_slot_count();
  const std::uint64_t offset = log_offset_ + slot_index * kLogSlotSize;
  if (const int error = write_body(offset, encode_log_slot(slot_index, index))) {
    return error;
  }
  log_end_offset_ = offset + kLogSlotSize;
  return flush_log();
}

int DiskImage::commit_log_chunk(std::uint64_t index) {
  ImageMetadata metadata = get_metadata();
  ++metadata.log.slot_count;
  const int error = store_metadata(std::move(metadata));
  if (error == 0) {
    log_chunks_.append_chunk(index);
  }
  return error;
}

int DiskImage::read_log(std::uint64_t offset, std::span<char> buffer) {
  return log_chunks_.read_range(log_offset_, std::bind_front(&DiskImage::read_data, this), offset,
                                buffer);
}

int DiskImage::write_log(std::uint64_t offset, std::string_view bytes) {
  while (!bytes.empty()) {
    const std::string_view part = bytes.substr(0, kLogChunkSize - offset % kLogChunkSize);
    const std::optional<std::uint64_t> body_offset = log_chunks_.locate_byte(log_offset_, offset);
    INTERLOCK_CHECK(body_offset.has_value(), "the log has no chunk at offset={}", offset);
    if (const int error = write_body(*body_offset, part)) {
      return error;
    }
    offset += part.size();
    bytes.remove_prefix(part.size());
  }
  return 0;
}

int DiskImage::flush_log() {
  const std::uint64_t flushed_size = flushed_data_size_;
  return written_data_size_ - flushed_size <= kMaxSharedFlushSize ? flusher_.flush()
                                                                  : log_flusher_.flush();
}

int DiskImage::write_body(std::uint64_t offset, std::string_view bytes) {
  const std::shared_lock lock(write_mutex_);
  if (const int error = verify_file()) {
    return error;
  }
  has_written_ = true;
  const auto visit_snapshots = [this](const auto& visit) {
    for (const std::weak_ptr<ImageSnapshot>& entry : snapshots_) {
      if (const std::shared_ptr<ImageSnapshot> snapshot = entry.lock()) {
        visit(*snapshot);
      }
    }
  };
  visit_snapshots([&](ImageSnapshot& snapshot) { snapshot.preserve_range(offset, bytes.size()); });
  const int error = file_.write_data(offset, bytes);
  if ((error != ENOSPC && error != EDQUOT) || snapshots_.empty()) {
    return error;
  }
  visit_snapshots([error](ImageSnapshot& snapshot) { snapshot.discard_blocks(error); });
  return file_.write_data(offset, bytes);
}

int DiskImage::read_snapshot(ImageSnapshot& snapshot, std::uint64_t file_offset,
                             std::span<char> buffer) {
  const int read_error = snapshot.read_range(file_offset, buffer);
  const int verification_error = verify_file();
  return read_error != 0 ? read_error : verification_error;
}

Result<std::shared_ptr<ImageSnapshot>> DiskImage::create_snapshot() {
  Result<std::shared_ptr<ImageSnapshot>> snapshot = ImageSnapshot::create(file_, options_.file);
  if (snapshot.is_ok()) {
    const std::lock_guard lock(write_mutex_);
    std::erase_if(snapshots_, [](const auto& entry) { return entry.expired(); });
    snapshots_.push_back(*snapshot);
  }
  return snapshot;
}

int DiskImage::close() {
  if (const int error = has_written_ ? flush_data() : verify_file()) {
    return error;
  }
  ImageMetadata metadata = get_metadata();
  metadata.is_flushed = true;
  return file_.store_run_state(std::move(metadata));
}

int DiskImage::synchronize_data() {
  const std::uint64_t written_size = written_data_size_;
  const int error =
      advance_flush_count([this] { return ::fdatasync(file_.get_descriptor()) == 0 ? 0 : errno; });
  if (error == 0) {
    flushed_data_size_ = written_size;
  }
  return error;
}

int DiskImage::synchronize_log() {
  return advance_flush_count(
      [this] { return file_.synchronize_log(log_offset_, log_end_offset_); });
}

// The stamp precedes the body, so a sequential copy that has it also has the flushed writes.
int DiskImage::advance_flush_count(const std::function<int()>& synchronize) {
  std::uint64_t flush_count = 0;
  int error = verify_file();
  if (error == 0) {
    const std::lock_guard lock(stamp_mutex_);
    flush_count = ++stamp_count_;
    error = file_.write_stamp({history_.run_id, flush_count});
  }
  error = error != 0 ? error : synchronize();
  if (error == 0) {
    advance_position(&ImagePosition::flush_count, flush_count);
  }
  return error;
}

int DiskImage::verify_file() {
  const ImagePosition position = get_position();
  FlushStamp stamp;
  const auto is_stamp_current = [&] {
    return stamp.run_id == position.run_id && stamp.flush_count >= position.flush_count;
  };
  int error = file_.read_stamp(stamp);
  if (error == 0 && !is_stamp_current()) {  // A concurrent flush can tear the first read.
    const std::lock_guard lock(stamp_mutex_);
    error = file_.read_stamp(stamp);
  }
  if (error != 0) {
    return error;
  }
  if (!is_stamp_current()) {
    invalidate_image("it was overwritten with an older copy, or damaged, while it was served",
                     position);
  } else if (is_unlinked()) {
    invalidate_image("it was deleted or replaced while it was served", position);
  }
  return is_invalid_ ? EIO : 0;
}

// The file may have further hard links, as after an interrupted restore.
bool DiskImage::is_unlinked() const {
  const std::uint64_t link_count = read_link_count(file_.get_descriptor());
  struct stat attributes {};
  return link_count < link_count_ &&
         (link_count == 0 || ::stat(options_.file.c_str(), &attributes) != 0 ||
          attributes.st_ino != location_.inode);
}

void DiskImage::advance_position(std::uint64_t ImagePosition::*counter, std::uint64_t value) {
  const std::lock_guard state_file_lock(state_file_mutex_);
  {
    const std::lock_guard lock(position_mutex_);
    position_.*counter = std::max(position_.*counter, value);
  }
  if (!is_invalid_) {
    // After an error the file has an earlier position, and the nodes still have this one.
    static_cast<void>(state_file_.store_position(position_));
  }
}

void DiskImage::invalidate_image(std::string_view cause, const ImagePosition& required_position) {
  const std::lock_guard lock(state_file_mutex_);
  if (!is_invalid_) {
    invalidity_cause_ = make_refusal(StatusCode::invalid_argument, cause).get_message();
    is_invalid_ = true;
    static_cast<void>(state_file_.store_position(required_position));
  }
}

}  // namespace interlock::disk
