// A history record with its lock's state filled in, so that it can be judged without its file.
#pragma once

#include <queue>
#include <span>
#include <vector>

#include "checker/timeline.hpp"

namespace interlock::checker {

enum class LockEventType : std::uint8_t {
  requested,      // A new lock or a conversion.
  queued,         // The position of the request is guaranteed.
  request_ended,  // With `status`. A release or the end of the client counts as `cancelled`.
  lock_ended,     // By a release, or by the end of the client.
};

struct LockEvent {
  LockEventType type = LockEventType::requested;
  StatusCode status = StatusCode::ok;
  bool is_conversion = false;
  bool is_immediate = false;  // NL, or a conversion to a mode that the granted one includes.
  bool was_queued = false;
  bool is_end_of_client = false;
  Mode requested_mode = Mode::NL;
  // The mode that the client certainly held before and after the event; NL for none.
  Mode mode_before = Mode::NL;
  Mode mode_after = Mode::NL;
  LockKey key;
  std::uint64_t resource = 0;  // Hash of the name.
  history::KeySet keys = 0;
  std::uint64_t transaction = 0;
  MonotonicTime time;
  // The event had certainly taken effect by this time. For a call it is later than `time`.
  MonotonicTime effective_time;
  MonotonicTime request_time;
  // For request_ended: the node had certainly not produced an outcome before this time.
  MonotonicTime pending_until;
  std::string_view name;  // Valid until the file's tracker advances.

  bool is_grant() const { return type == LockEventType::request_ended && status == StatusCode::ok; }
};

// Calls `visit` for the events of all `sequences`, each of which is sorted, in time order. At equal
// times grants come last, since a tie proves no overlap.
template <typename Visitor>
void merge_events(std::span<const std::span<const LockEvent>> sequences, Visitor visit) {
  using Sequence = std::span<const LockEvent>;
  const auto is_later = [](Sequence left, Sequence right) {
    return left[0].time != right[0].time ? left[0].time > right[0].time
                                         : left[0].is_grant() && !right[0].is_grant();
  };
  std::priority_queue<Sequence, std::vector<Sequence>, decltype(is_later)> heads(is_later);
  for (const Sequence sequence : sequences) {
    if (!sequence.empty()) {
      heads.push(sequence);
    }
  }
  while (!heads.empty()) {
    Sequence sequence = heads.top();
    heads.pop();
    do {
      visit(sequence[0]);
      sequence = sequence.subspan(1);
    } while (!sequence.empty() && (heads.empty() || !is_later(sequence, heads.top())));
    if (!sequence.empty()) {
      heads.push(sequence);
    }
  }
}

}  // namespace interlock::checker
