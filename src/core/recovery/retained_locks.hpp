// The locks of departed owners at this master.
#pragma once

#include <tuple>

#include "base/page_containers.hpp"
#include "master/master.hpp"

namespace interlock {

// A departed owner's requests end at once. When its lease has expired, its other locks end unless
// they are retained, and a revocable lock is retained in its upper bound. Retained locks end with
// the owner's recovery, and the recovery handler may adopt them before.
class RetainedLocks {
 public:
  RetainedLocks(NodeContext& context, Master& master, const ReportTable& reports)
      : context_(context), master_(master), reports_(reports) {}

  // An owner has departed, its lease has expired, or it is recovered.
  void begin_scan() { cursor_ = 0; }
  // The restoration of blocking locks goes first, since more requests wait for it.
  bool has_background_work() const { return cursor_ && reports_.have_serving_members_reported(); }
  void run_slice();

  // Whether a departed owner may still use a lock that conflicts with `mode`.
  bool has_unexpired_holder(const Resource& resource, Mode mode) const;
  // If not, an adoption is an ordinary request.
  bool has_adoptable_lock(const Resource& resource, const AcquireMessage& message) const;
  // Refuses, as retryable, each request that waits for a rebuild or a holder on `silent_nodes`,
  // and did so at the previous call too. So a series of short rebuilds refuses nothing. Returns
  // whether it has refused any.
  bool refuse_stalled_requests(NodeMask silent_nodes);

 private:
  using StalledRequestSet = PageHashSet<std::tuple<MemberId, LockId, std::uint32_t>>;

  NodeContext& context_;
  Master& master_;
  const ResourceTable& resources_ = master_.get_resources();
  const LockQueues& queues_ = master_.get_queues();
  const ReportTable& reports_;
  ScanCursor cursor_;
  StalledRequestSet stalled_requests_;
};

}  // namespace interlock
