#include "persistent/slot_reservation.hpp"

#include <algorithm>

namespace interlock {
namespace {

constexpr std::uint64_t kMinReservedTableSize = 32 << 10;
constexpr int kMaxAwaitedStepCount = 16;

}  // namespace

std::uint64_t SlotReservation::scale_stored_size(std::uint64_t table_size,
                                                 std::uint64_t eighth_count) const {
  return std::min(
      layout_.slot_size,
      get_log_stored_size(std::max(table_size, kMinReservedTableSize) / 8 * eighth_count));
}

// The last eighth is for the releases that a blocking checkpoint includes.
bool SlotReservation::covers_table(std::uint64_t table_size) const {
  return reserved_size_ >= scale_stored_size(table_size, 9);
}

bool SlotReservation::raise_target(std::uint64_t table_size) {
  if (target_size_ >= scale_stored_size(table_size, 10)) {
    return false;
  }
  target_size_ = scale_stored_size(table_size, 12);
  return true;
}

void SlotReservation::submit_writes(MonotonicTime now, const LogHeader& header, bool is_awaited) {
  if (has_pending_write() || (retry_time_ != kNever && now < retry_time_)) {
    return;
  }
  retry_time_ = kNever;
  for (int count = is_awaited ? kMaxAwaitedStepCount : 1;
       count != 0 && submitted_size_ < target_size_; --count) {
    submitted_size_ = submitted_size_ == 0
                          ? kLogBlockSize
                          : std::min(submitted_size_ + kLogAllocationSize, target_size_);
    const std::uint64_t offset = submitted_size_ - kLogBlockSize;
    for (const std::uint8_t slot : {0, 1}) {
      if (slot != header.checkpoint_slot || offset >= header.checkpoint_size) {
        request_ids_.insert(tracker_.submit_write(
            layout_.get_slot_offset(partition_, slot) + offset, std::string(kLogBlockSize, '\0')));
      }
    }
  }
}

bool SlotReservation::handle_reply(MonotonicTime now, const LogReply& reply) {
  if (reply.outcome == LogOutcome::fenced || request_ids_.erase(reply.id) == 0) {
    return false;
  }
  if (reply.outcome == LogOutcome::failed) {
    tracker_.abandon_request(reply.id);
    error_ = reply.bytes.empty() ? "I/O error" : reply.bytes;
    retry_time_ = now + LogRequestTracker::kRetryDelay;
    submitted_size_ = reserved_size_;
  }
  if (!has_pending_write() && retry_time_ == kNever) {
    reserved_size_ = submitted_size_;
    error_.clear();
  }
  return true;
}

}  // namespace interlock
