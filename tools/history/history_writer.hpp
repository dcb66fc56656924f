// Records what one client thread sent to its node and received from it.
//
// The checker is sound only if the caller keeps these rules:
//   1. Every `time` is a reading of std::chrono::steady_clock, the latest that the thread has
//      taken. Several records may share one reading.
//   2. For a call, read the clock BEFORE the call. Record a conversion or a release before making
//      the call; if the conversion call returns an error, add record_failed(). Record a request
//      directly after its call, which supplies the lock ID.
//   3. For an event, read the clock AFTER poll() returned it. Record every `queued`, `granted` and
//      `failed`, also those that arrive after the lock's release.
//
// Not thread-safe: each thread has a writer of its own, and all records of one lock go to one
// writer. A record costs a copy to mapped memory and no system call, and survives SIGKILL.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <filesystem>
#include <interlock/interlock.hpp>
#include <memory>

#include "history/record.hpp"
#include "history/ring_file.hpp"

namespace interlock::history {

struct WriterOptions {
  // The fraction of resource names to record, above 0 and at most 1. Writers with the same value
  // select the same names. Below 1, deadlock victims cannot be checked.
  double sampled_fraction = 1;
  // A power of two, at least 4096. It is the writer's whole resident memory.
  std::size_t ring_size = std::size_t{4} << 20;
  // The file merges the blocking calls of many sessions. So it has no `queued`, and any request may
  // have waited. No transaction may release a lock while it has a request pending.
  bool has_blocking_calls = false;
  // The pending requests of a transaction are those of one acquire_all(), so each may have waited
  // for the grant of another.
  bool has_ordered_calls = false;
};

class HistoryWriter {
 public:
  // Both create a new file in `directory`, which must exist.
  static Result<HistoryWriter> create(const std::filesystem::path& directory,
                                      Incarnation incarnation, const WriterOptions& options = {});
  // For the process that injects faults.
  static Result<HistoryWriter> create_for_faults(const std::filesystem::path& directory);

  // `transaction` is TransactionId{} for a lock outside any transaction.
  void record_request(MonotonicTime time, LockId lock, TransactionId transaction,
                      std::string_view name, Mode mode, KeySet keys = 0);
  void record_conversion(MonotonicTime time, LockId lock, Mode mode);
  // Also once for each lock, held or pending, of a transaction that is about to end.
  void record_release(MonotonicTime time, LockId lock);

  // Records `queued`, `granted`, `failed`, `member_fenced`, `fenced` and `rebuild_completed`.
  // Fence times come from `member_fenced`, so subscribe the queue to membership events.
  void record_event(MonotonicTime time, const Event& event);
  void record_queued(MonotonicTime time, LockId lock);
  void record_granted(MonotonicTime time, LockId lock, Mode mode);
  void record_failed(MonotonicTime time, LockId lock, StatusCode status,
                     RetryCause cause = RetryCause::none);
  void record_fence(MonotonicTime time, Incarnation incarnation);
  // Before complete_recovery(), if no handler released or adopted a retained lock of `incarnation`.
  void record_recovery(MonotonicTime time, Incarnation incarnation);

  // Tells a slow client from a slow lock manager. Call it after recording the events of a poll()
  // that did not fill its buffer, if Node::is_lease_valid(). `poll_start_time` is a clock reading
  // from before that poll(). At most one call per millisecond is recorded.
  void record_drained(MonotonicTime poll_start_time);

  // Read the clock before injecting the fault. `node` is ignored for the disk actions.
  void record_fault(MonotonicTime time, FaultAction action, NodeId node);

  // Ends the history; call it before Node::leave(), and record nothing afterwards. A history that
  // is not closed counts as a crash. Fails if part of the history could not be written.
  Status close(MonotonicTime time, Ending ending);

 private:
  class Encoder;

  struct SampledLock {
    bool is_pending = true;
    bool was_granted = false;
    bool is_released = false;
  };

  HistoryWriter(std::unique_ptr<RingFile> file, const FileHeader& header);
  static Result<HistoryWriter> create_file(const std::filesystem::path& directory,
                                           std::string_view prefix, const FileHeader& header);

  Encoder begin_record(MonotonicTime time, RecordType type, unsigned detail);
  Encoder begin_lock_record(MonotonicTime time, RecordType type, unsigned detail, LockId lock);
  void append_lock_record(MonotonicTime time, RecordType type, unsigned detail, LockId lock);
  void append_incarnation_record(MonotonicTime time, RecordType type, Incarnation incarnation);
  bool update_sampled_lock(RecordType type, LockId lock);

  std::unique_ptr<RingFile> file_;
  Incarnation incarnation_;
  double sampled_fraction_;
  boost::unordered_flat_map<LockId, SampledLock> sampled_locks_;  // Empty without sampling.
  MonotonicTime previous_time_;
  MonotonicTime previous_drained_time_;
  LockId previous_lock_ = LockId::none;
  TransactionId previous_transaction_;
  std::array<char, kMaxRecordSize> buffer_{};
};

}  // namespace interlock::history
