// Checks that each victim had a cycle of its own, and that no cycle lasted longer than 2 s.
//
// It receives the events of those transactions that ever wait, and keeps a request or hold only
// while an unjudged request overlaps it, and at most for a minute after its end. Not thread-safe.
#pragma once

#include <optional>

#include "checker/lock_event.hpp"
#include "checker/wait_graph.hpp"

namespace interlock::checker {

struct DeadlockResolution {
  std::string name;
  MonotonicTime request_time;
  Duration resolution{};
};

class DeadlockChecker {
 public:
  // With `is_partial`, a victim without a visible cycle is unverified, not a violation.
  DeadlockChecker(const Timeline& timeline, bool is_partial, Findings& findings);

  // Events must come in time order.
  void apply_event(const LockEvent& event);
  // Judges what the events before `now` decide; kNever decides everything. See WaitGraph for
  // `progress_times`.
  void judge_requests(MonotonicTime now, std::span<const MonotonicTime> progress_times);

  // The samples since the last call.
  std::vector<DeadlockResolution> take_resolutions() { return std::exchange(resolutions_, {}); }
  std::uint64_t get_unverified_count() const { return unverified_count_; }

 private:
  struct OpenLock {
    Request* request = nullptr;
    LockSpan* requested_hold = nullptr;  // May be in force before the client records the grant.
    LockSpan* granted_hold = nullptr;
  };

  void begin_request(const LockEvent& event, OpenLock& lock);
  void end_request(const LockEvent& event, OpenLock& lock);
  void judge_victims(MonotonicTime due_time, std::span<const MonotonicTime> progress_times);
  void explain_victims(const WaitGraph& graph, MonotonicTime due_time);
  void reject_victim(Request& victim, std::span<Request* const> cycle);
  void judge_long_waits(std::span<const MonotonicTime> progress_times);
  void discard_old_spans(MonotonicTime now);
  std::string format_cycle(std::span<Request* const> cycle) const;

  const Timeline& timeline_;
  const bool is_partial_;
  Findings& findings_;

  std::uint64_t request_count_ = 0;
  std::list<Request> requests_;  // In call order.
  std::list<LockSpan> holds_;
  boost::unordered_flat_map<LockKey, OpenLock> open_locks_;
  MonotonicTime discarded_until_;
  std::vector<Request*> victims_;     // Not yet judged, in the order of their errors.
  std::vector<Request*> long_waits_;  // Not yet judged.

  std::vector<DeadlockResolution> resolutions_;
  std::uint64_t unverified_count_ = 0;
};

}  // namespace interlock::checker
