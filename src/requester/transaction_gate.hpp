// Bounds the concurrency of an application that is behind with its events.
#pragma once

#include <boost/container/flat_map.hpp>
#include <deque>

#include "protocol/node_context.hpp"

namespace interlock {

// A transaction that starts on a congested completion queue delays the running ones, which then
// hold their locks longer, until most of them wait for each other. So new transactions wait here,
// with no lock, in one FIFO per queue. A burst waits, and sustained overload is refused. See
// journal/overload.md.
//
// Only a queue that is congested or has waiting requests has an entry. Not thread-safe.
class TransactionGate {
 public:
  // New transactions are refused while the oldest one has waited this long.
  static constexpr Duration kMaxBurstWait = std::chrono::milliseconds(200);
  static constexpr Duration kMaxOverloadWait = std::chrono::milliseconds(10);
  // Overload begins with a refusal, or when a FIFO has not drained in kOverloadOnset. It ends after
  // kOverloadExpiry with no refusal.
  static constexpr Duration kOverloadOnset = std::chrono::milliseconds(500);
  static constexpr Duration kOverloadExpiry = std::chrono::milliseconds(100);
  // Requests that one admit_requests() takes from each FIFO.
  static constexpr std::size_t kAdmissionBatchSize = 64;
  // Under overload, a convoy on a hot resource would otherwise grow until it has every session.
  static constexpr std::uint32_t kMaxOverloadWaiterCount = 16;

  explicit TransactionGate(const NodeContext& context) : context_(context) {}

  // Each repeated report of congestion admits one request, so that the events of other work cannot
  // starve new transactions.
  void set_congested(std::uint32_t queue, bool is_congested) {
    const auto entry = backlogs_.try_emplace(queue, Backlog{.start_time = context_.now}).first;
    entry->second.has_credit = std::exchange(entry->second.is_congested, is_congested);
    if (entry->second.is_drained()) {
      backlogs_.erase(entry);
    }
  }

  bool must_wait(std::uint32_t queue) const { return backlogs_.contains(queue); }

  // Whether to refuse a new lock that its master has just queued, on a node with `waiter_count`
  // queued requests.
  bool must_refuse_wait(std::uint32_t queue, std::uint32_t waiter_count) const {
    return context_.now < overload_end_time_ && waiter_count >= kMaxOverloadWaiterCount &&
           must_wait(queue);
  }

  // These two require must_wait(queue).
  bool try_refuse(std::uint32_t queue) {
    const Backlog& backlog = backlogs_.at(queue);
    const bool is_overloaded =
        context_.now < overload_end_time_ || context_.now - backlog.start_time > kOverloadOnset;
    if (backlog.requests.empty() || context_.now - backlog.requests.front().time <=
                                        (is_overloaded ? kMaxOverloadWait : kMaxBurstWait)) {
      return false;
    }
    overload_end_time_ = context_.now + kOverloadExpiry;
    return true;
  }
  void add_request(std::uint32_t queue, LockId lock) {
    backlogs_.at(queue).requests.push_back({context_.now, lock});
  }

  bool can_admit() const {
    return std::any_of(backlogs_.begin(), backlogs_.end(),
                       [](const auto& entry) { return entry.second.get_admissible_count() != 0; });
  }

  // Calls admit(lock) for the oldest requests of each queue, as far as its congestion permits.
  template <typename Admit>
  void admit_requests(Admit&& admit) {
    for (auto entry = backlogs_.begin(); entry != backlogs_.end();) {
      Backlog& backlog = entry->second;
      for (std::size_t count = backlog.get_admissible_count(); count != 0; --count) {
        admit(backlog.requests.front().lock);
        backlog.requests.pop_front();
        backlog.has_credit = false;
      }
      entry = backlog.is_drained() ? backlogs_.erase(entry) : std::next(entry);
    }
  }

 private:
  struct WaitingRequest {
    MonotonicTime time;
    LockId lock = LockId::none;
  };
  struct Backlog {
    MonotonicTime start_time;
    bool is_congested = false;
    bool has_credit = false;
    std::deque<WaitingRequest> requests;

    std::size_t get_admissible_count() const {
      return std::min(requests.size(),
                      is_congested ? std::size_t{has_credit} : kAdmissionBatchSize);
    }
    bool is_drained() const { return !is_congested && requests.empty(); }
  };

  const NodeContext& context_;
  boost::container::flat_map<std::uint32_t, Backlog> backlogs_;  // By queue ID.
  MonotonicTime overload_end_time_;
};

}  // namespace interlock
