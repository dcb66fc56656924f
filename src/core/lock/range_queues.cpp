#include "lock/range_queues.hpp"

namespace interlock {

void RangeQueues::set_range(PoolIndex queue, PoolIndex lock, RangeView range) {
  INTERLOCK_CHECK(!locks_[lock].held_mode && locks_[lock].request == 0 && !range.is_whole(),
                  "lock={} range_size={}", lock, range.get_bytes().size());
  ranges_.set_range(lock, range);
  ++queues_[queue].range_lock_count;
}

[[gnu::noinline]] void RangeQueues::add_holder(PoolIndex queue, PoolIndex lock) {
  if (const std::optional<Mode> mode = locks_[lock].held_mode) {
    forest_.insert_record(get_tree(queue, 0, *mode), lock);
  }
}

[[gnu::noinline]] void RangeQueues::remove_holder(PoolIndex queue, PoolIndex lock) {
  if (const std::optional<Mode> mode = locks_[lock].held_mode) {
    forest_.erase_record(get_tree(queue, holder_partitions_.exchange_element(lock, 0), *mode),
                         lock);
    wake_watchers(queue, lock);
  }
}

IntervalForest::Tree& RangeQueues::get_request_tree(PoolIndex queue, PoolIndex lock) {
  const PendingRequest& pending = get_request(lock);
  if (pending.sequence == 0) {
    return get_tree(queue, kUnqueued, pending.combined_mode);
  }
  if (locks_[lock].held_mode) {
    return get_tree(queue, kConverting, pending.request.mode);
  }
  const bool is_reported = !get_range(lock).is_whole() && !get_watch(lock).is_overtaken;
  return get_tree(queue, is_reported ? kReportedWaiting : kOtherWaiting, pending.request.mode);
}

bool RangeQueues::is_overtaking_conversion(PoolIndex lock) const {
  const PendingRequest& pending = get_request(lock);
  return pending.sequence != 0 && locks_[lock].held_mode &&
         !pending.request.has_flag(kBehindWrites);
}

[[gnu::noinline]] void RangeQueues::add_request(PoolIndex queue, PoolIndex lock) {
  const PendingRequest& pending = get_request(lock);
  watches_[get_or_create_watch(lock)].conversion_sequence = 0;
  forest_.insert_record(get_request_tree(queue, lock), lock,
                        std::max(pending.sequence, pending.deferred_sequence));
  if (is_overtaking_conversion(lock)) {
    forest_.insert_record(queues_[queue].overtaking_conversions, lock,
                          UINT64_MAX - pending.sequence);
  }
  wake_request(queue, lock);
}

[[gnu::noinline]] void RangeQueues::remove_request(PoolIndex queue, PoolIndex lock) {
  forest_.erase_record(get_request_tree(queue, lock), lock);
  if (is_overtaking_conversion(lock)) {
    forest_.erase_record(queues_[queue].overtaking_conversions, lock);
  }
  watches_[watch_indexes_.get_element(lock)].is_overtaken = false;
  move_watch(watch_indexes_.get_element(lock), nullptr);
  wake_watchers(queue, lock);
}

void RangeQueues::remove_lock(PoolIndex queue, PoolIndex lock) {
  if (const PoolIndex watch = watch_indexes_.exchange_element(lock, 0)) {
    watches_.free(watch);
  }
  queues_[queue].range_lock_count -= get_range(lock).is_whole() ? 0 : 1;
  ranges_.set_range(lock, {});
}

PoolIndex RangeQueues::find_deferred_lock(PoolIndex queue, PoolIndex lock, ModeMask modes,
                                          std::uint64_t sequence) const {
  return find_lock(queue, Role::unqueued, get_range(lock), modes, sequence,
                   [this](PoolIndex other) { return !get_request(other).is_suspended; });
}

std::uint64_t RangeQueues::fix_conversion_sequence(PoolIndex queue, PoolIndex lock) {
  if (get_watch(lock).is_overtaken) {
    set_overtaken(queue, lock, false);
  }
  const std::uint64_t rank =
      forest_.find_lowest_rank(queues_[queue].overtaking_conversions, get_range(lock));
  std::uint64_t& sequence = watches_[watch_indexes_.get_element(lock)].conversion_sequence;
  sequence = std::max(sequence, UINT64_MAX - rank);
  return sequence;
}

std::vector<PoolIndex> RangeQueues::collect_overlapping_locks(IntervalForest::Tree tree,
                                                              PoolIndex lock) const {
  std::vector<PoolIndex> locks;
  forest_.find_record(tree, get_range(lock), UINT64_MAX, [&](PoolIndex other) {
    if (other != lock) {
      locks.push_back(other);
    }
    return false;
  });
  return locks;
}

std::uint64_t RangeQueues::notify_blockers(PoolIndex queue, RangeView range, Mode mode,
                                           std::uint64_t max_count,
                                           const std::function<bool(PoolIndex)>& is_selected,
                                           const std::function<void(PoolIndex)>& notify) {
  std::uint64_t count = 0;
  for (std::size_t partition = 0; partition < kNotifiedModeSets.size(); ++partition) {
    if ((kNotifiedModeSets[partition] & get_mode_bit(mode)) != 0) {
      continue;
    }
    const auto new_partition = static_cast<std::uint8_t>(
        std::ranges::find(kNotifiedModeSets, kNotifiedModeSets[partition] | get_modes_up_to(mode)) -
        kNotifiedModeSets.begin());
    visit_modes(get_conflict_mask(mode), [&](Mode held_mode) {
      IntervalForest::Tree& tree = get_tree(queue, partition, held_mode);
      std::vector<PoolIndex> holders;
      forest_.find_record(tree, range, UINT64_MAX, [&](PoolIndex holder) {
        if (count < max_count && is_selected(holder)) {
          holders.push_back(holder);
          ++count;
        }
        return count == max_count;
      });
      for (const PoolIndex holder : holders) {
        notify(holder);
        forest_.erase_record(tree, holder);
        forest_.insert_record(get_tree(queue, new_partition, held_mode), holder);
        holder_partitions_.exchange_element(holder, new_partition);
      }
    });
  }
  return count;
}

void RangeQueues::set_overtaken(PoolIndex queue, PoolIndex lock, bool is_overtaken) {
  forest_.erase_record(get_request_tree(queue, lock), lock);
  watches_[watch_indexes_.get_element(lock)].is_overtaken = is_overtaken;
  forest_.insert_record(get_request_tree(queue, lock), lock, get_request(lock).sequence);
}

void RangeQueues::mark_overtaken_waiters(PoolIndex queue, PoolIndex converter) {
  if (!is_overtaking_conversion(converter)) {
    return;
  }
  for (const Mode mode : kAllModes) {
    for (const PoolIndex waiter :
         collect_overlapping_locks(get_tree(queue, kReportedWaiting, mode), converter)) {
      set_overtaken(queue, waiter, true);
      overtaken_waiters_.push_back(waiter);
    }
  }
}

PoolIndex RangeQueues::take_overtaken_waiter() {
  const PoolIndex lock = overtaken_waiters_.front();
  overtaken_waiters_.pop_front();
  const PoolIndex watch = watch_indexes_.get_element(lock);
  return watch != 0 && watches_[watch].is_overtaken ? lock : 0;
}

// One pass in the order of service, with trees of only the blocked requests. "Behind" is as for
// find_request_ahead().
std::vector<PoolIndex> RangeQueues::find_blocked_requests(
    std::span<const PoolIndex> holders, std::vector<PoolIndex> requests,
    const std::function<bool(PoolIndex)>& is_blocked) const {
  std::array<IntervalForest::Tree, kModeCount> holder_trees{};
  for (const PoolIndex holder : holders) {
    scratch_forest_.insert_record(
        holder_trees[get_mode_index(locks_[holder].held_mode.value_or(Mode::NL))], holder);
  }
  const auto conflicts_with_holder = [&](PoolIndex lock) {
    return std::ranges::any_of(kAllModes, [&](Mode mode) {
      return !are_compatible(mode, get_request(lock).request.mode) &&
             scratch_forest_.find_record(holder_trees[get_mode_index(mode)], get_range(lock),
                                         UINT64_MAX,
                                         [lock](PoolIndex other) { return other != lock; }) != 0;
    });
  };
  std::ranges::sort(requests, {}, [this](PoolIndex lock) {
    return std::tuple(!locks_[lock].held_mode, get_request(lock).sequence, lock);
  });
  IntervalForest::Tree blocked_tree = 0;
  IntervalForest::Tree behind_writes_tree = 0;
  std::vector<PoolIndex> blocked_locks;
  for (const PoolIndex lock : requests) {
    const PendingRequest& pending = get_request(lock);
    const std::uint64_t last_sequence =
        std::max(pending.sequence, get_watch(lock).conversion_sequence);
    const bool is_behind_blocked_request =
        pending.sequence != 0 &&
        (scratch_forest_.has_overlap(blocked_tree, get_range(lock)) ||
         scratch_forest_.has_overlap(behind_writes_tree, get_range(lock), last_sequence + 1));
    if (!is_behind_blocked_request && !conflicts_with_holder(lock) && !is_blocked(lock)) {
      continue;
    }
    blocked_locks.push_back(lock);
    if (pending.sequence != 0 && locks_[lock].held_mode && !is_overtaking_conversion(lock)) {
      scratch_forest_.insert_record(behind_writes_tree, lock, pending.sequence);
    } else if (pending.sequence != 0) {
      scratch_forest_.insert_record(blocked_tree, lock);
    }
  }
  for (IntervalForest::Tree& tree : holder_trees) {
    scratch_forest_.erase_tree(tree);
  }
  scratch_forest_.erase_tree(blocked_tree);
  scratch_forest_.erase_tree(behind_writes_tree);
  return blocked_locks;
}

PoolIndex RangeQueues::get_or_create_watch(PoolIndex lock) {
  PoolIndex watch = watch_indexes_.get_element(lock);
  if (watch == 0) {
    watch = watches_.allocate();
    watches_[watch].lock = lock;
    watch_indexes_.exchange_element(lock, watch);
  }
  return watch;
}

void RangeQueues::move_watch(PoolIndex watch, IndexList<Watch>* list) {
  Watch& record = watches_[watch];
  if (IndexList<Watch>* const previous_list = std::exchange(record.list, nullptr)) {
    previous_list->erase(watches_, watch);
    if (const PoolIndex front = previous_list->get_front()) {
      watches_[front].list = previous_list;
    }
  } else if (record.is_linked) {
    IndexList<Watch>(record.links.previous).erase(watches_, watch);
  }
  record.is_linked = list != nullptr;
  if (list != nullptr) {
    list->push_back(watches_, watch);
    watches_[list->get_front()].list = list;
  }
}

void RangeQueues::append_watches(IndexList<Watch>& list, IndexList<Watch>& source) {
  if (const PoolIndex front = source.get_front()) {
    watches_[front].list = list.is_empty() ? &list : nullptr;
    list.append_list(watches_, source);
  }
}

void RangeQueues::watch_blocker(PoolIndex lock, PoolIndex blocker) {
  Watch& record = watches_[get_or_create_watch(blocker)];
  move_watch(watch_indexes_.get_element(lock),
             get_request(lock).sequence != 0 ? &record.queued_watchers : &record.deferred_watchers);
}

void RangeQueues::wake_request(PoolIndex queue, PoolIndex lock) {
  move_watch(watch_indexes_.get_element(lock), get_request(lock).sequence != 0
                                                   ? &queues_[queue].ready_queued
                                                   : &queues_[queue].ready_deferred);
}

void RangeQueues::wake_watchers(PoolIndex queue, PoolIndex lock) {
  if (const PoolIndex watch = watch_indexes_.get_element(lock)) {
    append_watches(queues_[queue].ready_queued, watches_[watch].queued_watchers);
    append_watches(queues_[queue].ready_deferred, watches_[watch].deferred_watchers);
  }
}

PoolIndex RangeQueues::take_ready(const IndexList<Watch>& list) {
  const PoolIndex watch = list.get_front();
  if (watch == 0) {
    return 0;
  }
  move_watch(watch, nullptr);
  return watches_[watch].lock;
}

void RangeQueues::clear() {
  ranges_.clear();
  forest_.clear();
  queues_.clear();
  watches_.clear();
  watch_indexes_ = {};
  holder_partitions_ = {};
  overtaken_waiters_.clear();
}

void RangeQueues::trim_memory(TrimBudget& budget) {
  ranges_.trim_memory(budget);
  forest_.trim_memory(budget);
  queues_.trim_memory(budget);
  watches_.trim_memory(budget);
  watch_indexes_.trim_memory(budget);
  holder_partitions_.trim_memory(budget);
  scratch_forest_.trim_memory(budget);
}

}  // namespace interlock
