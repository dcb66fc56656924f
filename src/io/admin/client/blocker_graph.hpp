// Who blocks whom, from the waits and holders that the nodes report. Free of I/O.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "admin/messages.hpp"
#include "lock/mode.hpp"

namespace interlock::admin {

// A held lock, and the part of a queue that it blocks. Queues are FIFO, so that part extends from
// the first waiter whose mode conflicts to the end. Among ranges, it consists of the waiters that
// conflict with the lock, and of those that overlap an earlier one of that part.
struct Blockage {
  std::size_t resource_index = 0;
  std::size_t holder_index = 0;
  std::size_t first_waiter_index = 0;
};

struct ContendedResource {
  std::string name;
  bool has_ranges = false;
  std::vector<LockEntry> waiters;  // In queue order.
  // A sample: those of transactions that do not wait come first, and then the oldest.
  std::vector<LockEntry> holders;
  std::map<Mode, std::uint64_t> holder_counts;  // Of all holders that conflict with a waiter.
};

// A transaction that blocks others and waits for nothing.
struct RootBlocker {
  std::vector<Blockage> blockages;  // The one with the most direct waiters first.
  std::uint64_t blocked_count = 0;  // Requests that wait for it, directly or not.
};

// Usage: construct it from the waits, send make_holders_query() to the nodes, and pass their
// answers to set_holders().
class BlockerGraph {
 public:
  explicit BlockerGraph(std::vector<LockEntry> waits);

  // `limit` is the size of each node's sample of a resource's holders.
  HoldersQuery make_holders_query(std::uint32_t limit) const;
  // Whether that query had to omit names or transactions.
  bool exceeds_query_bound() const;
  void set_holders(std::vector<HolderList> lists);

  const std::vector<ContendedResource>& get_resources() const { return resources_; }
  const LockEntry& get_holder(const Blockage& blockage) const;
  bool is_waiting(TransactionId transaction) const { return waiting_.contains(transaction); }
  const std::vector<Blockage>& get_blockages(TransactionId transaction) const;
  // Those that block the most requests first, and then the oldest.
  std::vector<RootBlocker> list_root_blockers() const;

 private:
  // The first waiter for each mode, and the second in case the first is the holder's own
  // conversion.
  using ModeIndexes = std::array<std::vector<std::size_t>, kModeCount>;

  void link_holders(std::size_t resource_index);
  void link_range_holders(std::size_t resource_index);
  void link_waiters(std::size_t resource_index);
  std::uint64_t count_blocked_requests(std::vector<Blockage> pending) const;
  // Marks the waiters of `blockage` in `is_counted`, and appends the blockages of their
  // transactions. Returns how many were not marked yet.
  std::uint64_t count_range_waiters(const Blockage& blockage, std::vector<bool>& is_counted,
                                    std::vector<Blockage>& pending) const;

  std::vector<ContendedResource> resources_;  // In name order.
  std::set<TransactionId> waiting_;
  std::map<TransactionId, std::vector<Blockage>> blockages_;
  // For each resource: the blockages of its waiters' transactions, by descending waiter index. Of
  // those that block the same part of a queue, only the first remains.
  std::vector<std::vector<std::pair<std::size_t, Blockage>>> waiter_blockages_;
};

}  // namespace interlock::admin
