#include "lock/range_queues.hpp"

namespace interlock {

void RangeQueues::set_range(PoolIndex queue, PoolIndex lock, RangeView range) {
  INTERLOCK_CHECK(!locks_[lock].held_mode && locks_[lock].request == 0 && !range.is_whole(),
                  "lock={} range_size={}", lock, range.get_bytes().size());
  ranges_.set_range(lock, range);
  ++queues_[queue].range_lock_count;
}

void RangeQueues::add_holder(PoolIndex queue, PoolIndex lock) {
  if (const std::optional<Mode> mode = locks_[lock].held_mode) {
    forest_.insert_record(get_tree(queue, Role::held, *mode), lock);
  }
}

void RangeQueues::remove_holder(PoolIndex queue, PoolIndex lock) {
  if (const std::optional<Mode> mode = locks_[lock].held_mode) {
    forest_.erase_record(get_tree(queue, Role::held, *mode), lock);
    wake_watchers(queue, lock);
  }
}

IntervalForest::Tree& RangeQueues::get_request_tree(PoolIndex queue, PoolIndex lock) {
  const PendingRequest& pending = get_request(lock);
  if (pending.sequence == 0) {
    return get_tree(queue, Role::unqueued, pending.combined_mode);
  }
  return get_tree(queue, locks_[lock].held_mode ? Role::converting : Role::waiting,
                  pending.request.mode);
}

void RangeQueues::add_request(PoolIndex queue, PoolIndex lock) {
  const PendingRequest& pending = get_request(lock);
  forest_.insert_record(get_request_tree(queue, lock), lock,
                        std::max(pending.sequence, pending.deferred_sequence));
  watches_[get_or_create_watch(lock)].conversion_sequence = 0;
  wake_request(queue, lock);
}

void RangeQueues::remove_request(PoolIndex queue, PoolIndex lock) {
  forest_.erase_record(get_request_tree(queue, lock), lock);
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
  std::uint64_t& sequence = watches_[watch_indexes_.get_element(lock)].conversion_sequence;
  visit_other_locks(queue, Role::converting, lock, kAllModesMask, [&](PoolIndex converter) {
    if (const PendingRequest& conversion = get_request(converter);
        !conversion.request.has_flag(kBehindWrites)) {
      sequence = std::max(sequence, conversion.sequence);
    }
  });
  return sequence;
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
  if (IndexList<Watch>* const previous_list = std::exchange(watches_[watch].list, list)) {
    previous_list->erase(watches_, watch);
  }
  if (list != nullptr) {
    list->push_back(watches_, watch);
  }
}

void RangeQueues::watch_blocker(PoolIndex lock, PoolIndex blocker) {
  move_watch(watch_indexes_.get_element(lock), &watches_[get_or_create_watch(blocker)].watchers);
}

void RangeQueues::wake_request(PoolIndex queue, PoolIndex lock) {
  move_watch(watch_indexes_.get_element(lock), get_request(lock).sequence != 0
                                                   ? &queues_[queue].ready_queued
                                                   : &queues_[queue].ready_deferred);
}

void RangeQueues::wake_watchers(PoolIndex queue, PoolIndex lock) {
  if (const PoolIndex watch = watch_indexes_.get_element(lock)) {
    while (const PoolIndex watcher = watches_[watch].watchers.get_front()) {
      wake_request(queue, watches_[watcher].lock);
    }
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
}

void RangeQueues::trim_memory(TrimBudget& budget) {
  ranges_.trim_memory(budget);
  forest_.trim_memory(budget);
  queues_.trim_memory(budget);
  watches_.trim_memory(budget);
  watch_indexes_.trim_memory(budget);
}

}  // namespace interlock
