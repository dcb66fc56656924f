// Who overlaps and who blocks whom, on the resources that have range locks.
#pragma once

#include <deque>
#include <functional>
#include <vector>

#include "lock/holder_lists.hpp"
#include "lock/interval_forest.hpp"
#include "lock/pending_request.hpp"

namespace interlock {

// LockQueues keeps one queue here for a resource from its first range lock until its last lock of
// any kind, and reports every change of its locks. A plain lock has the whole range.
//
// A request is examined again only when it may have become decidable. It *watches* one lock that
// blocks it, and becomes *ready* when that lock changes.
//
// Invariant: a request is ready, watches a lock that blocks it, is excluded, or waits for
// wake_request().
//
// A lock that needs no further notice or report is in another tree than one that may need it. So
// no request visits a lock that an earlier request has already dealt with.
//
// Each operation takes O(log n) for every lock that it examines. Not thread-safe.
class RangeQueues {
 public:
  // A lock is `held` in its held mode, and in one of the others while it has a request. An
  // `unqueued` request is deferred or suspended, and counts with its combined mode.
  enum class Role : std::uint8_t { held, converting, waiting, unqueued };

  RangeQueues(const Pool<MasterLock>& locks, const Pool<PendingRequest>& requests)
      : locks_(locks), requests_(requests) {}

  RangeView get_range(PoolIndex lock) const { return ranges_.get_range(lock); }

  PoolIndex create_queue() { return queues_.allocate(); }
  void destroy_queue(PoolIndex queue) { queues_.free(queue); }
  bool has_range_lock(PoolIndex queue) const { return queues_[queue].range_lock_count != 0; }

  // Needs a lock that neither holds nor requests a mode.
  void set_range(PoolIndex queue, PoolIndex lock, RangeView range);
  // These follow the change that they add, and precede the one that they remove.
  void add_holder(PoolIndex queue, PoolIndex lock);
  void remove_holder(PoolIndex queue, PoolIndex lock);
  void add_request(PoolIndex queue, PoolIndex lock);
  void remove_request(PoolIndex queue, PoolIndex lock);
  // Follows the removal of the lock's mode and request.
  void remove_lock(PoolIndex queue, PoolIndex lock);

  // Returns a lock that overlaps `range`, has `role` in one of `modes` and `matches`, or 0. A
  // request must also have a position below `sequence`. `matches` must not change the queue.
  template <typename Predicate>
  PoolIndex find_lock(PoolIndex queue, Role role, RangeView range, ModeMask modes,
                      std::uint64_t sequence, Predicate&& matches) const {
    const auto [first_partition, last_partition] = kRolePartitions[static_cast<std::size_t>(role)];
    for (; modes != 0; modes &= modes - 1) {
      const auto& trees = queues_[queue].trees[std::countr_zero(modes)];
      for (std::size_t partition = first_partition; partition <= last_partition; ++partition) {
        if (const PoolIndex lock =
                forest_.find_record(trees[partition], range, sequence, matches)) {
          return lock;
        }
      }
    }
    return 0;
  }
  // The same for any lock but `lock` that overlaps it.
  PoolIndex find_other_lock(PoolIndex queue, Role role, PoolIndex lock, ModeMask modes,
                            std::uint64_t sequence = UINT64_MAX) const {
    return find_lock(queue, role, get_range(lock), modes, sequence,
                     [lock](PoolIndex other) { return other != lock; });
  }
  bool overlaps_queued_request(PoolIndex queue, PoolIndex lock, Mode mode) const {
    return find_other_lock(queue, Role::waiting, lock, get_mode_bit(mode)) != 0 ||
           find_other_lock(queue, Role::converting, lock, get_mode_bit(mode)) != 0;
  }
  // Calls visit(other) for each lock that find_other_lock() could return.
  template <typename Visitor>
  void visit_other_locks(PoolIndex queue, Role role, PoolIndex lock, ModeMask modes,
                         Visitor&& visit) const {
    find_lock(queue, role, get_range(lock), modes, UINT64_MAX, [&](PoolIndex other) {
      if (other != lock) {
        visit(other);
      }
      return false;
    });
  }

