// Does for the simulated applications what the dispatcher does for real ones, and checks the quotas
// against their own records.
#pragma once

#include <deque>

#include "simulator/checks/lockspace_names.hpp"
#include "simulator/scenario/client_records.hpp"

namespace interlock::simulator {

// Whether the node of `table` knows the lockspaces that `model_name` mentions.
bool can_use_name(const LockspaceTable& table, std::string_view model_name);
// Needs can_use_name().
std::string make_engine_name(const LockspaceTable& table, std::string_view model_name);
std::string make_model_name(const LockspaceTable& table, std::string_view engine_name);

// Precedes the request of a new lock that is no adoption, and is given its result.
class QuotaCheck {
 public:
  QuotaCheck(CheckedCluster& cluster, NodeId node, std::string_view model_name,
             const std::deque<ClientLock>& locks);

  // Throws Violation if the request has exceeded a quota of its lockspace, or was refused although
  // that lockspace was below max_lock_count.
  void check_result(const Status& status) const;

 private:
  CheckedCluster& cluster_;
  const LockspaceDefinition* definition_ = nullptr;  // Null if nothing can be checked.
  std::uint32_t lock_count_ = 0;
  std::uint32_t pending_count_ = 0;
  // Whether the engine may still count a lock that the application has ended.
  bool may_have_ending_locks_ = false;
};

}  // namespace interlock::simulator
