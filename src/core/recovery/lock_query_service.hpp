// Answers the queries of any node's LockQueryClient.
#pragma once

#include <map>

#include "keeper/keeper.hpp"
#include "protocol/barrier_window.hpp"
#include "recovery/deferred_tasks.hpp"
#include "recovery/serving_roles.hpp"

namespace interlock {

// The master knows which locks a resource has. Only their owners know the transactions, the actual
// modes of revocable grants, and the locks under a delegation. Neither scans its other locks.
class LockQueryService {
 public:
  LockQueryService(NodeContext& context, ServingRoles& serving, Requester& requester,
                   const Keeper& keeper, MemberBarrier& barrier, DeferredTasks& tasks)
      : context_(context),
        serving_(serving),
        requester_(requester),
        keeper_(keeper),
        barrier_(barrier),
        tasks_(tasks) {}

  void handle_message(MemberId sender, const ResourceQuery& query);
  void handle_message(MemberId sender, const OwnerQuery& query);

 private:
  struct ListedLock {
    LockId id = LockId::none;
    bool is_persistent = false;
  };
  // The locks that a resource had when its query arrived, as far as they have not been passed on.
  struct ResourceReport {
    std::uint32_t epoch = 0;
    MonotonicTime start_time;
    MemberId origin = MemberId::none;
    PoolIndex resource = 0;
    std::string name;
    LockQueryReport report;
    std::uint32_t owner_part_count = 0;
    std::vector<PageVector<ListedLock>> locks;  // By owner.
    PageVector<PoolIndex> retained_locks;
  };
  // The answer to one OwnerQuery.
  struct OwnerReport {
    MemberId origin = MemberId::none;
    LockQueryReport report;
    MonotonicTime start_time;
    PageVector<LockId> locks;
    std::size_t described_count = 0;
    std::vector<LockId> persistent_locks;
  };

  // For the queries that need more than one message. A slow member delays only what it receives.
  struct Receiver {
    BarrierWindow window;
    std::deque<OwnerReport> owner_reports;  // Unless it is empty, a task continues them.
  };

  Receiver& get_receiver(NodeId node);
  bool is_window_full(NodeId node) const;
  // Describes as many locks as the budget allows, and returns whether the answer is complete.
  bool continue_report(OwnerReport& owner_report);
  void continue_reports(NodeId origin);
  void schedule_continuation(bool is_blocked, DeferredTasks::Task task) {
    is_blocked ? tasks_.schedule_retry(std::move(task)) : tasks_.schedule_task(std::move(task));
  }
  void record_sent(NodeId node, std::size_t byte_count);
  // Whether a lock that another member has listed can have passed to a guard or an adopter.
  bool may_have_replaced_lock() const;
  void list_locks(ResourceReport& resource_report);
  // Sends one part with the last locks of `node`.
  void send_owner_query(ResourceReport& resource_report, NodeId node, std::string_view name);
  // Passes on as many as the budget allows, and then schedules itself.
  void continue_resource_report(ResourceReport resource_report);
  // Has the locks on `name` restored, if this node takes it over. Returns false while a query
  // must wait for that.
  bool try_restore_name(const HashedName& name, NodeMask asked_predecessors);
  // Sends the earlier locks of `report` to `origin` if it is full.
  void append_lock(MemberId origin, LockQueryReport& report, ReportedLock lock);
  // Sends and clears its locks.
  void send_report(MemberId origin, LockQueryReport& report);
  ReportedLock describe_own_lock(PoolIndex lock) const;

  NodeContext& context_;
  ServingRoles& serving_;
  Requester& requester_;
  const Keeper& keeper_;
  MemberBarrier& barrier_;
  DeferredTasks& tasks_;
  std::map<NodeId, Receiver> receivers_;  // Entries stay, since barriers refer to them.
};

}  // namespace interlock
