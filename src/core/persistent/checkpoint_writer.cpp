#include "persistent/checkpoint_writer.hpp"

#include <algorithm>
#include <utility>

namespace interlock {
namespace {

// A batch can wait on the storage behind these writes, so they are small and few.
constexpr std::uint64_t kCheckpointWritePayloadSize =
    (256 << 10) / kLogSectorSize * kLogSectorPayloadSize;
constexpr std::size_t kMaxCheckpointWriteCount = 2;
constexpr std::size_t kMaxUrgentWriteCount = 16;

}  // namespace

bool CheckpointWriter::needs_records() const {
  return !has_all_records_ && !has_overflowed_ &&
         payload_.size() - submitted_size_ < kCheckpointWritePayloadSize;
}

bool CheckpointWriter::submit_write(bool is_urgent) {
  std::erase_if(request_ids_, [this](std::uint64_t id) { return !tracker_.is_pending(id); });
  std::string_view payload =
      std::string_view(payload_).substr(submitted_size_, kCheckpointWritePayloadSize);
  if (needs_records() || payload.empty() ||
      request_ids_.size() >= (is_urgent ? kMaxUrgentWriteCount : kMaxCheckpointWriteCount)) {
    return false;
  }
  const std::uint64_t size = get_log_stored_size(payload.size());
  has_overflowed_ = stored_size_ + size > slot_.size;
  if (has_overflowed_) {
    return false;
  }
  submitted_size_ += payload.size();
  const std::uint64_t offset = slot_.offset + stored_size_;
  std::string bytes;
  bytes.reserve(size);
  while (bytes.size() < size) {
    const std::string_view part = payload.substr(0, kLogSectorPayloadSize);
    payload.remove_prefix(part.size());
    append_log_sector({.kind = LogSectorKind::checkpoint, .position = id_, .payload = part},
                      offset + bytes.size(), bytes);
  }
  request_ids_.push_back(tracker_.submit_write(offset, std::move(bytes)));
  stored_size_ += size;
  if (submitted_size_ >= payload_.size() / 2) {
    payload_.erase(0, std::exchange(submitted_size_, 0));
  }
  return true;
}

bool CheckpointWriter::has_pending_write() const {
  return std::ranges::any_of(request_ids_,
                             [this](std::uint64_t id) { return tracker_.is_pending(id); });
}

bool CheckpointWriter::is_durable() const {
  return has_all_records_ && submitted_size_ == payload_.size() && !has_pending_write();
}

}  // namespace interlock
