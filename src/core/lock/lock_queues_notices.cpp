// The notices for the holders that block a new request.
#include "lock/lock_queues.hpp"

namespace interlock {

void LockQueues::notify_blocker(PoolIndex lock, Mode mode) {
  if (MasterLock& record = locks_[lock]; (record.notified_modes & get_mode_bit(mode)) == 0) {
    record.notified_modes |= get_modes_up_to(mode);
    listener_.handle_blocking(lock, mode);
  }
}

[[gnu::noinline]] void LockQueues::notify_blockers(QueueHeads& heads, PoolIndex requester,
                                                   Mode mode) {
  const MasterLock& record = locks_[requester];
  const ModeMask blocking_modes = get_conflict_mask(mode);
  if (!has_ranges(heads)) {
    visit_revocable(heads, get_held_modes(heads) & blocking_modes, [&](PoolIndex lock) {
      if (lock != requester) {
        notify_blocker(lock, mode);
      }
    });
    if (const Mode held_mode = record.held_mode.value_or(Mode::NL);
        (blocking_modes & get_mode_bit(held_mode)) != 0 && !record.is_revocable) {
      force_held_mode(heads, requester, held_mode);  // Moves it behind the notified prefix.
    }
  }
  NoticeScan scan{.requester = requester, .mode = mode, .unvisited_modes = blocking_modes};
  const bool is_first = !has_pending_notices(record.resource);
  if (is_first && run_notice_scan(heads, scan, get_range(requester))) [[likely]] {
    return;
  }
  if (is_first) {
    notified_resources_.push_back(record.resource);
  }
  scan.number = ++last_scan_number_;
  notice_scans_[record.resource].emplace_back(scan, EncodedRange(get_range(requester)));
}

void LockQueues::continue_notices(const HeadsFinder& find_heads) {
  const PoolIndex resource = notified_resources_.front();
  notified_resources_.pop_front();
  NoticeScans& scans = notice_scans_.at(resource);
  const QueueHeads* const heads = find_heads(resource);
  budget_.consume_units(WorkBudget::kChangeCost);
  if (auto& [scan, range] = scans.front();
      heads == nullptr || run_notice_scan(*heads, scan, range.get_view())) {
    scans.pop_front();
  }
  if (!scans.empty()) {
    return notified_resources_.push_back(resource);
  }
  notice_scans_.erase(resource);
  if (notice_scans_.empty()) {
    grant_scan_numbers_ = {};
  }
}

bool LockQueues::is_blocker_in_scan(const NoticeScan& scan, PoolIndex lock) const {
  return lock != scan.requester && grant_scan_numbers_.get_element(lock) < scan.number;
}

// The lists of the stronger modes come first, so a down-conversion hides no holder.
bool LockQueues::run_notice_scan(const QueueHeads& heads, NoticeScan& scan, RangeView range) {
  if (has_ranges(heads)) {
    const std::uint64_t max_count = budget_.get_allowance(WorkBudget::kChangeCost);
    const std::uint64_t count = ranges_.notify_blockers(
        find_range_queue(heads), range, scan.mode, max_count,
        [&](PoolIndex lock) { return is_blocker_in_scan(scan, lock); },
        [&](PoolIndex lock) { notify_blocker(lock, scan.mode); });
    budget_.consume_units(count * WorkBudget::kChangeCost);
    return count < max_count;
  }
  std::uint64_t allowance = budget_.get_allowance();
  while (scan.next_lock != 0 || (scan.unvisited_modes & get_held_modes(heads)) != 0) {
    if (allowance == 0) {
      return false;
    }
    if (scan.next_lock == 0) {
      const int mode_index =
          std::bit_width<unsigned>(scan.unvisited_modes & get_held_modes(heads)) - 1;
      scan.unvisited_modes &= (1U << mode_index) - 1;
      scan.next_lock =
          find_scan_start(holders_.get_holders(heads, kAllModes[mode_index]), scan.mode);
      scan.is_prefix_notified = true;
      continue;
    }
    const PoolIndex lock = std::exchange(scan.next_lock, get_next_holder(heads, scan.next_lock));
    --allowance;
    budget_.consume_units(1);
    if (MasterLock& record = locks_[lock];
        !record.is_revocable && !is_in_notified_prefix(lock, scan.mode)) {
      if (is_blocker_in_scan(scan, lock)) {
        notify_blocker(lock, scan.mode);
      }
      scan.is_prefix_notified &= (record.notified_modes & get_mode_bit(scan.mode)) != 0;
      if (scan.is_prefix_notified) {
        record.prefix_notified_mode_index = get_mode_index(scan.mode);
      }
    }
  }
  return true;
}

PoolIndex LockQueues::find_scan_start(IndexList<MasterLock> holders, Mode mode) {
  PoolIndex first_unvisited = 0;
  std::uint64_t count = 0;
  for (PoolIndex lock = holders.get_back(locks_);
       first_unvisited != holders.get_front() && !locks_[lock].is_revocable &&
       !is_in_notified_prefix(lock, mode);
       lock = locks_[lock].links.previous) {
    first_unvisited = ++count < budget_.get_size() ? lock : holders.get_front();
  }
  budget_.consume_units(count / WorkBudget::kChangeCost);
  return first_unvisited;
}

[[gnu::noinline]] void LockQueues::update_notice_scans(const QueueHeads& heads, PoolIndex lock,
                                                       std::optional<Mode> new_mode) {
  const MasterLock& record = locks_[lock];
  const auto entry = notice_scans_.find(record.resource);
  if (entry == notice_scans_.end()) {
    return;
  }
  if (PoolIndex& next_lock = entry->second.front().first.next_lock; next_lock == lock) {
    next_lock = get_next_holder(heads, lock);
    if (next_lock == 0 && new_mode == record.held_mode) {
      next_lock = lock;  // It returns to the back of its list.
    }
  }
  if (new_mode && !(record.held_mode && is_at_least(*record.held_mode, *new_mode))) {
    grant_scan_numbers_.exchange_element(lock, last_scan_number_);
  }
}

}  // namespace interlock