  // Returns a queued request that overlaps the queued request of `lock`, is served before it and
  // `matches`, or 0. See LockQueues::find_next_request() for kBehindWrites.
  template <typename Predicate>
  PoolIndex find_request_ahead(PoolIndex queue, PoolIndex lock, Predicate&& matches) const {
    const RangeView range = get_range(lock);
    const std::uint64_t sequence = get_request(lock).sequence;
    if (locks_[lock].held_mode) {
      return find_lock(queue, Role::converting, range, kAllModesMask, sequence, matches);
    }
    if (const PoolIndex waiter =
            find_lock(queue, Role::waiting, range, kAllModesMask, sequence, matches)) {
      return waiter;
    }
    const std::uint64_t last_sequence = std::max(sequence, get_watch(lock).conversion_sequence);
    return find_lock(queue, Role::converting, range, kAllModesMask, UINT64_MAX,
                     [&](PoolIndex converter) {
                       const PendingRequest& conversion = get_request(converter);
                       return (!conversion.request.has_flag(kBehindWrites) ||
                               conversion.sequence <= last_sequence) &&
                              matches(converter);
                     });
  }
  // Returns a deferred request in one of `modes` that overlaps `lock` and precedes `sequence`, or
  // 0.
  PoolIndex find_deferred_lock(PoolIndex queue, PoolIndex lock, ModeMask modes,
                               std::uint64_t sequence = UINT64_MAX) const;
  // Returns the position of the last conversion that overlaps the queued new request of `lock`, or
  // 0. The request then stays behind every overlapping conversion up to that position.
  std::uint64_t fix_conversion_sequence(PoolIndex queue, PoolIndex lock);

  // Calls notify(holder) for each holder that blocks `mode` in `range` and `is_selected`, unless an
  // earlier call has found `mode` in its notified_modes. `notify` must add it there. Returns the
  // number of calls, which is at most `max_count`.
  std::uint64_t notify_blockers(PoolIndex queue, RangeView range, Mode mode,
                                std::uint64_t max_count,
                                const std::function<bool(PoolIndex)>& is_selected,
                                const std::function<void(PoolIndex)>& notify);
  // Marks the conversion sequence of each queued new range request that overlaps `converter` as
  // outdated, until the next fix_conversion_sequence().
  void mark_overtaken_waiters(PoolIndex queue, PoolIndex converter);
  // Of all queues. May be true although none is left.
  bool has_overtaken_waiters() const { return !overtaken_waiters_.empty(); }
  // Needs has_overtaken_waiters(). Returns the lock of the oldest mark, or 0 if that has ended.
  PoolIndex take_overtaken_waiter();

  // Returns the locks of those `requests` that `is_blocked`, that conflict with one of `holders`,
  // or that are queued behind such a request. Both are locks of one queue. Takes O(n log n).
  std::vector<PoolIndex> find_blocked_requests(
      std::span<const PoolIndex> holders, std::vector<PoolIndex> requests,
      const std::function<bool(PoolIndex)>& is_blocked) const;

  bool has_ready_queued(PoolIndex queue) const { return !queues_[queue].ready_queued.is_empty(); }
  // These return the lock of a ready request, which then waits for wake_request(), or 0.
  PoolIndex take_ready_queued(PoolIndex queue) { return take_ready(queues_[queue].ready_queued); }
  PoolIndex take_ready_deferred(PoolIndex queue) {
    return take_ready(queues_[queue].ready_deferred);
  }
  // These two need a request that one of those has just returned, and the second a queued one.
  void watch_blocker(PoolIndex lock, PoolIndex blocker);
  void exclude_request(PoolIndex queue, PoolIndex lock) {
    move_watch(watch_indexes_.get_element(lock), &queues_[queue].excluded);
  }
  void wake_excluded_requests(PoolIndex queue) {
    append_watches(queues_[queue].ready_queued, queues_[queue].excluded);
  }
  void wake_request(PoolIndex queue, PoolIndex lock);

