#include "pages/page_locks.hpp"

#include <fmt/core.h>

namespace interlock {
namespace {

// Two names with one hash share a guard, which only makes their probes fail more often.
std::string make_guard_name(const LockspaceTable& lockspaces, std::string_view name) {
  return lockspaces.qualify_name(lockspaces.get_lockspace(name),
                                 fmt::format("{}{:016x}", kPageGuardPrefix, HashedName(name).hash));
}

}  // namespace

LockId PageLocks::request_lock(std::string_view name, Mode mode, RequestFlags flags) {
  LockTable& table = requester_.get_table();
  const PoolIndex lock = table.create_lock(name);
  table.assign_lock(lock, {.mode = mode, .target = {.queue = kPageEventQueue}}, 0);
  table.get_request(lock).request.flags |= flags;
  table.set_request_state(lock, RequestState::admitted);
  requester_.get_completer().count_request(lock);
  requester_.get_link().send_acquire(lock, requester_.get_link().find_route(lock));
  ++lock_count_;
  ++table.get_usage(context_.view.lockspaces.get_lockspace(name)).page_lock_count;
  return table.get_lock_id(lock);
}

void PageLocks::release_lock(LockId& lock, LockspaceId lockspace) {
  if (lock != LockId::none) {
    pending_locks_.erase(lock);
    --lock_count_;
    --requester_.get_table().get_usage(lockspace).page_lock_count;
    // This fails if the request has just failed.
    static_cast<void>(requester_.release_lock(std::exchange(lock, LockId::none), {}, {}));
  }
}

void PageLocks::request_locks(Records::iterator entry, PageOwnership ownership) {
  auto& [name, record] = *entry;
  if (ownership != PageOwnership::none && record.pin == LockId::none) {
    record.pin = request_lock(name, Mode::NL, kUnconditional);
    pending_locks_.emplace(record.pin, entry);
  }
  if (ownership == PageOwnership::unwritten && record.guard == LockId::none) {
    record.guard =
        request_lock(make_guard_name(context_.view.lockspaces, name), Mode::CW, kUnconditional);
    pending_locks_.emplace(record.guard, entry);
  }
}

void PageLocks::prefetch_locks(const std::string& name) {
  const auto entry = records_.try_emplace(name).first;
  request_locks(entry, PageOwnership::unwritten);
  schedule_expiry(entry);
}

void PageLocks::set_ownership(const std::string& name, PageOwnership ownership) {
  const auto entry = records_.try_emplace(name).first;
  entry->second.ownership = ownership;
  request_locks(entry, ownership);
  schedule_expiry(entry);
  run_callbacks(entry->second);
}

bool PageLocks::await_locks(const std::string& name, ProtectionCallback callback) {
  Record& record = records_.at(name);
  if (has_needed_locks(record)) {
    return true;
  }
  record.callbacks.push_back(std::move(callback));
  return false;
}

void PageLocks::set_waiter(const std::string& name, MemberId waiter) {
  prefetch_locks(name);
  records_.at(name).waiter = waiter;
}

MemberId PageLocks::take_waiter(const std::string& name) {
  return std::exchange(records_.at(name).waiter, MemberId::none);
}

bool PageLocks::has_needed_locks(const Record& record) const {
  return (record.ownership == PageOwnership::none || !pending_locks_.contains(record.pin)) &&
         (record.ownership != PageOwnership::unwritten || !pending_locks_.contains(record.guard));
}

void PageLocks::run_callbacks(Record& record) const {
  if (!record.callbacks.empty() && has_needed_locks(record)) {
    for (const ProtectionCallback& callback : std::exchange(record.callbacks, {})) {
      callback();
    }
  }
}

void PageLocks::schedule_expiry(Records::iterator entry) {
  Record& record = entry->second;
  record.was_touched = std::exchange(record.has_expiry, true);
  if (!record.was_touched) {
    expiries_.emplace_back(context_.now + kIdleLifetime, entry);
  }
}

LockId PageLocks::start_probe(std::string_view name, ProbeCallback callback, Mode mode) {
  const LockId probe = request_lock(make_guard_name(context_.view.lockspaces, name), mode,
                                    kNoWait | kFailIfRetained);
  probes_.emplace(probe, Probe{std::move(callback), context_.view.lockspaces.get_lockspace(name)});
  return probe;
}

void PageLocks::cancel_probe(LockId probe) {
  if (const auto entry = probes_.extract(probe)) {
    release_lock(probe, entry.mapped().lockspace);
  }
}

void PageLocks::handle_lock_events() {
  for (const Event& event : std::exchange(context_.page_events, {})) {
    if (event.type != EventType::queued) {
      handle_outcome(event);
    }
  }
}

void PageLocks::handle_outcome(const Event& event) {
  if (const auto probe = probes_.extract(event.lock)) {
    release_lock(probe.key(), probe.mapped().lockspace);
    return probe.mapped().callback(event.status);
  }
  const auto pending = pending_locks_.extract(event.lock);
  if (!pending) {
    return;
  }
  Record& record = pending.mapped()->second;
  if (event.type == EventType::failed) {
    release_lock(record.pin == event.lock ? record.pin : record.guard,
                 context_.view.lockspaces.get_lockspace(pending.mapped()->first));
    request_locks(pending.mapped(), record.ownership);
  }
  run_callbacks(record);
}

void PageLocks::release_unused_locks(Records::iterator entry) {
  Record& record = entry->second;
  const LockspaceId lockspace = context_.view.lockspaces.get_lockspace(entry->first);
  if (record.ownership != PageOwnership::unwritten) {
    release_lock(record.guard, lockspace);
  }
  if (record.ownership == PageOwnership::none) {
    release_lock(record.pin, lockspace);
    records_.erase(entry);
  }
}

void PageLocks::run_timers() {
  for (std::uint32_t count = 0;
       count < context_.get_background_slice_size() && get_next_deadline() <= context_.now;
       ++count) {
    const auto entry = expiries_.front().second;
    expiries_.pop_front();
    entry->second.has_expiry = false;
    entry->second.was_touched ? schedule_expiry(entry) : release_unused_locks(entry);
  }
}

void PageLocks::release_unused_locks() {
  for (const auto& [time, entry] : std::exchange(expiries_, {})) {
    entry->second.has_expiry = false;
    release_unused_locks(entry);
  }
}

}  // namespace interlock
