// QueueHeadsQuery: this node's first request and oldest blocking holders on a few resources.
#include <fmt/core.h>

#include <map>

#include "admin/lock_scan.hpp"
#include "admin/lock_tasks.hpp"
#include "protocol/codec.hpp"

namespace interlock::admin {
namespace {

class QueueHeadsTask final : public QueryTask {
 public:
  QueueHeadsTask(const NodeInspector& inspector, const QueueHeadsQuery& query)
      : inspector_(inspector) {
    for (const std::string& name : query.names) {
      queues_[name];
    }
  }

  std::optional<std::string> run_slice() override {
    inspector_.run_on_engine([this](const Engine& engine) {
      if (request_cursor_) {
        request_cursor_ = engine.scan_pending_locks(
            *request_cursor_, kSliceSize, std::bind_front(&QueueHeadsTask::add_request, this));
      }
      if (holder_cursor_) {
        holder_cursor_ = engine.scan_blocking_locks(
            *holder_cursor_, kSliceSize, std::bind_front(&QueueHeadsTask::add_holder, this));
      }
    });
    scanned_count_ += kSliceSize;
    if ((request_cursor_ || holder_cursor_) && scanned_count_ < kMaxSampledSlotCount) {
      return std::nullopt;
    }
    return encode(make_report());
  }

 private:
  static constexpr std::size_t kMaxRangeHolderCount = 2000;

  struct Queue {
    std::optional<LockEntry> first_request;
    // By mode, and by whether it converts, since a conversion does not wait for its own lock.
    std::map<std::pair<Mode, bool>, LockEntry> oldest_holders;
    std::map<Mode, std::uint64_t> holder_counts;
  };

  void add_request(const LockDescription& lock) {
    const auto queue = queues_.find(lock.name);
    if (queue == queues_.end() || lock.sequence == 0) {
      return;
    }
    std::optional<LockEntry>& first = queue->second.first_request;
    if (!first ||
        std::pair(!lock.held_mode, lock.sequence) < std::pair(!first->held_mode, first->sequence)) {
      first = inspector_.make_entry(lock);
    }
  }

  void add_holder(const LockDescription& lock) {
    const auto queue = queues_.find(lock.name);
    if (queue == queues_.end() || !lock.held_mode) {
      return;
    }
    const Mode mode = *lock.held_mode;
    ++queue->second.holder_counts[mode];
    // Only the caller can tell which ranges overlap the first request.
    if (!lock.range.is_whole() && range_holders_.size() < kMaxRangeHolderCount) {
      range_holders_.push_back(inspector_.make_entry(lock));
      return;
    }
    const auto [oldest, is_new] =
        queue->second.oldest_holders.try_emplace({mode, lock.requested_mode.has_value()});
    if (is_new || lock.hold_age > oldest->second.hold_age) {
      oldest->second = inspector_.make_entry(lock);
    }
  }

  QueueHeads make_report() const {
    QueueHeads report{.holders = range_holders_};
    for (const auto& [name, queue] : queues_) {
      if (const std::optional<LockEntry>& first = queue.first_request) {
        report.first_requests.push_back(*first);
      }
      for (const auto& [key, holder] : queue.oldest_holders) {
        report.holders.push_back(holder);
      }
      for (const auto& [mode, count] : queue.holder_counts) {
        report.counts.push_back({name, mode, count});
      }
    }
    return report;
  }

  const NodeInspector& inspector_;
  std::map<std::string, Queue, std::less<>> queues_;
  std::vector<LockEntry> range_holders_;
  std::optional<std::uint32_t> request_cursor_ = 0;
  std::optional<Engine::BlockingLockCursor> holder_cursor_{std::in_place};
  std::uint32_t scanned_count_ = 0;
};

}  // namespace

std::unique_ptr<QueryTask> create_task(const NodeInspector& inspector,
                                       const QueueHeadsQuery& query) {
  if (query.names.size() > kMaxSummaryCount) {
    throw ProtocolError(fmt::format("a query has at most {} names", kMaxSummaryCount));
  }
  return std::make_unique<QueueHeadsTask>(inspector, query);
}

}  // namespace interlock::admin
