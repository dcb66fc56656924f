#include "disk/disk_service.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <thread>

#include "protocol/codec.hpp"
#include "protocol/disk_control.hpp"
#include "shared_storage/data_device.hpp"

namespace interlock::disk {
namespace {

// EINVAL is taken by kMismatchError.
constexpr int kMalformedRequestError = EIO;
using shared_storage::kOwnerSignature;

// The other error numbers of NBD have a meaning in the protocol. nbdkit would send the EROFS of a
// failed file system as EPERM, and the client would take it for its fence.
int translate_file_error(int error) {
  if (error == 0) {
    return 0;
  }
  return error == ENOSPC || error == EDQUOT || error == EFBIG ? ENOSPC : EIO;
}

}  // namespace

DiskService::DiskService(std::unique_ptr<DiskImage> image)
    : image_(std::move(image)),
      data_size_(image_->get_metadata().data_size),
      data_start_time_(
          std::chrono::steady_clock::now() +
          (image_->get_metadata().record.revision != 0 ? kDataStartDelay : Duration::zero())),
      gate_(image_->get_metadata().fences),
      record_(image_->get_metadata().record),
      heartbeats_{record_.revision, std::vector<std::string>(kMaxNodeCount)} {
  read_owner_signature();
}

std::uint64_t DiskService::get_export_size(const ExportName& connection) const {
  if (connection.kind == ExportKind::control) {
    return kControlExportSize;
  }
  return is_observer(connection.member) ? get_area_size(connection.kind) : kMemberExportSize;
}

std::uint64_t DiskService::get_area_size(ExportKind kind) const {
  return kind == ExportKind::log ? shared_storage::kLogAreaSize : data_size_;
}

Status DiskService::open_connection(const ExportName& connection) {
  if (connection.kind == ExportKind::snapshot && !image_->is_invalid()) {
    return verify_backup(connection.seen_position);
  }
  // The position may be from another node's state file, so a mismatch changes nothing.
  if (is_area(connection.kind) && is_observer(connection.member) && !image_->is_invalid()) {
    return image_->contains_position(connection.seen_position)
               ? Status()
               : Status(StatusCode::invalid_argument, "the image lacks an observer's position");
  }
  if (std::string cause = image_->verify_client_position(connection.seen_position);
      !cause.empty()) {
    const std::lock_guard lock(memory_mutex_);
    refused_nodes_ |= get_node_bit(get_node(connection.member));
    return {StatusCode::invalid_argument, std::move(cause)};
  }
  if (is_area(connection.kind) && !is_observer(connection.member)) {
    std::this_thread::sleep_until(data_start_time_);
    gate_.open_connection(connection.member, connection.generation, connection.kind);
  }
  return {};
}

// A backup never invalidates the image, since `seen` may come from a staging cluster's state file.
Status DiskService::verify_backup(const ImagePosition& seen) {
  if (!image_->contains_position(seen)) {
    return {StatusCode::invalid_argument,
            "the served image is older than, or unrelated to, the one that a running node or a "
            "node's state file on the backup's host records"};
  }
  const std::lock_guard lock(memory_mutex_);
  // If a node has a heartbeat in this run, the refused one with its ID belongs to another cluster.
  const NodeMask nodes =
      select_nodes(refused_nodes_, [this](NodeId node) { return heartbeats_.slots[node].empty(); });
  if (nodes != 0) {
    return {
        StatusCode::invalid_argument,
        fmt::format("node {} has refused the served image, since it has used another one. If "
                    "that node belongs to another cluster, correct its disk.address and restart "
                    "this disk service",
                    std::countr_zero(nodes))};
  }
  return {};
}

Result<std::shared_ptr<ImageSnapshot>> DiskService::create_snapshot() {
  const std::lock_guard lock(metadata_mutex_);
  return image_->create_snapshot();
}

int DiskService::close_image() {
  metadata_mutex_.lock();
  image_->block_writes();
  return image_->close();
}

int DiskService::read(const ExportName& connection, std::uint64_t offset, std::span<char> buffer) {
  if (connection.kind == ExportKind::control) {
    return gate_.is_fenced(connection.member) ? kFencedError
                                              : read_control(connection.member, offset, buffer);
  }
  if (offset < kAcknowledgementOffset) {
    return read_area(connection, offset, buffer);
  }
  std::ranges::fill(buffer, '\0');
  if (offset < kFlushOffset) {
    witnesses_.wait_for_acknowledgement(
        connection.member,
        std::min(offset - kAcknowledgementOffset, image_->get_position().flush_count));
    return 0;
  }
  if (const int error = flush_area(connection)) {
    return error;
  }
  const ImagePosition position = image_->get_position();
  encode(FlushReply{position, witnesses_.announce_flush(connection.member, position.flush_count)})
      .copy(buffer.data(), buffer.size());
  return 0;
}

int DiskService::read_area(const ExportName& connection, std::uint64_t offset,
                           std::span<char> buffer) {
  if (offset + buffer.size() > get_area_size(connection.kind)) {
    return EINVAL;
  }
  const auto read_range = [&] {
    return translate_file_error(connection.kind == ExportKind::log
                                    ? image_->read_log(offset, buffer)
                                    : image_->read_data(offset, buffer));
  };
  return is_observer(connection.member)
             ? read_range()
             : gate_.run_operation(connection.member, connection.generation, read_range,
                                   connection.kind);
}

int DiskService::write(const ExportName& connection, std::uint64_t offset, std::string_view bytes) {
  if (connection.kind == ExportKind::control) {
    return write_control(connection.member, offset, bytes);
  }
  if (is_observer(connection.member)) {
    return kFencedError;
  }
  return offset == kBatchOffset ? write_batch(connection, bytes)
                                : write_area(connection, offset, bytes);
}

int DiskService::write_batch(const ExportName& connection, std::string_view bytes) try {
  for (const BatchedWrite& write : decode<std::vector<BatchedWrite>>(bytes)) {
    if (const int error = write.offset < kFlushOffset
                              ? write_area(connection, write.offset, write.bytes)
                              : EINVAL) {
      return error;
    }
  }
  return 0;
} catch (const ProtocolError&) {
  return kMalformedRequestError;
}

int DiskService::write_area(const ExportName& connection, std::uint64_t offset,
                            std::string_view bytes) {
  return connection.kind == ExportKind::log ? write_log(connection, offset, bytes)
                                            : write_data(connection, offset, bytes);
}

// Every chunk is allocated first, so that a full file system changes no byte.
int DiskService::write_log(const ExportName& connection, std::uint64_t offset,
                           std::string_view bytes) {
  const std::uint64_t end_offset = offset + bytes.size();
  if (end_offset > shared_storage::kLogAreaSize) {
    return EINVAL;
  }
  const auto write_range = [&] {
    int error = 0;
    for (std::uint64_t index = offset / kLogChunkSize;
         error == 0 && index * kLogChunkSize < end_offset; ++index) {
      error = image_->has_log_chunk(index) ? 0 : allocate_log_chunk(index);
    }
    return translate_file_error(error != 0 ? error : image_->write_log(offset, bytes));
  };
  return gate_.run_operation(connection.member, connection.generation, write_range,
                             ExportKind::log);
}

int DiskService::allocate_log_chunk(std::uint64_t index) {
  const std::lock_guard allocation_lock(allocation_mutex_);
  if (image_->has_log_chunk(index)) {
    return 0;
  }
  if (const int error = image_->prepare_log_chunk(index)) {
    return error;
  }
  const std::lock_guard metadata_lock(metadata_mutex_);
  return image_->commit_log_chunk(index);
}

int DiskService::write_data(const ExportName& connection, std::uint64_t offset,
                            std::string_view bytes) {
  const bool is_from_owner = (offset & kDiskOwnerFlag) != 0;
  offset &= ~kDiskOwnerFlag;
  if (offset + bytes.size() > data_size_) {
    return EINVAL;
  }
  return gate_.run_operation(connection.member, connection.generation, [&] {
    if (is_owned_ && !is_from_owner) {
      return kOwnedDiskError;
    }
    const int error = image_->write_data(offset, bytes);
    const bool may_change_owner = error == 0 && is_from_owner && offset < kOwnerSignature.size();
    return translate_file_error(may_change_owner ? read_owner_signature() : error);
  });
}

int DiskService::read_owner_signature() {
  const std::lock_guard lock(signature_mutex_);
  std::array<char, kOwnerSignature.size()> signature{};
  const int error = image_->read_data(0, signature);
  is_owned_ = signature == kOwnerSignature;
  return error;
}

int DiskService::flush(const ExportName& connection) {
  const int error = flush_area(connection);
  if (error == 0) {
    witnesses_.wait_for_acknowledgement(connection.member, image_->get_position().flush_count);
  }
  return error;
}

// A flush changes no data, so a fence need not drain it.
int DiskService::flush_area(const ExportName& connection) {
  if (gate_.is_fenced(connection.member)) {
    return kFencedError;
  }
  return translate_file_error(connection.kind == ExportKind::log ? image_->flush_log()
                                                                 : image_->flush_data());
}

int DiskService::read_control(MemberId issuer, std::uint64_t offset, std::span<char> buffer) {
  if (offset >= kWitnessOffset && !is_observer(issuer)) {
    witnesses_.wait_for_flush(issuer, offset - kWitnessOffset);
    std::ranges::fill(buffer, '\0');
    encode(image_->get_position()).copy(buffer.data(), buffer.size());
    return 0;
  }
  if (offset != kRecordOffset && offset != kHeartbeatOffset && offset != kVersionOffset) {
    return kMalformedRequestError;
  }
  std::unique_lock lock(memory_mutex_);
  heartbeats_.position = image_->get_position();
  const std::string value = offset == kRecordOffset ? encode(record_)
                            : offset == kHeartbeatOffset
                                ? encode(heartbeats_)
                                : encode(ServiceVersion{INTERLOCK_VERSION});
  lock.unlock();
  std::string message = encode(static_cast<std::uint32_t>(value.size())) + value;
  message.resize(buffer.size());
  std::copy(message.begin(), message.end(), buffer.begin());
  return 0;
}

int DiskService::write_control(MemberId issuer, std::uint64_t offset, std::string_view bytes) {
  try {
    switch (offset) {
      case kRecordOffset:
        return swap_record(issuer, decode<Record>(bytes));
      case kHeartbeatOffset:
        return write_heartbeat(issuer, decode<std::string>(bytes));
      case kFenceOffset:
        return fence_member(issuer, decode<MemberId>(bytes));
      case kDiscardOffset:
        return 0;
      default:
        return kMalformedRequestError;
    }
  } catch (const ProtocolError&) {
    return kMalformedRequestError;
  }
}

int DiskService::swap_record(MemberId issuer, Record record) {
  if (record.bytes.size() > kMaxRecordSize) {
    return kMalformedRequestError;
  }
  // A fence takes metadata_mutex_ before it returns, which drains a swap that passed this check.
  const std::lock_guard metadata_lock(metadata_mutex_);
  if (gate_.is_fenced(issuer)) {
    return kFencedError;
  }
  ImageMetadata metadata = image_->get_metadata();
  if (metadata.record.revision != record.revision) {
    return kMismatchError;
  }
  ++record.revision;
  metadata.record = record;
  if (image_->store_metadata(std::move(metadata)) != 0) {
    return EIO;
  }
  const std::lock_guard memory_lock(memory_mutex_);
  heartbeats_.revision = record.revision;
  record_ = std::move(record);
  return 0;
}

int DiskService::write_heartbeat(MemberId issuer, std::string bytes) {
  if (bytes.size() > kMaxHeartbeatSize) {
    return kMalformedRequestError;
  }
  // Checked under memory_mutex_, so a read that follows a fence sees the victim's last heartbeat.
  const std::lock_guard lock(memory_mutex_);
  if (is_observer(issuer) || gate_.is_fenced(issuer)) {
    return kFencedError;
  }
  heartbeats_.slots[get_node(issuer)] = std::move(bytes);
  return 0;
}

int DiskService::fence_member(MemberId issuer, MemberId target) {
  if (!gate_.fence_member(issuer, target)) {
    return kFencedError;
  }
  witnesses_.remove_member(target);
  // Concurrent and repeated fences share one update of the image.
  const std::lock_guard lock(metadata_mutex_);
  if (image_->get_metadata().fences[get_node(target)] >= get_incarnation_number(target)) {
    return 0;
  }
  ImageMetadata metadata = image_->get_metadata();
  metadata.fences = gate_.get_fences();
  return image_->store_metadata(std::move(metadata)) == 0 ? 0 : EIO;
}

}  // namespace interlock::disk
