// The locks of departed owners at this master.
#pragma once

#include "base/index_set.hpp"
#include "base/page_containers.hpp"
#include "master/master.hpp"

namespace interlock {

// A departed owner's requests end at once. When its lease has expired, its other locks end unless
// they are retained, and a revocable lock is retained in its upper bound. Retained locks end with
// the owner's recovery, and the recovery handler may adopt them before.
//
// These changes take effect per resource: at once if it has a pending request, otherwise before
// its next request, and otherwise in a background scan.
class RetainedLocks {
 public:
  RetainedLocks(NodeContext& context, Master& master, const ReportTable& reports)
      : context_(context), master_(master), reports_(reports) {}

  // An owner has departed, its lease has expired, or it is recovered.
  void begin_scan();
  // Brings the departed owners' locks on `resource` up to date, which may erase it.
  void update_resource(PoolIndex resource);

  bool has_urgent_work() const { return unscanned_request_count_ != 0; }
  void run_urgent_slice();
  // The restoration goes first, since a second failure costs more until it has ended.
  bool has_background_work() const { return cursor_ && reports_.have_serving_members_reported(); }
  void run_background_slice();

  // Whether a departed owner may still use a lock that conflicts with the request.
  bool has_unexpired_holder(const Resource& resource, const AcquireMessage& message) const;
  // If not, an adoption is an ordinary request.
  bool has_adoptable_lock(const Resource& resource, const AcquireMessage& message) const;
  // Begins a scan, unless one is running. It refuses, as retryable, each request that waits for a
  // rebuild or a holder on `silent_nodes`, and did so in the previous scan too. So a series of
  // short rebuilds refuses nothing.
  void begin_stall_scan(NodeMask silent_nodes);
  bool is_scanning_stalls() const { return stall_cursor_.has_value(); }
  void run_stall_slice();
  // The failure has ended.
  void end_stall_scans() {
    stall_cursor_.reset();
    stall_marks_ = {};
    stalled_resources_ = {};
  }

 private:
  void check_for_stall(PoolIndex lock);
  void record_stalled_request(PoolIndex lock);
  bool is_departed(PoolIndex lock) const {
    return !context_.view.contains(queues_.get_lock(lock).owner);
  }
  // Takes O(1).
  bool may_have_departed_lock(const Resource& resource) const;

  NodeContext& context_;
  Master& master_;
  const ResourceTable& resources_ = master_.get_resources();
  const LockQueues& queues_ = master_.get_queues();
  const ReportTable& reports_;
  ScanCursor cursor_;  // Over the locks. While it is empty, every resource is up to date.
  std::uint32_t unscanned_request_count_ = 0;  // The lowest slots of the requests' pool.
  IndexSet updated_resources_;                 // Since begin_scan().
  ScanCursor stall_cursor_;                    // Over the requests.
  NodeMask silent_nodes_ = 0;
  std::uint64_t stall_scan_number_ = 0;
  // By lock: a hash of its request, plus the number of the last scan in which that was stalled.
  SparseArray<std::uint64_t> stall_marks_;
  // Whether all requests are stalled, for the resources with many locks that this scan has met.
  PageHashMap<PoolIndex, bool> stalled_resources_;
};

}  // namespace interlock
