// Decides whether a lockspace may have one more lock, request or transaction on this node.
#pragma once

#include "base/retry_cause.hpp"
#include "protocol/requester_limits.hpp"
#include "protocol/validation.hpp"
#include "requester/lock_table.hpp"

namespace interlock {

// Each lockspace has its quotas to itself, so none can cause a refusal in another. A lowered quota
// ends nothing. A refusal is RetryCause::limit, and is counted. Not thread-safe.
class LockspaceQuotas {
 public:
  LockspaceQuotas(NodeContext& context, const RequesterLimits& limits, LockTable& table)
      : context_(context), configured_limits_(limits), table_(table) {}

  LockspaceLimits get_limits(LockspaceId lockspace) const {
    const LockspaceLimits limits{configured_limits_.max_lock_count,
                                 configured_limits_.max_transaction_count};
    if (context_.view.lockspaces.is_empty()) [[likely]] {
      return limits;
    }
    const LockspaceDefinition& definition = context_.view.lockspaces.definitions[lockspace];
    return {definition.max_lock_count.value_or(limits.max_lock_count),
            definition.max_transaction_count.value_or(limits.max_transaction_count),
            definition.max_pending_request_count.value_or(limits.max_pending_request_count)};
  }

  // A new lock is also a request.
  Status check_new_lock(LockspaceId lockspace) {
    if (const std::uint32_t limit = get_limits(lockspace).max_lock_count;
        table_.get_usage(lockspace).get_quota_lock_count() >= limit) [[unlikely]] {
      return refuse_operation(lockspace, "max_lock_count", limit);
    }
    return check_new_request(lockspace);
  }
  Status check_new_request(LockspaceId lockspace) {
    if (const std::uint32_t limit = get_limits(lockspace).max_pending_request_count;
        table_.get_usage(lockspace).pending_request_count >= limit) [[unlikely]] {
      return refuse_operation(lockspace, "max_pending_request_count", limit);
    }
    return {};
  }
  Status check_new_transaction(LockspaceId lockspace) {
    if (const std::uint32_t limit = get_limits(lockspace).max_transaction_count;
        table_.get_usage(lockspace).transaction_count >= limit) [[unlikely]] {
      return refuse_operation(lockspace, "max_transaction_count", limit);
    }
    return {};
  }

  [[gnu::cold, gnu::noinline]] Status refuse_operation(LockspaceId lockspace,
                                                       std::string_view limit_name,
                                                       std::uint32_t limit) {
    count_refusal(lockspace, RetryCause::limit);
    return make_limit_error(context_.view.lockspaces.get_definition(lockspace).name, limit_name,
                            limit);
  }
  void count_refusal(LockspaceId lockspace, RetryCause cause) {
    count_refusals(context_.statistics, cause);
    table_.get_usage(lockspace).count_refusal(cause);
  }

 private:
  NodeContext& context_;
  const RequesterLimits& configured_limits_;
  LockTable& table_;
};

}  // namespace interlock
