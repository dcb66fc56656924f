// The requests that take over an orphan or a retained lock, until they go to the master.
#pragma once

#include <map>
#include <set>

#include "recovery/deferred_tasks.hpp"

namespace interlock {

// An adoption first gets a claim from the keeper, and then a grant from the master. The
// RequestCompleter then commits it in the log, and delivers the grant.
class Adopter {
 public:
  // Starts a try-lock in that mode on the guard name of that page, and later reports its outcome.
  using PageProber = std::function<void(std::string_view, Mode, std::function<void(StatusCode)>)>;

  Adopter(NodeContext& context, Requester& requester, DeferredTasks& tasks, PageProber probe_page)
      : context_(context),
        requester_(requester),
        tasks_(tasks),
        probe_page_(std::move(probe_page)) {}

  // Takes a request with is_adoption or RequestOptions::adopt_orphan.
  Result<LockId> request_adoption(const LockRequest& request);

  // The members for which this node's recovery handler may be writing.
  std::vector<MemberId>& get_running_recoveries() { return running_recoveries_; }
  // Adds `departed` to those, for the handlers of all lockspaces.
  void record_recovery_start(MemberId departed);
  // The handler of `lockspace` lists the retained locks of `departed`.
  void record_listing(MemberId departed, LockspaceId lockspace) {
    handlers_[lockspace].last_listed_member = departed;
  }
  // It has completed its part of that recovery, so its adoptions no longer concern `departed`.
  void record_completion(MemberId departed, LockspaceId lockspace) {
    handlers_[lockspace].completed_recoveries.push_back(departed);
  }
  // The application has used `name` as that of a page.
  void record_page(std::string_view name);
  // Whether that handler still holds or awaits a write lock that it has adopted since this node
  // last had no running recovery.
  bool has_adopted_write_lock(LockspaceId lockspace);
  // While it is set, the membership record has no room for the recovery of this member, which each
  // adoption of its handler would need.
  void set_record_full(bool is_record_full) { is_record_full_ = is_record_full; }
  // Counts the handler's adoptions.
  std::uint64_t get_handler_request_count() const { return handler_request_count_; }
  // Whether the first `count` of those have had their outcome.
  bool have_handler_requests_ended(std::uint64_t count);

  bool has_refused_adopters() const { return !publisher_.get_refused_adopters().empty(); }
  void repeat_refused_adoptions();

 private:
  // No lockspace's handler affects what the adoptions of another replace.
  struct HandlerState {
    MemberId last_listed_member = MemberId::none;
    std::vector<MemberId> completed_recoveries;
    std::deque<LockId> adopted_locks;  // Some may have ended.
  };

  // Returns 0 unless the lock still awaits its first grant.
  PoolIndex find_pending_lock(LockId id) const;
  bool is_by_handler(PoolIndex lock) const {
    return !table_.get_request(lock).request.has_flag(kFailIfRetained);
  }
  bool is_blocked_by_local_lock(PoolIndex lock);
  void send_claim(LockId id, PageProbeResult page_probe = PageProbeResult::unknown);
  void classify_page(LockId id, const std::string& name);
  void handle_reply(LockId id, const KeeperReply& reply);
  void send_acquire(PoolIndex lock, bool has_claim);

  NodeContext& context_;
  Requester& requester_;
  DeferredTasks& tasks_;
  const PageProber probe_page_;
  LockTable& table_ = requester_.get_table();
  PersistentLockPublisher& publisher_ = requester_.get_link().get_publisher();
  std::vector<MemberId> running_recoveries_;
  std::map<LockspaceId, HandlerState> handlers_;
  // The latest ones since this node last had no running recovery.
  std::set<std::string> page_names_;
  std::deque<std::set<std::string>::iterator> page_name_order_;
  bool is_record_full_ = false;
  std::uint64_t handler_request_count_ = 0;
  std::deque<LockId> handler_requests_;  // The latest ones, from the oldest that may be pending.
};

}  // namespace interlock
