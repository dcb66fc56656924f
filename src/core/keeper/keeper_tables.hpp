// The keeper's state once it has loaded the log, and the result of one request on it.
#pragma once

#include "keeper/guard_placer.hpp"

namespace interlock {

struct KeeperTables {
  KeeperTables(NodeContext& node_context, Requester& requester, LockStore& lock_store)
      : context(node_context), store(lock_store), guards(context, requester, store, custody) {}

  NodeContext& context;
  LockStore& store;
  CustodyTable custody{context, store};
  GuardPlacer guards;
  std::uint64_t visited_count = 0;  // Of locks, by all requests. It ends a slice.
};

// What a request leaves to do once the log is durable. The reply follows the rest.
struct RequestEffects {
  struct EndedGuard {
    LockId guard = LockId::none;
    bool invalidates_value = false;
  };

  // Takes the guard of `lock`, if it has one.
  void end_guard(KeeperTables& tables, PoolIndex lock, bool invalidates_value) {
    if (const LockId guard = tables.guards.take_guard(lock); guard != LockId::none) {
      ended_guards.push_back({guard, invalidates_value});
    }
  }

  KeeperReply reply;
  std::vector<EndedGuard> ended_guards;
  std::vector<std::pair<StoredId, Adoption>> new_orphans;  // Each with its last holder's lock.
};

// Each of these two decides one request, and leaves the commit of its changes to the caller.
RequestEffects select_claim(KeeperTables& tables, MemberId sender, const ClaimRequest& request);
RequestEffects answer_query(KeeperTables& tables, const KeeperQuery& query);

}  // namespace interlock
