#include "checker/resource_checker.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "base/text.hpp"

namespace interlock::checker {
namespace {

// A node whose lease is valid has run within one lease period, so it has put every outcome of
// this age in the completion queue.
constexpr Duration kDeliveryAllowance = std::chrono::seconds(1);

void toggle_key(LockKey& sum, LockKey key) {
  sum.file_index ^= key.file_index;
  sum.lock = LockId{static_cast<std::uint64_t>(sum.lock) ^ static_cast<std::uint64_t>(key.lock)};
}

}  // namespace

ResourceChecker::ResourceChecker(const Timeline& timeline, Findings& findings)
    : timeline_(timeline), findings_(findings) {}

void ResourceChecker::apply_event(const LockEvent& event) {
  if (event.keys == 0) {
    return apply_key_event(event);
  }
  for (history::KeySet keys = event.keys; keys != 0; keys &= keys - 1) {
    LockEvent key_event = event;
    key_event.keys = keys & -keys;
    key_event.resource ^= key_event.keys;
    apply_key_event(key_event);
  }
}

void ResourceChecker::apply_key_event(const LockEvent& event) {
  if (event.type == LockEventType::queued) {
    return add_waiter(event);
  }
  const auto entry = holders_.try_emplace(event.resource).first;
  Holders& holders = entry->second;
  update_holders(event, holders);
  if (const auto queue = queues_.find(event.resource); queue != queues_.end()) {
    update_queue(event, holders, *queue->second);
    if (queue->second->waiter_count == 0) {
      queues_.erase(queue);
    }
  }
  if (event.mode_after == Mode::NL && !find_conflicting_mode(holders, Mode::EX, Mode::NL)) {
    holders_.erase(entry);
  }
}

// One holder of `own_mode` is ignored.
std::optional<Mode> ResourceChecker::find_conflicting_mode(const Holders& holders, Mode mode,
                                                           Mode own_mode) {
  for (const Mode held_mode : kAllModes) {
    const std::uint32_t own_count = held_mode == own_mode;
    if (holders[get_index(held_mode)].count > own_count && are_conflicting(held_mode, mode)) {
      return held_mode;
    }
  }
  return std::nullopt;
}

// If so, no master has ever granted the request, so no grant can have been lost.
bool ResourceChecker::was_always_blocked(const Holders& holders, const Waiter& waiter) {
  return std::ranges::any_of(kAllModes, [&](Mode mode) {
    const ModeHolders& others = holders[get_index(mode)];
    return others.count != 0 && others.start_time < waiter.request_time &&
           mode != waiter.held_mode && are_conflicting(mode, waiter.requested_mode);
  });
}

// A request for `mode` whose grant is recorded now was not granted before the result.
MonotonicTime ResourceChecker::get_unblocked_time(const Queue& queue, Mode mode) {
  MonotonicTime time;
  for (const Mode released_mode : kAllModes) {
    if (are_conflicting(released_mode, mode)) {
      time = std::max(time, queue.last_release_times[get_index(released_mode)]);
    }
  }
  return time;
}

void ResourceChecker::update_holders(const LockEvent& event, Holders& holders) {
  if (event.mode_before != Mode::NL) {
    ModeHolders& previous = holders[get_index(event.mode_before)];
    --previous.count;
    toggle_key(previous.key_sum, event.key);
  }
  if (event.mode_after == Mode::NL) {
    return;
  }
  const std::optional<Mode> other_mode = find_conflicting_mode(holders, event.mode_after, Mode::NL);
  if (other_mode && event.type == LockEventType::request_ended &&
      event.mode_after != event.mode_before) {
    const ModeHolders& others = holders[get_index(*other_mode)];
    findings_.add_violation(Promise::exclusion, event.time,
                            fmt::format("{} holds \"{}\" in {} while it is held in {} by {}",
                                        timeline_.format_lock(event.key), escape_bytes(event.name),
                                        get_mode_name(event.mode_after), get_mode_name(*other_mode),
                                        others.count == 1 ? timeline_.format_lock(others.key_sum)
                                                          : fmt::format("{} locks", others.count)));
  }
  ModeHolders& current = holders[get_index(event.mode_after)];
  if (current.count++ == 0) {
    current.start_time = event.time;
  }
  toggle_key(current.key_sum, event.key);
}

void ResourceChecker::add_waiter(const LockEvent& event) {
  std::unique_ptr<Queue>& queue = queues_[event.resource];
  if (!queue) {
    queue = std::make_unique<Queue>();
    queue->name = event.name;
    queue->key = event.keys;
    queue->last_change_time = event.time;
  }
  ++queue->waiter_count;
  WaiterList& waiters = queue->get_list(event.is_conversion, event.requested_mode);
  waiters_[{event.key, event.keys}] = waiters.insert(
      waiters.end(),
      {event.key, event.request_time, event.time, event.requested_mode, event.mode_after});
}

void ResourceChecker::update_queue(const LockEvent& event, const Holders& holders, Queue& queue) {
  queue.last_change_time = event.is_end_of_client ? event.time : event.effective_time;
  const bool is_request_end = event.type == LockEventType::request_ended;
  if (is_request_end && event.was_queued) {
    remove_waiter(event, queue);
  }
  if (event.is_end_of_client || (is_request_end && !event.is_grant())) {
    queue.last_interruption_time = event.time;
  }
  if (!is_request_end) {
    queue.last_release_times[get_index(event.mode_before)] = event.time;
  }
  if (!event.is_grant() || event.is_immediate) {
    return;
  }
  const MonotonicTime unblocked_time = get_unblocked_time(queue, event.mode_after);
  if (event.was_queued && event.keys == 0 &&
      unblocked_time > std::max(event.request_time, queue.last_interruption_time)) {
    handoffs_.push_back({event.name, event.mode_after, event.is_conversion, event.request_time,
                         event.time - unblocked_time});
  }
  for (const Mode mode : kAllModes) {
    if (event.is_conversion) {
      mark_overtaken(event, holders, queue, queue.get_list(true, mode), event.request_time);
    } else {
      mark_overtaken(event, holders, queue, queue.get_list(false, mode), event.request_time);
      mark_overtaken(event, holders, queue, queue.get_list(true, mode),
                     std::max(event.request_time, unblocked_time));
    }
  }
}

// An overtaken waiter that is granted later held nothing at the time, since a conflicting lock was
// held. One that fails may have left the queue long before its client recorded that.
void ResourceChecker::remove_waiter(const LockEvent& event, Queue& queue) {
  const auto entry = waiters_.find({event.key, event.keys});
  const WaiterList::iterator waiter = entry->second;
  const std::optional<Overtake> overtake = waiter->overtake;
  if (overtake && (event.is_grant() || event.pending_until > overtake->time + kDeliveryAllowance)) {
    findings_.add_violation(
        Promise::queue_order, overtake->time,
        fmt::format("{} was granted {} on \"{}\" ahead of the {} of {} for {}, queued at {}",
                    timeline_.format_lock(overtake->key), get_mode_name(overtake->mode),
                    escape_bytes(event.name), event.is_conversion ? "conversion" : "request",
                    timeline_.format_lock(event.key), get_mode_name(event.requested_mode),
                    format_time(waiter->queued_time)));
  }
  (overtake ? queue.overtaken : queue.get_list(event.is_conversion, event.requested_mode))
      .erase(waiter);
  waiters_.erase(entry);
  --queue.waiter_count;
}

// Marks the `waiters` that were queued before `arrival_time` and conflict with a holder, so that
// their own grant cannot be in flight. A grant that died with its master breaks that argument for
// each holder that is younger than the waiter, other than `grant` itself. A new request that was
// not queued may pass the waiters with which it does not conflict.
void ResourceChecker::mark_overtaken(const LockEvent& grant, const Holders& holders, Queue& queue,
                                     WaiterList& waiters, MonotonicTime arrival_time) const {
  const bool is_granted_on_arrival = !grant.is_conversion && !grant.was_queued;
  while (!waiters.empty() && waiters.front().queued_time < arrival_time) {
    Waiter& waiter = waiters.front();
    if (!are_conflicting(waiter.requested_mode, grant.mode_after) &&
        (is_granted_on_arrival ||
         !find_conflicting_mode(holders, waiter.requested_mode, waiter.held_mode) ||
         (!was_always_blocked(holders, waiter) &&
          timeline_.may_have_lost_grant(waiter.queued_time, grant.time)))) {
      return;
    }
    waiter.overtake = {grant.time, grant.key, grant.mode_after};
    queue.overtaken.splice(queue.overtaken.end(), waiters, waiters.begin());
  }
}

void ResourceChecker::check_progress(MonotonicTime progress_time) {
  const MonotonicTime begin = progress_time - kDelayLimit;
  if (timeline_.has_disk_outage(begin, progress_time) ||
      timeline_.count_node_failures(begin, progress_time) > 0) {
    return;
  }
  for (const auto& [resource, queue] : queues_) {
    if (queue->last_change_time < begin && !is_any_key_blocked(resource, *queue)) {
      findings_.add_violation(
          Promise::rebuild, progress_time,
          fmt::format("\"{}\" has had {} queued requests and no conflicting holder since {}",
                      escape_bytes(queue->name), queue->waiter_count,
                      format_time(queue->last_change_time)));
      queue->last_change_time = kNever;
    }
  }
}

// A request for a range waits for every key of it, and for the requests ahead on each.
bool ResourceChecker::is_any_key_blocked(std::uint64_t resource, const Queue& queue) const {
  for (history::KeySet key = queue.key != 0 ? 1 : 0; key != 0; key <<= 1) {
    if (const auto other = queues_.find(resource ^ queue.key ^ key);
        other != queues_.end() && (other->second->last_change_time > queue.last_change_time ||
                                   is_blocked(other->first, *other->second))) {
      return true;
    }
  }
  return is_blocked(resource, queue);
}

bool ResourceChecker::is_blocked(std::uint64_t resource, const Queue& queue) const {
  const auto holders = holders_.find(resource);
  const auto has_blocked_waiter = [&](const WaiterList& waiters) {
    return std::any_of(waiters.begin(), waiters.end(), [&](const Waiter& waiter) {
      return find_conflicting_mode(holders->second, waiter.requested_mode, waiter.held_mode)
          .has_value();
    });
  };
  return holders != holders_.end() &&
         (std::any_of(queue.conversions.begin(), queue.conversions.end(), has_blocked_waiter) ||
          std::any_of(queue.new_requests.begin(), queue.new_requests.end(), has_blocked_waiter) ||
          has_blocked_waiter(queue.overtaken));
}

}  // namespace interlock::checker
