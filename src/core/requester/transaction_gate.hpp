// Bounds the concurrency of an application that is behind with its events.
#pragma once

#include <boost/container/flat_map.hpp>
#include <deque>

#include "protocol/node_context.hpp"
#include "requester/overload_detector.hpp"

namespace interlock {

// A transaction that starts on a congested completion queue delays the running ones, which then
// hold their locks longer, until most of them wait for each other. So new transactions wait here,
// with no lock, in one FIFO per queue. A burst waits, and sustained overload is refused. See
// journal/overload.md.
//
// The end of a rebuild resumes thousands of stalled transactions at once, with the same effect. So
// their next requests wait too. They hold locks, so they precede new transactions, and are never
// refused.
//
// A queue has an entry from its congestion until it has no waiting request or overload.
// Not thread-safe.
class TransactionGate {
 public:
  // No request waits longer. A new transaction that reaches this bound begins an overload.
  static constexpr Duration kMaxBurstWait = std::chrono::milliseconds(200);
  // Requests that one admit_requests() takes from each FIFO.
  static constexpr std::size_t kAdmissionBatchSize = 64;
  // A request that overlaps a rebuild and takes longer than this has stalled its transaction.
  static constexpr Duration kMinStallTime = std::chrono::milliseconds(20);

  explicit TransactionGate(const NodeContext& context) : context_(context) {}

  // Each repeated report of congestion admits one request, so that the events of other work cannot
  // starve new transactions.
  void set_congested(std::uint32_t queue, bool is_congested) {
    const auto entry = backlogs_.try_emplace(queue, Backlog{OverloadDetector(context_.now)}).first;
    entry->second.has_credit = std::exchange(entry->second.is_congested, is_congested);
    if (is_expired(entry->second)) {
      backlogs_.erase(entry);
    }
  }

  void begin_rebuild() { rebuild_end_time_ = kNever; }
  void end_rebuild() { rebuild_end_time_ = context_.now; }
  // Whether a rebuild has stalled a request that is granted now.
  bool is_stalled_by_rebuild(MonotonicTime start_time) const {
    return start_time < rebuild_end_time_ && context_.now - start_time > kMinStallTime;
  }

  bool must_wait(std::uint32_t queue) const { return backlogs_.contains(queue); }

  // The next five require must_wait(queue).
  std::size_t get_request_count(std::uint32_t queue) const {
    return backlogs_.at(queue).requests.size() + backlogs_.at(queue).resumed_requests.size();
  }
  bool try_refuse_transaction(std::uint32_t queue) {
    Backlog& backlog = backlogs_.at(queue);
    if (backlog.requests.empty()) {
      return false;
    }
    if (context_.now > get_overdue_time(backlog)) {
      backlog.overload.extend_overload(context_.now);
    }
    return backlog.overload.try_refuse_transaction(context_.now, backlog.requests.front().time);
  }
  void add_request(std::uint32_t queue, LockId lock) {
    backlogs_.at(queue).requests.push_back({context_.now, lock});
  }
  void add_resumed_request(std::uint32_t queue, LockId lock) {
    backlogs_.at(queue).resumed_requests.push_back({context_.now, lock});
  }

  MonotonicTime get_next_deadline() const {
    MonotonicTime deadline = kNever;
    for (const auto& [queue, backlog] : backlogs_) {
      if (!backlog.resumed_requests.empty()) {
        deadline = std::min(deadline, std::max(get_resumption_time(backlog), context_.now));
      } else if (backlog.get_admissible_count() != 0) {
        deadline = context_.now;
      }
      deadline = std::min(deadline, std::max(get_overdue_time(backlog), context_.now));
    }
    return deadline;
  }

  // Calls admit(lock) for the oldest requests of each queue, as far as its congestion permits.
  template <typename Admit>
  void admit_requests(Admit&& admit) {
    for (auto entry = backlogs_.begin(); entry != backlogs_.end();) {
      Backlog& backlog = entry->second;
      for (std::size_t count = 0;
           count < kAdmissionBatchSize && !backlog.resumed_requests.empty() &&
           get_resumption_time(backlog) <= context_.now;
           ++count) {
        admit(backlog.resumed_requests.front().lock);
        backlog.resumed_requests.pop_front();
      }
      for (std::size_t count = backlog.resumed_requests.empty() ? backlog.get_admissible_count()
                                                                : 0;
           count != 0; --count) {
        admit(backlog.requests.front().lock);
        backlog.requests.pop_front();
        backlog.has_credit = false;
      }
      for (std::size_t count = 0;
           count < kAdmissionBatchSize && get_overdue_time(backlog) <= context_.now; ++count) {
        admit(backlog.requests.front().lock);
        backlog.requests.pop_front();
        backlog.overload.extend_overload(context_.now);
      }
      entry = is_expired(backlog) ? backlogs_.erase(entry) : std::next(entry);
    }
  }

 private:
  struct WaitingRequest {
    MonotonicTime time;
    LockId lock = LockId::none;
  };
  struct Backlog {
    OverloadDetector overload;
    bool is_congested = false;
    bool has_credit = false;
    std::deque<WaitingRequest> requests;
    std::deque<WaitingRequest> resumed_requests;

    std::size_t get_admissible_count() const {
      return std::min(requests.size(),
                      is_congested ? std::size_t{has_credit} : kAdmissionBatchSize);
    }
  };

  // When the oldest of the resumed requests may be admitted.
  static MonotonicTime get_resumption_time(const Backlog& backlog) {
    return backlog.resumed_requests.front().time +
           (backlog.is_congested ? kMaxBurstWait : Duration());
  }
  // When the oldest new transaction is admitted even if the application has stopped polling.
  static MonotonicTime get_overdue_time(const Backlog& backlog) {
    return backlog.requests.empty() ? kNever : backlog.requests.front().time + kMaxBurstWait;
  }
  bool is_expired(const Backlog& backlog) const {
    return !backlog.is_congested && backlog.requests.empty() && backlog.resumed_requests.empty() &&
           !backlog.overload.is_overloaded(context_.now);
  }

  const NodeContext& context_;
  MonotonicTime rebuild_end_time_;
  boost::container::flat_map<std::uint32_t, Backlog> backlogs_;  // By queue ID.
};

}  // namespace interlock