  std::uint64_t get_visited_node_count() const {
    return forest_.get_visited_node_count() + scratch_forest_.get_visited_node_count();
  }
  void clear();
  void trim_memory(TrimBudget& budget);

 private:
  // A holder in the partition with this index has had at least these notices.
  static constexpr std::array<ModeMask, 7> kNotifiedModeSets{
      0,
      get_modes_up_to(Mode::CR),
      get_modes_up_to(Mode::CW),
      get_modes_up_to(Mode::PR),
      get_modes_up_to(Mode::CW) | get_modes_up_to(Mode::PR),
      get_modes_up_to(Mode::PW),
      kAllModesMask};
  static constexpr std::size_t kConverting = kNotifiedModeSets.size();
  static constexpr std::size_t kReportedWaiting = kConverting + 1;
  static constexpr std::size_t kOtherWaiting = kConverting + 2;  // Plain or overtaken.
  static constexpr std::size_t kUnqueued = kConverting + 3;
  // By role: its first and its last partition.
  static constexpr std::array<std::pair<std::size_t, std::size_t>, 4> kRolePartitions{
      {{0, kConverting - 1},
       {kConverting, kConverting},
       {kReportedWaiting, kOtherWaiting},
       {kUnqueued, kUnqueued}}};

  // Of a lock that has had a request or a watcher.
  struct Watch {
    PoolIndex lock = 0;
    ListLinks links;
    bool is_linked = false;
    IndexList<Watch> queued_watchers;
    IndexList<Watch> deferred_watchers;
    // Only the front of a list points to it, so that a whole list moves in O(1).
    IndexList<Watch>* list = nullptr;
    std::uint64_t conversion_sequence = 0;
    bool is_overtaken = false;  // conversion_sequence is outdated.
  };

  struct Queue {
    // By mode and partition.
    std::array<std::array<IntervalForest::Tree, kUnqueued + 1>, kModeCount> trees{};
    // The queued conversions without kBehindWrites. The last one has the lowest rank.
    IntervalForest::Tree overtaking_conversions = 0;
    IndexList<Watch> ready_queued;
    IndexList<Watch> ready_deferred;
    IndexList<Watch> excluded;  // Queued, and blocked by no recorded lock.
    std::uint32_t range_lock_count = 0;
  };

  const PendingRequest& get_request(PoolIndex lock) const {
    return requests_[locks_[lock].request];
  }
  IntervalForest::Tree& get_tree(PoolIndex queue, std::size_t partition, Mode mode) {
    return queues_[queue].trees[get_mode_index(mode)][partition];
  }
  // These two need a lock with a request.
  bool is_overtaking_conversion(PoolIndex lock) const;
  void set_overtaken(PoolIndex queue, PoolIndex lock, bool is_overtaken);
  // Returns the records of `tree` that overlap `lock`, apart from `lock`.
  std::vector<PoolIndex> collect_overlapping_locks(IntervalForest::Tree tree, PoolIndex lock) const;
  IntervalForest::Tree& get_request_tree(PoolIndex queue, PoolIndex lock);
  // Needs a lock with a request.
  const Watch& get_watch(PoolIndex lock) const {
    return watches_[watch_indexes_.get_element(lock)];
  }
  PoolIndex get_or_create_watch(PoolIndex lock);
  // `list` may be null.
  void move_watch(PoolIndex watch, IndexList<Watch>* list);
  void append_watches(IndexList<Watch>& list, IndexList<Watch>& source);
  void wake_watchers(PoolIndex queue, PoolIndex lock);
  PoolIndex take_ready(const IndexList<Watch>& list);

  const Pool<MasterLock>& locks_;
  const Pool<PendingRequest>& requests_;
  RangeStore ranges_;
  IntervalForest forest_{ranges_};
  mutable IntervalForest scratch_forest_{ranges_};  // Empty between calls.
  Pool<Queue> queues_;
  Pool<Watch> watches_;
  SparseArray<PoolIndex> watch_indexes_;         // By lock.
  SparseArray<std::uint8_t> holder_partitions_;  // By lock.
  std::deque<PoolIndex> overtaken_waiters_;      // Contains each marked lock, and possibly others.
};

}  // namespace interlock
