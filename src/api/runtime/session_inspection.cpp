#include "runtime/session_inspection.hpp"

namespace interlock::detail {

void report_sessions(const DispatchContext& context, const admin::StatusQuery& query,
                     admin::NodeReport& report) {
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
  const Statistics statistics = engine.get_statistics();
  const std::uint64_t transaction_count =
      statistics.transaction_count + (engine.has_running_recovery() ? 1 : 0);
  // Until then, a transaction may need a lock outside it, such as that of a cached page.
  if (is_quiescing && transaction_count == 0) {
    context.quiesce_phase = QuiescePhase::refusing_locks;
    engine.return_revocable_grants();
  }
  return {.epoch = engine.get_membership().get_view().epoch,
          .transaction_count = transaction_count,
          .lock_count = context.count_client_locks(statistics),
          .is_handing_over = engine.get_handover_progress().has_value()};
}

}  // namespace interlock::detail
