// The recorded form of each API call, for one thread.
#pragma once

#include <deque>
#include <random>

#include "recorder.hpp"

namespace history::recording {

struct HeldLock {
  LockId id = LockId::none;
  RecordPointer record = nullptr;
};

class Session {
 public:
  explicit Session(Recorder& recorder)
      : recorder(recorder), node(recorder.node), random(std::random_device()()) {
    if (auto created = node.create_queue(); created.is_ok()) {
      queue.emplace(std::move(*created));
    } else {
      recorder.is_fenced = true;
    }
  }

  uint32_t draw_index(uint32_t count) { return random() % count; }
  bool draw_percent(double percent) { return draw_index(100'000) < percent * 1000; }
  Mode draw_mode(std::initializer_list<Mode> modes) {
    return modes.begin()[draw_index(modes.size())];
  }
  void sleep_up_to(uint32_t maximum_us) { usleep(draw_index(maximum_us + 1)); }
  RequestOptions draw_options() {
    RequestOptions request_options;
    if (draw_percent(6)) {
      request_options.no_wait = true;
    } else if (draw_percent(45)) {
      request_options.timeout = std::chrono::milliseconds(1 + draw_index(80));
    } else if (draw_percent(4)) {
      request_options.timeout = std::chrono::milliseconds(draw_index(2) * draw_index(1500));
    }
    request_options.notify_blockers = request_options.no_wait && draw_percent(30);
    request_options.fail_if_retained = draw_percent(8);
    return request_options;
  }

  RecordPointer record_request(uint32_t resource, Mode mode, const RequestOptions& request_options,
                               uint32_t flags, uint32_t transaction_number,
                               uint32_t lock_number = 0) {
    flags |= (request_options.fail_if_retained ? kFailIfRetained : 0) |
             (request_options.notify_blockers ? kNotifyBlockers : 0);
    flags |= (request_options.no_wait ? kNoWait : 0) |
             (request_options.persistent ? kPersistent : 0) |
             (request_options.adopt_orphan ? kOrphanAdoption | kPersistent : 0);
    RecordPointer record =
        recorder.add_record(kRequest, resource, transaction_number, mode, flags, lock_number);
    if (request_options.timeout) {
      record->withdrawal_ns = record->call_ns + request_options.timeout->count();
    }
    record->deadline_ns = record->withdrawal_ns;
    return record;
  }

  void read_value(const HeldLock& lock) {
    const Result<ValueBlock> value = node.get_value(lock.id);
    if (value.is_ok()) {
      lock.record->read_version = decode_version(*value);
    }
  }

  // Precedes the call that releases `lock` or converts it down.
  void record_hold_end(const HeldLock& lock, EndType end_type) {
    if (lock.record->end_ns != 0) {
      return;  // A down-conversion that returned `fenced` may have taken effect.
    }
    if (recorder.is_fenced) {
      end_type = kEndedAfterFence;
    }
    if (lock.record->mode >= kPW && end_type != kOrphaned && end_type != kEndedAfterFence &&
        draw_percent(75)) {
      const uint64_t version = recorder.create_version();
      if (node.set_value(lock.id, {reinterpret_cast<const char*>(&version), sizeof version})
              .is_ok()) {
        lock.record->written_version = version;
      }
    }
    lock.record->end_type = end_type;
    lock.record->end_ns = get_time_ns();
  }

  RecordPointer record_conversion(const HeldLock& lock, Mode mode,
                                  const RequestOptions& request_options) {
    const bool is_down = is_at_least(lock.record->mode, int(mode));
    RecordPointer record = record_request(
        lock.record->resource, mode, request_options,
        kConversion | (is_down ? kDownConversion : 0) | (lock.record->flags & kPersistent),
        lock.record->transaction, lock.record->lock_number);
    if (is_down && mode >= Mode::PW) {
      record->token = lock.record->token;
    }
    if (!is_at_least(int(mode), lock.record->mode)) {
      record_hold_end(lock, kConvertedDown);
    }
    return record;
  }

  bool finish_conversion(HeldLock& lock, RecordPointer record) {
    if (record->outcome != kOk) {
      // A failed conversion between CW and PR keeps the old mode.
      if (record->outcome != kFenced && !(record->flags & kDownConversion)) {
        lock.record->end_ns = 0;
      }
      return false;
    }
    if (is_at_least(record->mode, lock.record->mode)) {
      lock.record->end_type = kConvertedUp;
      lock.record->end_ns = record->outcome_ns;
    }
    lock.record = record;
    if (!(record->flags & kDownConversion)) {
      read_value(lock);
    }
    return true;
  }

  // Polls until the only pending request of this session ends, and sometimes cancels it.
  void wait_for_outcome(RecordPointer record, LockId id) {
    record->submitted_ns = get_time_ns();
    const bool can_cancel =
        !record->withdrawal_ns &&
        !(record->flags & (kExpectsGrant | kDownConversion | kRetainedAdoption));
    bool must_cancel = can_cancel && draw_percent(5);
    for (Event event;;) {
      if (queue->poll({&event, 1},
                      must_cancel ? std::chrono::microseconds(draw_index(3000)) : 1s) == 0) {
        if (std::exchange(must_cancel, false)) {
          record->withdrawal_ns = get_time_ns();
          (void)node.cancel(id);
          record->deadline_ns = get_time_ns();
        }
      } else if (event.type == EventType::disk_completed) {
        recorder.record_outcome(std::exchange(pending_write, nullptr), event.status);
        ++finished_write_count;
      } else if (event.type == EventType::queued || event.type == EventType::granted ||
                 event.type == EventType::failed) {
        if (event.context != record) {
          add_flags(record, kUnexpectedEvent);
        } else if (record_event(record, event)) {
          return;
        }
      }
    }
  }

  // Returns whether `event` is the outcome.
  bool record_event(RecordPointer record, const Event& event) {
    if (event.type == EventType::queued
            ? record->queued_ns != 0
            : event.type == EventType::granted && int(event.mode) != record->mode) {
      add_flags(record, kUnexpectedEvent);
    }
    if (event.type == EventType::queued) {
      record->queued_ns = get_time_ns();
      return false;
    }
    if (event.type == EventType::granted && !(record->flags & kDownConversion)) {
      record->token = event.fencing_token;
    }
    recorder.record_outcome(record, event.status, event.retry_cause);
    return true;
  }

  void record_blocking_outcome(RecordPointer record, const Status& status, LockId id) {
    recorder.record_outcome(record, status);
    if (status.is_ok() && record->mode >= kPW) {
      if (const auto token = node.get_fencing_token(id); token.is_ok()) {
        record->token = *token;
      }
    }
  }

  bool begin_transaction() {
    auto begun = node.begin_transaction();
    if (begun.get_status().get_code() == StatusCode::fenced) {
      recorder.is_fenced = true;
    }
    if (!begun.is_ok()) {
      return false;
    }
    transaction = std::move(*begun);
    transaction_number = ++transaction_count;
    return true;
  }

  HeldLock* acquire_lock(uint32_t resource, Mode mode, const RequestOptions& request_options = {},
                         uint32_t flags = 0) {
    const std::string name = get_name(resource);
    RecordPointer record =
        record_request(resource, mode, request_options, flags, transaction_number);
    const bool is_blocking = draw_percent(35);
    const Result<LockId> id = is_blocking
                                  ? transaction.acquire(name, mode, request_options)
                                  : queue->request_lock(&transaction, name, mode, request_options,
                                                        const_cast<Record*>(record));
    if (is_blocking || !id.is_ok()) {
      record_blocking_outcome(record, id.get_status(), id.is_ok() ? *id : LockId::none);
    } else {
      wait_for_outcome(record, *id);
    }
    if (record->outcome != kOk) {
      return nullptr;
    }
    locks.push_back({*id, record});
    // get_value() moves a lock off the fast path, so most table locks omit it.
    if (get_class(resource) != kTable || mode >= Mode::PR || draw_percent(10)) {
      read_value(locks.back());
    }
    return &locks.back();
  }

  bool convert_lock(HeldLock& lock, Mode mode, RequestOptions request_options = {}) {
    if (is_at_least(lock.record->mode, int(mode))) {
      request_options = {.acknowledge = draw_percent(50)};
    }
    RecordPointer record = record_conversion(lock, mode, request_options);
    const bool is_blocking = draw_percent(35);
    const Status status = is_blocking ? node.convert(lock.id, mode, request_options)
                                      : queue->request_conversion(lock.id, mode, request_options,
                                                                  const_cast<Record*>(record));
    if (is_blocking || !status.is_ok()) {
      record_blocking_outcome(record, status, lock.id);
    } else {
      wait_for_outcome(record, lock.id);
    }
    return finish_conversion(lock, record);
  }

  // Increments the disk counter of a row that is held in EX. The release may precede the
  // completion.
  void increment_counter(uint32_t resource) {
    const uint64_t offset = get_index(resource) * 4096;
    if (pending_write) {
      return;
    }
    const Status read_status =
        node.read_disk(offset, std::as_writable_bytes(std::span(&counter, 1)));
    if (read_status.get_code() == StatusCode::fenced) {
      recorder.is_fenced = true;
    }
    if (!read_status.is_ok()) {
      return;
    }
    RecordPointer record = recorder.add_record(kDiskWrite, resource);
    record->token = ++counter;
    const auto bytes = std::as_bytes(std::span(&counter, 1));
    ++started_write_count;
    if (draw_percent(50)) {
      recorder.record_outcome(record, node.write_disk(offset, bytes, false).get_code());
    } else if (queue->write_disk(offset, bytes, false, nullptr).is_ok()) {
      pending_write = record;
      return;
    }
    ++finished_write_count;
  }

  void end_transaction(ReleaseOptions release_options) {
    for (const HeldLock& lock : locks) {
      const bool is_orphaned = release_options.orphan && (lock.record->flags & kPersistent);
      record_hold_end(lock, is_orphaned                        ? kOrphaned
                            : release_options.invalidate_value ? kInvalidated
                                                               : kReleased);
    }
    if (transaction.end(release_options).is_ok() && release_options.acknowledge) {
      for (const HeldLock& lock : locks) {
        lock.record->acknowledged_ns = get_time_ns();
      }
    }
    locks.clear();
    for (Event event; pending_write;) {
      if (queue->poll({&event, 1}, 1s) && event.type == EventType::disk_completed) {
        recorder.record_outcome(std::exchange(pending_write, nullptr), event.status);
        ++finished_write_count;
      }
    }
  }
  void end_transaction() {
    end_transaction({.acknowledge = draw_percent(25), .invalidate_value = draw_percent(1)});
  }

  Recorder& recorder;
  Node& node;
  std::mt19937_64 random;
  uint64_t counter = 0;
  std::optional<CompletionQueue> queue;
  Transaction transaction;
  uint32_t transaction_number = 0;
  std::deque<HeldLock> locks;
  RecordPointer pending_write = nullptr;
};

}  // namespace history::recording
