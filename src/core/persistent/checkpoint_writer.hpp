// Writes one checkpoint of the lock log into its slot.
#pragma once

#include <deque>

#include "persistent/log_requests.hpp"

namespace interlock {

class CheckpointSink {
 public:
  // A slice should end after this many bytes, so records should be smaller.
  static constexpr std::size_t kSliceSize = 32 << 10;

  explicit CheckpointSink(std::string& payload)
      : payload_(payload), full_size_(payload.size() + kSliceSize) {}

  void add_record(std::string_view record) { append_log_record(record, payload_); }
  bool is_full() const { return payload_.size() >= full_size_; }

 private:
  std::string& payload_;
  std::size_t full_size_;
};

// The state that a partition's records describe. It changes between the slices of a checkpoint, and
// a reader replays over the checkpoint every record since shortly before its start. So:
//
//   1. The state includes a record's change from LogWriter::append_record() on, durable or not.
//   2. A record sets or erases items whatever their state, so it can be replayed over a later one.
//   3. A checkpoint has every item that exists throughout it. The others are optional.
class CheckpointSource {
 public:
  virtual ~CheckpointSource() = default;

  // Returns at least the size of a checkpoint's records, with kLogRecordOverhead for each, in O(1).
  virtual std::uint64_t get_checkpoint_size() const = 0;
  // Moves the cursor to the first item. Abandons an unfinished checkpoint.
  virtual void begin_checkpoint() = 0;
  // Adds records until sink.is_full(), or fewer. Returns whether the cursor has passed the last
  // item. Must not call the LogWriter.
  virtual bool write_checkpoint_slice(CheckpointSink& sink) = 0;
};

// Turns a stream of records into sectors, and writes them. Part of LogWriter.
class CheckpointWriter {
 public:
  CheckpointWriter(LogRequestTracker& tracker, LogExtent slot, std::uint64_t id)
      : tracker_(tracker), slot_(slot), id_(id) {}

  // Whether the writes have caught up, so that the caller should add records.
  bool needs_records() const;
  // The caller appends whole records.
  std::string& get_payload() { return payload_; }
  void end_records() { has_all_records_ = true; }
  // Submits at most one write. Returns whether it did. With `is_urgent`, appends await the
  // checkpoint, so more writes may be pending.
  bool submit_write(bool is_urgent);

  bool has_overflowed() const { return has_overflowed_; }
  bool has_pending_write() const;
  bool is_durable() const;
  std::uint64_t get_id() const { return id_; }
  std::uint64_t get_stored_size() const { return stored_size_; }

 private:
  LogRequestTracker& tracker_;
  LogExtent slot_;
  std::uint64_t id_;
  std::string payload_;
  std::size_t submitted_size_ = 0;  // Of payload_.
  std::uint64_t stored_size_ = 0;
  std::deque<std::uint64_t> request_ids_;
  bool has_all_records_ = false;
  bool has_overflowed_ = false;
};

}  // namespace interlock
