// The parts of an engine that a change of the membership affects.
#pragma once

#include "keeper/keeper.hpp"
#include "recovery/adopter.hpp"
#include "recovery/keeper_query_client.hpp"
#include "recovery/lock_query_client.hpp"
#include "recovery/serving_roles.hpp"
#include "requester/locator.hpp"
#include "requester/requester.hpp"
#include "requester/retained_lock_client.hpp"

namespace interlock {

struct Roles {
  Requester& requester;
  Locator& locator;
  RetainedLockClient& retained_lock_client;
  ServingRoles& serving;
  Keeper& keeper;
  Adopter& adopter;
  LockQueryClient& query_client;
  KeeperQueryClient& keeper_query_client;
  MemberBarrier& barrier;
};

}  // namespace interlock
