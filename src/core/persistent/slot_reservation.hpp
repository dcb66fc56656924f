// Allocates space in both checkpoint slots before the table needs it.
#pragma once

#include <set>

#include "persistent/log_requests.hpp"

namespace interlock {

// On a full storage a checkpoint of the table must still succeed, since releases then depend on it.
// This writes one block per kLogAllocationSize, outside the current checkpoint. It repeats a failed
// write itself, so that checkpoints can run in between. Part of LogWriter.
class SlotReservation {
 public:
  SlotReservation(const LogLayout& layout, std::uint32_t partition, LogRequestTracker& tracker)
      : layout_(layout), partition_(partition), tracker_(tracker) {}

  // For these two, `table_size` is as CheckpointSource::get_checkpoint_size().
  bool covers_table(std::uint64_t table_size) const;
  // Returns whether that needs further writes, which keep ahead of the table.
  bool raise_target(std::uint64_t table_size);

  // No later write begins below this offset in a slot.
  std::uint64_t get_next_offset() const { return reserved_size_; }
  // A checkpoint in progress must end at or below that offset until has_pending_write() is false.
  void submit_writes(MonotonicTime now, const LogHeader& header, bool is_awaited);
  bool has_pending_write() const { return !request_ids_.empty(); }
  // Follows LogRequestTracker::handle_reply(). Returns false for another request.
  bool handle_reply(MonotonicTime now, const LogReply& reply);

  // Empty unless the latest attempt has failed.
  const std::string& get_error() const { return error_; }
  // When submit_writes() is due again after a failure.
  MonotonicTime get_retry_time() const { return has_pending_write() ? kNever : retry_time_; }

 private:
  // Returns `eighth_count` eighths of the table's stored size.
  std::uint64_t scale_stored_size(std::uint64_t table_size, std::uint64_t eighth_count) const;

  const LogLayout layout_;
  const std::uint32_t partition_;
  LogRequestTracker& tracker_;
  // Of each slot.
  std::uint64_t reserved_size_ = 0;
  std::uint64_t submitted_size_ = 0;
  std::uint64_t target_size_ = 0;
  std::set<std::uint64_t> request_ids_;
  std::string error_;
  MonotonicTime retry_time_ = kNever;
};

}  // namespace interlock
