// A master's answers about its retained locks.
#pragma once

#include "protocol/retained_lock_messages.hpp"
#include "recovery/retained_locks.hpp"
#include "recovery/takeover.hpp"

namespace interlock {

// Serves the recovery handler's queries, and reports each request with kFailIfRetained that waits
// for a recovery. A query waits until this master knows all its retained locks.
class RetainedLockService {
 public:
  RetainedLockService(NodeContext& context, Master& master, const ReportTable& reports,
                      const RetainedLocks& retained_locks, const Takeover& takeover)
      : context_(context),
        master_(master),
        reports_(reports),
        retained_locks_(retained_locks),
        takeover_(takeover) {}

  void handle_query(MemberId sender, const RetainedLockQuery& query) {
    queries_.emplace_back(sender, query);
  }
  bool has_queries() const { return !queries_.empty(); }
  bool has_urgent_work() const;
  void run_urgent_slice();

 private:
  // The part of a resource that waits for a recovery.
  struct Blockage {
    ModeMask modes = 0;
    // The positions of the first queued conversion and new request for one of `modes`.
    std::uint64_t conversion_sequence = UINT64_MAX;
    std::uint64_t waiter_sequence = UINT64_MAX;
  };

  bool can_answer_query() const;
  bool can_check_requests() const;
  void answer_query(MemberId sender, const RetainedLockQuery& query);
  void check_requests();
  // Whether a failed incarnation may have had any lock on `resource`.
  bool may_lack_retained_lock(const Resource& resource) const;
  bool is_awaiting_recovery(const MasterLock& holder) const;
  Blockage find_blockage(PoolIndex resource) const;
  // For a resource with ranges, all of whose requests it checks.
  void check_range_requests(PoolIndex resource);
  bool can_fail_request(PoolIndex lock) const;
  void report_conflict(PoolIndex lock);

  NodeContext& context_;
  Master& master_;
  const ResourceTable& resources_ = master_.get_resources();
  const LockQueues& queues_ = master_.get_queues();
  const ReportTable& reports_;
  const RetainedLocks& retained_locks_;
  const Takeover& takeover_;
  std::deque<std::pair<MemberId, RetainedLockQuery>> queries_;
  std::uint64_t checked_version_ =
      0;  // Of `reports_`, at the start of the latest scan of requests.
  ScanCursor request_cursor_;
  std::set<PoolIndex> scanned_range_resources_;  // Of that scan.
};

}  // namespace interlock
