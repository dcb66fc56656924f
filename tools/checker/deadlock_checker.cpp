#include "checker/deadlock_checker.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "base/text.hpp"
#include "checker/rules.hpp"

namespace interlock::checker {
namespace {

// A victim is judged this long after its error, when the outcomes of the other requests on its
// cycle are known. An outcome that is still unknown counts in the victim's favor.
constexpr Duration kJudgementDelay = std::chrono::seconds(2);
constexpr Duration kMaxRetention = std::chrono::seconds(60);
constexpr std::size_t kMaxFormattedRequestCount = 8;

void end_span(LockSpan* span, MonotonicTime certain_end, MonotonicTime possible_end) {
  if (span) {
    span->certain.end = std::min(span->certain.end, certain_end);
    span->possible.end = possible_end;
  }
}

// Makes both intervals empty.
void erase_span(LockSpan* span) {
  constexpr MonotonicTime kBeforeAnyRecord(Duration(-1));
  end_span(span, kBeforeAnyRecord, kBeforeAnyRecord);
}

}  // namespace

DeadlockChecker::DeadlockChecker(const Timeline& timeline, bool is_partial, Findings& findings)
    : timeline_(timeline), is_partial_(is_partial), findings_(findings) {}

void DeadlockChecker::apply_event(const LockEvent& event) {
  OpenLock& lock = open_locks_[event.key];
  if (event.type == LockEventType::requested) {
    begin_request(event, lock);
  } else if (event.type == LockEventType::queued) {
    lock.request->certain.begin = event.time;
  } else if (event.type == LockEventType::request_ended) {
    end_request(event, lock);
  } else {
    end_span(std::exchange(lock.granted_hold, nullptr), event.time, event.effective_time);
  }
  if (!lock.request && !lock.granted_hold) {
    open_locks_.erase(event.key);
  }
}

void DeadlockChecker::begin_request(const LockEvent& event, OpenLock& lock) {
  const LockSpan span = {.request_number = ++request_count_,
                         .key = event.key,
                         .resource = event.resource,
                         .keys = event.keys,
                         .transaction = event.transaction,
                         .mode = event.requested_mode,
                         .possible = {.begin = event.time}};
  lock.request =
      &requests_.emplace_back(Request{span, std::string(event.name), event.is_conversion});
  lock.requested_hold = span.mode == Mode::NL ? nullptr : &holds_.emplace_back(span);
  if (event.mode_after != event.mode_before) {
    end_span(lock.granted_hold, event.time, kNever);
  }
}

void DeadlockChecker::end_request(const LockEvent& event, OpenLock& lock) {
  Request* const request = std::exchange(lock.request, nullptr);
  LockSpan* const hold = std::exchange(lock.requested_hold, nullptr);
  end_span(request, event.pending_until, event.effective_time);
  if (event.is_grant()) {
    end_span(std::exchange(lock.granted_hold, hold), event.time, event.time);
    if (hold) {
      hold->certain.begin = event.time;
    }
  } else if (event.status == StatusCode::cancelled || event.status == StatusCode::fenced) {
    // A release or the end of the client may have hidden a grant.
    end_span(hold, event.time, event.effective_time);
  } else {
    erase_span(hold);
  }
  if (event.status == StatusCode::deadlock) {
    request->is_unexplained_victim = true;
    victims_.push_back(request);
  } else if (!event.was_queued &&
             (event.status == StatusCode::conflict ||
              (event.is_grant() &&
               !timeline_.get_surveys()[event.key.file_index].header.has_blocking_calls))) {
    erase_span(request);
  }
  if (event.was_queued && event.pending_until - kDeadlockLimit > request->certain.begin) {
    long_waits_.push_back(request);
  }
}

void DeadlockChecker::judge_requests(MonotonicTime now,
                                     std::span<const MonotonicTime> progress_times) {
  if (!long_waits_.empty()) {
    judge_long_waits(progress_times);
  }
  const MonotonicTime due_time = now - kJudgementDelay;
  if (!victims_.empty() && victims_.front()->possible.end <= due_time) {
    judge_victims(due_time, progress_times);
  }
  discard_old_spans(now);
}

void DeadlockChecker::judge_victims(MonotonicTime due_time,
                                    std::span<const MonotonicTime> progress_times) {
  const WaitGraph graph(GraphKind::possible, requests_, holds_, progress_times);
  explain_victims(graph, due_time);
  while (!victims_.empty() && victims_.front()->possible.end <= due_time) {
    Request* const victim = victims_.front();
    const std::vector<Request*> cycle = graph.find_cycle(*victim, false).cycle;
    if (!cycle.empty()) {
      // The other victims on the cycle may not be due yet, and may have cycles of their own.
      explain_victims(graph, kNever);
    }
    if (victim->is_unexplained_victim) {
      reject_victim(*victim, cycle);
      victims_.erase(victims_.begin());
    }
  }
}

// The victims are right if they can be ordered so that each has a cycle without the earlier ones.
// This builds that order from its end: the last victim has a cycle without any other.
void DeadlockChecker::explain_victims(const WaitGraph& graph, MonotonicTime due_time) {
  const auto is_explained = [](const Request* victim) { return !victim->is_unexplained_victim; };
  do {
    for (Request* const victim : victims_) {
      if (victim->possible.end > due_time) {
        break;
      }
      const SearchResult result = graph.find_cycle(*victim, true);
      victim->is_unexplained_victim = result.cycle.empty() && !result.is_abandoned;
      unverified_count_ += result.is_abandoned;
      MonotonicTime closing_time;
      for (const Request* request : result.cycle) {
        closing_time = std::max(closing_time, request->possible.begin);
      }
      if (!result.cycle.empty()) {
        resolutions_.push_back(
            {victim->name, victim->possible.begin, victim->possible.end - closing_time});
      }
    }
  } while (std::erase_if(victims_, is_explained) > 0);
}

void DeadlockChecker::reject_victim(Request& victim, std::span<Request* const> cycle) {
  victim.is_unexplained_victim = false;
  if (is_partial_ || victim.possible.begin < discarded_until_ ||
      timeline_.may_lack_records(victim.possible.begin, victim.possible.end)) {
    ++unverified_count_;
    return;
  }
  findings_.add_violation(
      Promise::deadlock, victim.possible.end,
      fmt::format("{} on \"{}\" got a deadlock error {}", timeline_.format_lock(victim.key),
                  escape_bytes(victim.name),
                  cycle.empty() ? "without a cycle"
                                : "although its cycle had another victim: " + format_cycle(cycle)));
}

// The limit holds through one node failure, but not through two or through a disk outage.
void DeadlockChecker::judge_long_waits(std::span<const MonotonicTime> progress_times) {
  const WaitGraph graph(GraphKind::persistent, requests_, holds_, progress_times);
  for (const Request* request : std::exchange(long_waits_, {})) {
    if (request->is_on_reported_cycle || !graph.may_block_by_transaction(*request)) {
      continue;
    }
    const SearchResult result = graph.find_cycle(*request, false);
    const MonotonicTime begin = result.time - 2 * kDeadlockLimit;
    if (result.cycle.empty() || timeline_.has_disk_outage(begin, result.time) ||
        timeline_.count_node_failures(begin, result.time) > 1) {
      continue;
    }
    for (Request* const member : result.cycle) {
      member->is_on_reported_cycle = true;
    }
    findings_.add_violation(Promise::deadlock, result.time,
                            "a cycle lasted longer than 2 s: " + format_cycle(result.cycle));
  }
}

void DeadlockChecker::discard_old_spans(MonotonicTime now) {
  MonotonicTime horizon = now;
  for (const Request& request : requests_) {
    if (request.possible.end >= now || request.is_unexplained_victim) {
      horizon = request.possible.begin;
      break;
    }
  }
  discarded_until_ = std::max({discarded_until_, horizon, now - kMaxRetention});
  const auto is_old = [&](const LockSpan& span) { return span.possible.end < discarded_until_; };
  requests_.remove_if(is_old);
  holds_.remove_if(is_old);
}

std::string DeadlockChecker::format_cycle(std::span<Request* const> cycle) const {
  std::string text;
  for (const Request* request : cycle.first(std::min(cycle.size(), kMaxFormattedRequestCount))) {
    text += fmt::format("{} ({} on \"{}\") -> ", timeline_.format_lock(request->key),
                        get_mode_name(request->mode), escape_bytes(request->name));
  }
  return text + fmt::format("... ({} requests)", cycle.size());
}

}  // namespace interlock::checker
