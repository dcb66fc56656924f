// Appends to one partition of the lock log.
#pragma once

#include <deque>
#include <optional>

#include "persistent/checkpoint_writer.hpp"
#include "persistent/log_reader.hpp"
#include "persistent/slot_reservation.hpp"

namespace interlock {

// Counts the records of one LogWriter from 1.
using LogSequence = std::uint64_t;

struct LogWriterStatistics {
  std::uint64_t batch_count = 0;
  std::uint64_t checkpoint_count = 0;
  std::uint64_t blocking_checkpoint_count = 0;  // Those for which appends had to wait.
};

// Group commit and checkpoints. The partition's previous writer must be fenced.
//
// Invariants:
//   1. A record is atomic, and records become durable in order.
//   2. A batch ends before the durable header's `limit`, so it overwrites only valid sectors, and
//      none that the durable header needs.
//   3. No batch is written until the previous writer's incomplete batches are durably erased.
//   4. A header names a checkpoint only once it is durable, with every record that it reflects.
//   5. An append needs no free space. If the ring is full or cannot grow, a blocking checkpoint
//      makes the record durable instead, in space that was reserved before the table grew.
//
// Not thread-safe.
class LogWriter {
 public:
  // `source` must have the state of the records that were loaded, and outlive the writer.
  LogWriter(LoadedLog log, LogOutbox& outbox, CheckpointSource& source);
  LogWriter(const LogWriter&) = delete;
  LogWriter& operator=(const LogWriter&) = delete;

  // Call both before a change that adds `added_size` bytes to the source's checkpoint size. If the
  // first returns false, call it again once is_awaiting_space() is false.
  bool reserve_space(std::uint64_t added_size);
  bool is_awaiting_space() const { return awaited_size_ && !is_space_decided(*awaited_size_); }
  // Fails with RetryCause::limit if the log is full, and with `io_error` while a write fails.
  Status check_capacity(std::uint64_t added_size) const;
  // The highest checkpoint size that check_capacity() admits.
  std::uint64_t get_capacity() const;
  // Queues `record`, which may have any size. Never fails.
  LogSequence append_record(std::string_view record);
  LogSequence get_appended_sequence() const { return appended_sequence_; }
  // The records up to this one survive any failure. Only handle_reply() raises it.
  LogSequence get_durable_sequence() const { return durable_sequence_; }
  // Whether the opening writes are durable. Records that are appended earlier wait for them.
  bool is_open() const { return phase_ == Phase::open; }
  // Checkpoints start by themselves. This starts one sooner, as after erasing most of the state.
  void request_checkpoint();

  // Returns false if `reply` answers no request of this writer.
  bool handle_reply(MonotonicTime now, const LogReply& reply);
  // The only function that submits requests or calls the source's cursor. The records since the
  // last call form one batch. Call it at get_next_deadline().
  void run_slice(MonotonicTime now);
  // Returns MonotonicTime() if a slice can run at once.
  MonotonicTime get_next_deadline() const;

  // A fenced writer submits nothing more.
  bool is_fenced() const { return tracker_.is_fenced(); }
  // Returns why a write has failed and not succeeded since, or an empty string.
  std::string_view get_storage_error() const {
    return reservation_.get_error().empty() ? tracker_.get_error() : reservation_.get_error();
  }
  const LogWriterStatistics& get_statistics() const { return statistics_; }

 private:
  enum class Phase : std::uint8_t { loaded, opening, open };

  struct Batch {
    std::string payload;
    LogSequence last_sequence = 0;
    std::uint64_t end = 0;
    std::vector<std::uint64_t> request_ids;
  };

  struct Checkpoint {
    CheckpointWriter writer;
    std::uint64_t start = 0;
    std::optional<LogSequence> last_sequence;  // Of the records that it may reflect.
    bool is_in_header = false;
  };

  void submit_opening_writes();
  std::vector<std::uint64_t> submit_ring_writes(std::uint64_t position, std::string_view bytes);
  std::vector<std::uint64_t> submit_fillers(std::uint64_t position, std::uint64_t end);
  void submit_batches();
  void submit_batch(Batch& batch);
  void extend_limit();
  void submit_header();
  void advance_checkpoint();
  void begin_checkpoint();
  void scan_source();
  void complete_header();
  bool is_space_decided(std::uint64_t table_size) const;
  bool can_reserve_space() const;
  bool is_ahead_of_checkpoint() const;
  bool is_ring_full() const;
  bool is_checkpoint_due() const;
  bool can_commit_checkpoint() const;
  bool is_any_pending(const std::vector<std::uint64_t>& request_ids) const;
  std::uint64_t get_next_batch_end() const;

  const LogLayout layout_;
  const std::uint32_t partition_;
  LogRequestTracker tracker_;
  CheckpointSource& source_;
  Phase phase_ = Phase::loaded;
  std::string loaded_tail_;
  bool can_progress_ = true;

  LogHeader header_;  // Durable.
  LogHeader pending_header_;
  std::uint64_t header_request_id_ = 0;

  std::deque<Batch> queued_batches_;
  std::deque<Batch> submitted_batches_;
  LogSequence appended_sequence_ = 0;
  LogSequence submitted_sequence_ = 0;
  LogSequence durable_sequence_ = 0;
  const std::uint64_t loaded_end_;
  std::uint64_t submitted_end_;
  std::uint64_t durable_end_;

  // From this position on, the previous lap has left valid sectors, and no filler is needed.
  const std::uint64_t second_lap_start_;
  std::uint64_t next_limit_;  // Valid for a header once the fillers are durable.
  std::vector<std::uint64_t> filler_request_ids_;

  SlotReservation reservation_{layout_, partition_, tracker_};
  std::optional<std::uint64_t> awaited_size_;  // Of the table.
  std::optional<Checkpoint> checkpoint_;
  std::uint32_t checkpoint_attempt_count_ = 0;
  bool is_checkpoint_requested_ = false;
  bool is_blocked_ = false;  // Batches wait for a blocking checkpoint.
  LogWriterStatistics statistics_;
};

}  // namespace interlock
