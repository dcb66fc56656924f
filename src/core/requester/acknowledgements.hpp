// Releases whose caller waits until they are visible.
#pragma once

#include <functional>
#include <map>

#include "base/pool.hpp"
#include "protocol/node_context.hpp"

namespace interlock {

// Each record counts outstanding parts, and emits `released` when none is left. Index 0 stands for
// a release that nobody waits for, and every method accepts it.
class Acknowledgements {
 public:
  explicit Acknowledgements(NodeContext& context) : context_(context) {}

  // The caller holds the first part.
  PoolIndex create_record(const ReleaseOptions& options, EventTarget target, LockId lock) {
    if (!options.acknowledge) {
      return 0;
    }
    const PoolIndex index = records_.allocate();
    records_[index] = {target, lock, context_.now, 1};
    return index;
  }

  // The same for a record that runs `continuation`, and has no timeout.
  PoolIndex create_record(std::function<void()> continuation) {
    const PoolIndex index = create_record({.acknowledge = true}, {}, LockId::none);
    continuations_.emplace(index, std::move(continuation));
    return index;
  }

  // For a record whose release is called later than its first parts began.
  void set_target(PoolIndex index, EventTarget target) {
    records_[index].target = target;
    records_[index].start_time = context_.now;
  }

  void add_part(PoolIndex index) {
    if (index != 0) {
      ++records_[index].part_count;
    }
  }

  void finish_part(PoolIndex index) {
    if (index != 0 && --records_[index].part_count == 0) {
      report_outcome(records_[index], StatusCode::ok);
      records_.free(index);
      if (!continuations_.empty()) [[unlikely]] {
        run_continuation(index);
      }
    }
  }

  // Reports the outcome at once. The parts still finish as usual.
  void fail_record(PoolIndex index, StatusCode status, RetryCause cause) {
    report_outcome(records_[index], status, cause);
  }

  // Reports `status` for each record that began at or before `time`. The releases still proceed.
  void fail_older(MonotonicTime time, StatusCode status) {
    records_.visit_all([&](PoolIndex index) {
      if (records_[index].start_time <= time) {
        report_outcome(records_[index], status);
      }
    });
  }

  bool has_awaited_record() const { return records_.get_size() != continuations_.size(); }
  void trim_memory(TrimBudget& budget) { records_.trim_memory(budget); }

 private:
  struct Record {
    EventTarget target;
    LockId lock = LockId::none;
    MonotonicTime start_time;
    std::uint32_t part_count = 0;
  };

  [[gnu::noinline]] void run_continuation(PoolIndex index) {
    if (const auto entry = continuations_.extract(index)) {
      entry.mapped()();
    }
  }

  void report_outcome(Record& record, StatusCode status, RetryCause cause = RetryCause::none) {
    context_.emit_event(
        std::exchange(record.target, {}),
        {.type = EventType::released, .status = status, .lock = record.lock, .retry_cause = cause});
  }

  NodeContext& context_;
  Pool<Record> records_;
  std::map<PoolIndex, std::function<void()>> continuations_;
};

}  // namespace interlock
