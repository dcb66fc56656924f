// The locks that the nodes reported in one round, grouped by transaction and by resource.
//
// Accepts any entries: once a lock is a wait, later reports of it are ignored. Every wait must be
// added before the first hold. Each addition costs O(1).
#pragma once

#include "base/member_id.hpp"
#include "base/page_containers.hpp"
#include "deadlock/messages.hpp"

namespace interlock::deadlock {

inline constexpr std::uint32_t kNoIndex = UINT32_MAX;

struct ReportedLock {
  LockVersion lock;
  NodeId node = 0;
  std::uint32_t transaction_index = 0;
  std::uint32_t resource_index = 0;
  bool is_excluded = false;  // It has no part in the wait-for graph.
  std::optional<Mode> held_mode;
  bool has_request = false;           // It is a wait, unless reduce_to_hold() has followed.
  Mode requested_mode = Mode::NL;     // Only for a wait.
  bool has_several_blockers = false;  // Only for a wait.
  std::uint32_t range_index = 0;      // 0 for a plain lock.
  std::uint64_t sequence = 0;         // Only for a wait.
  WallTime queued_time;               // Only for a wait.
  WallTime dispatch_time;             // Only for a wait.
  // The latest cancel of another request on a cycle with this one, or 0. See SurvivorTable.
  WallTime survival_time;
};

struct ReportedRange {
  EncodedRange range;
  // A new request is behind the conversions up to this position. See WaitRecord.
  std::uint64_t conversion_sequence = UINT64_MAX;

  bool operator==(const ReportedRange&) const = default;
};

// Combines the reported parts: the highest cost, the sum of locks and the earliest first request.
struct ReportedTransaction {
  TransactionId id;
  std::uint64_t victim_cost = 0;  // See WaitTable::spare_transaction().
  WallTime first_request_time;
  std::uint32_t lock_count = 0;
  std::uint32_t first_part_index = 0;
  NodeId first_node = 0;  // Of that part.
};

struct ReportedResource {
  std::uint32_t lock_count = 0;
  bool has_ranges = false;
  // The highest value among its conversions. A new request with a lower sequence has been granted.
  std::uint64_t first_waiter_sequence = 0;
};

class WaitTable {
 public:
  void reserve_locks(std::size_t wait_count, std::size_t hold_count);
  void add_wait(NodeId node, const WaitEntry& entry);
  // Ignores a lock whose transaction has no wait. If its resource has none, only its part of the
  // transaction counts: the requests that it blocks may be omitted leaf waits.
  void add_hold(NodeId node, const LockEntry& entry);
  void exclude_lock(std::uint32_t index) { locks_[index].is_excluded = true; }
  void raise_survival_time(std::uint32_t index, WallTime time) {
    locks_[index].survival_time = std::max(locks_[index].survival_time, time);
  }
  // Raises the victim cost of transaction `index` above that of each one that is not spared.
  void spare_transaction(std::uint32_t index) {
    transactions_[index].victim_cost |= std::uint64_t{1} << 32;
  }
  // Removes the lock's request, and limits its held mode to `mode`. That adds no edge to the
  // wait-for graph. Returns whether the lock has changed.
  bool reduce_to_hold(std::uint32_t index, Mode mode);

  // Returns the index of the wait with the node, ID and version of `lock`, or kNoIndex.
  std::uint32_t find_wait(const ReportedLock& lock) const;
  // The first get_wait_count() locks are the waits.
  const HugePageVector<ReportedLock>& get_locks() const { return locks_; }
  const ReportedRange& get_range(const ReportedLock& lock) const {
    return ranges_[lock.range_index];
  }
  std::uint32_t get_wait_count() const { return wait_count_; }
  const HugePageVector<ReportedTransaction>& get_transactions() const { return transactions_; }
  const HugePageVector<ReportedResource>& get_resources() const { return resources_; }

 private:
  void add_part(NodeId node, const TransactionEntry& part, std::uint32_t transaction_index);
  ReportedLock& append_lock(NodeId node, const LockEntry& entry, std::uint32_t transaction_index,
                            std::uint32_t resource_index);

  HugePageVector<ReportedLock> locks_;
  std::uint32_t wait_count_ = 0;
  std::vector<ReportedRange> ranges_{1};
  HugePageVector<ReportedTransaction> transactions_;
  HugePageVector<ReportedResource> resources_;
  HugePageHashMap<std::pair<NodeId, LockId>, std::uint32_t> wait_indexes_;
  HugePageHashMap<std::pair<std::uint64_t, std::uint64_t>, std::uint32_t> transaction_indexes_;
  HugePageHashMap<std::uint64_t, std::uint32_t> resource_indexes_;
  // The nodes of each part but the first, by transaction index and part index.
  HugePageHashMap<std::pair<std::uint32_t, std::uint32_t>, NodeMask> part_nodes_;
};

}  // namespace interlock::deadlock
