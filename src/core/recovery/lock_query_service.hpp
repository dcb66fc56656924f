// Answers the queries of any node's LockQueryClient.
#pragma once

#include "keeper/keeper.hpp"
#include "recovery/deferred_tasks.hpp"
#include "recovery/serving_roles.hpp"

namespace interlock {

// The master knows which locks a resource has. Only their owners know the transactions, the actual
// modes of revocable grants, and the locks under a delegation. Neither scans its other locks.
class LockQueryService {
 public:
  LockQueryService(NodeContext& context, ServingRoles& serving, Requester& requester,
                   const Keeper& keeper, DeferredTasks& tasks)
      : context_(context),
        serving_(serving),
        requester_(requester),
        keeper_(keeper),
        tasks_(tasks) {}

  void handle_message(MemberId sender, const ResourceQuery& query);
  void handle_message(MemberId sender, const OwnerQuery& query);

 private:
  // Has the locks on `name` restored, if this node takes it over. Returns false while a query
  // must wait for that.
  bool try_restore_name(const HashedName& name, NodeMask asked_predecessors);
  // Sends the earlier locks of `report` to `origin` if it is full.
  void append_lock(MemberId origin, LockQueryReport& report, ReportedLock lock) const;
  ReportedLock describe_own_lock(PoolIndex lock) const;

  NodeContext& context_;
  ServingRoles& serving_;
  Requester& requester_;
  const Keeper& keeper_;
  DeferredTasks& tasks_;
};

}  // namespace interlock
