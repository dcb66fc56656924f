#include "simulator/scenario/scripted_cluster.hpp"

namespace interlock::simulator {

ScriptedCluster::ScriptedCluster(const ClusterOptions& options)
    : CheckedCluster(options), random_(options.seed) {
  start_cluster();
  wait_until_stable();
}

ClientLock& ScriptedCluster::request_lock(ClientTransaction& transaction, std::string_view name,
                                          Mode mode, const RequestOptions& options) {
  return *client_.request_lock(get_node(transaction.owner), &transaction, name, mode, options);
}

ClientLock& ScriptedCluster::acquire_lock(ClientTransaction& transaction, std::string_view name,
                                          Mode mode) {
  ClientLock& lock = request_lock(transaction, name, mode);
  wait_until([&] { return lock.outcome == StatusCode::ok; });
  return lock;
}

ClientLock& ScriptedCluster::queue_lock(ClientTransaction& transaction, std::string_view name,
                                        Mode mode) {
  ClientLock& lock = request_lock(transaction, name, mode);
  wait_until([&] { return lock.is_queued(); });
  return lock;
}

void ScriptedCluster::queue_conversion(ClientLock& lock, Mode mode) {
  client_.request_conversion(lock, mode);
  wait_until([&] { return lock.is_queued(); });
}

StatusCode ScriptedCluster::try_lock(NodeId node, std::string_view name, Mode mode) {
  ClientTransaction& transaction = begin_transaction(node);
  const StatusCode outcome =
      wait_for_outcome(request_lock(transaction, name, mode, {.no_wait = true}));
  client_.end_transaction(transaction, {.acknowledge = true});
  wait_until([this] { return !client_.has_unanswered_query(); });
  return outcome;
}

StatusCode ScriptedCluster::wait_for_outcome(const ClientLock& lock) {
  wait_until([&] { return lock.outcome.has_value(); });
  return lock.outcome.value_or(StatusCode::ok);
}

void ScriptedCluster::wait_until(const std::function<bool()>& condition) {
  if (!get_scheduler().run_until(condition, 30s)) {
    throw Violation("script", "a condition did not become true within 30 s");
  }
}

std::optional<NodeId> ScriptedCluster::get_master(const ClientLock& lock) const {
  return describe_lock(get_node(lock.owner), lock.id).master;
}

}  // namespace interlock::simulator
