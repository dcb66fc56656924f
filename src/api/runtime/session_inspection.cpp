#include "runtime/session_inspection.hpp"

namespace interlock::detail {

namespace {

admin::LockspaceReport report_lockspace(const DispatchContext& context, LockspaceId lockspace) {
  const Engine& engine = context.engine;
  LockspaceUsage usage = engine.get_lockspace_usage(lockspace);
  context.active_sessions.add_usage(lockspace, usage);
  const LockspaceLimits limits = engine.get_lockspace_limits(lockspace);
  return {.name = engine.get_lockspaces().get_definition(lockspace).name,
          .lock_count = usage.get_quota_lock_count(),
          .max_lock_count = limits.max_lock_count,
          .transaction_count = usage.transaction_count,
          .max_transaction_count = limits.max_transaction_count,
          .pending_request_count = usage.pending_request_count,
          .max_pending_request_count = limits.max_pending_request_count,
          .orphan_count = usage.guard_count,
          .request_count = usage.request_count,
          .deadlock_count = usage.deadlock_count,
          .timeout_count = usage.timeout_count,
          .retryable_count = usage.retryable_count,
          .limit_refusal_count = usage.limit_refusal_count,
          .dispatch_time = context.fair_share.get_used_time(lockspace),
          .is_thrashing = engine.is_thrashing(lockspace)};
}

}  // namespace

void report_sessions(const DispatchContext& context, const admin::StatusQuery& query,
                     admin::NodeReport& report) {
  for (LockspaceId lockspace = 0; lockspace < context.engine.get_lockspaces().get_lockspace_count();
       ++lockspace) {
    report.lockspaces.value.push_back(report_lockspace(context, lockspace));
  }
  report.statistics.push_back(
      {"not_member_refusal_count", context.active_sessions.get_not_member_refusal_count()});
  report.is_quiescing.value = context.quiesce_phase != QuiescePhase::none;
  if (!query.includes_keys) {
    return;
  }
  std::array<admin::AttachedProcesses, 2> groups{
      {{.layout_version = kMinLayoutVersion},
       {.layout_version = kLayoutVersion, .is_current = true}}};
  for (const std::unique_ptr<ClientState>& client : context.clients) {
    if (client != nullptr && client->is_attached() && !client->is_closed) {
      auto& group = groups[client->channel->header.layout_version == kLayoutVersion ? 1 : 0];
      if (group.process_count++ == 0) {
        group.first_process_id = client->process_id;
      }
    }
  }
  std::ranges::copy_if(groups, std::back_inserter(report.attached_processes.value),
                       &admin::AttachedProcesses::process_count);
}

admin::QuiesceReport set_quiescing(DispatchContext& context, NodeLog& log, bool is_quiescing) {
  if (is_quiescing != (context.quiesce_phase != QuiescePhase::none)) {
    log.log_operator_action(is_quiescing ? "an operator ran `interlock quiesce`"
                                         : "an operator ran `interlock unquiesce`");
    context.quiesce_phase = is_quiescing ? QuiescePhase::refusing_transactions : QuiescePhase::none;
    context.publish_leaving_flag();
  }
  Engine& engine = context.engine;
  if (is_quiescing) {
    engine.begin_handover();
  } else if (!context.is_leaving) {
    engine.cancel_handover();
  }
  const Statistics statistics = engine.get_statistics();
  const std::uint64_t transaction_count =
      statistics.transaction_count + (engine.has_running_recovery() ? 1 : 0);
  const bool has_unwritten_page = engine.has_unwritten_page();
  // Until then, a transaction or the write of a page may need a lock outside any transaction.
  if (is_quiescing && transaction_count == 0 && !has_unwritten_page) {
    context.quiesce_phase = QuiescePhase::refusing_locks;
    engine.return_revocable_grants();
  }
  return {.epoch = engine.get_membership().get_view().epoch,
          .transaction_count = transaction_count,
          .lock_count = context.count_locks_in_use(statistics),
          .is_handing_over = engine.get_handover_progress().has_value(),
          .has_unwritten_page = has_unwritten_page};
}

}  // namespace interlock::detail
