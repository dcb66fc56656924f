// Loads one partition of the lock log.
#pragma once

#include <deque>
#include <functional>

#include "persistent/log_requests.hpp"

namespace interlock {

// What a LogWriter needs to continue a partition.
struct LoadedLog {
  LogLayout layout;
  std::uint32_t partition = 0;
  LogHeader header;
  std::uint64_t end = 0;  // Of the last complete batch.
  std::string tail;       // The sectors before `end` that are not known to be durable.
};

// Visits the records of the latest checkpoint, and then those appended since its start, in order.
// They include every record that became durable, and may include a prefix of the others. It
// flushes the area first, so a later reader finds the same records, even after a power loss.
//
// No writer may run meanwhile: the last one must be fenced, and the next must wait. Any number of
// readers may run at once. Not thread-safe.
class LogReader {
 public:
  enum class State : std::uint8_t {
    loading,
    loaded,
    failed,  // See get_status(). The caller must discard the records that it has received.
  };
  // The argument is valid during the call. Throwing ProtocolError reports the log as damaged.
  using RecordVisitor = std::function<void(std::string_view record)>;

  // run_slice() returns after this many bytes of sectors and records, plus at most one record.
  static constexpr std::size_t kSliceSize = 64 << 10;

  LogReader(const LogLayout& layout, std::uint32_t partition, LogOutbox& outbox,
            RecordVisitor visit_record);

  // Returns false, and leaves `reply` unchanged, if it answers no request of this reader.
  bool handle_reply(MonotonicTime now, LogReply& reply);
  // The only function that submits requests or visits records. Call it at get_next_deadline().
  void run_slice(MonotonicTime now);
  // Returns MonotonicTime() if a slice can run at once.
  MonotonicTime get_next_deadline() const;

  State get_state() const { return state_; }
  // In state `failed`: `fenced`, or `io_error` with the offset and kind of the damage.
  const Status& get_status() const { return status_; }
  // Returns why a read is being repeated, or an empty string.
  std::string_view get_storage_error() const { return tracker_.get_error(); }
  // Requires state `loaded`.
  LoadedLog take_loaded_log();

 private:
  struct Chunk {
    std::uint64_t request_id = 0;
    std::uint64_t offset = 0;
    std::string bytes;  // Empty until the reply.
    std::size_t consumed_size = 0;
  };

  void submit_reads();
  // Each returns the number of bytes processed, or 0 if it has no input.
  std::size_t visit_next_record();
  std::size_t consume_next_sector();
  void consume_checkpoint_sector(const LogSector& sector, std::uint64_t offset);
  void consume_ring_sector(const LogSector& sector, std::string_view bytes, std::uint64_t offset);
  void finish_loading();
  void report_damage(std::uint64_t offset, std::string_view cause);
  void fail_loading(Status status);
  std::uint64_t get_ring_offset(std::uint64_t position) const;
  std::uint64_t get_stream_size() const;

  LogRequestTracker tracker_;
  RecordVisitor visit_record_;
  LoadedLog log_;
  State state_ = State::loading;
  Status status_;
  bool is_flushed_ = false;
  bool has_header_ = false;
  bool can_progress_ = true;

  // The stream is the checkpoint, followed by the ring from the header's `start` to its `limit`.
  std::deque<Chunk> chunks_;
  std::uint64_t requested_size_ = 0;
  std::uint64_t consumed_size_ = 0;
  std::uint64_t last_sector_offset_ = 0;

  // payload_ is visited up to visited_size_, and belongs to complete batches up to complete_size_.
  std::string payload_;
  std::size_t visited_size_ = 0;
  std::size_t complete_size_ = 0;

  bool has_gap_ = false;           // A sector of the ring belonged to no batch of this lap.
  std::uint64_t durable_end_ = 0;  // The highest that the header or a sector states.
  std::uint64_t tail_start_ = 0;   // The position of log_.tail.
};

}  // namespace interlock
