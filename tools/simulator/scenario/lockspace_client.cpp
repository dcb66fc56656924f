#include "simulator/scenario/lockspace_client.hpp"

namespace interlock::simulator {

bool can_use_name(const LockspaceTable& table, std::string_view model_name) {
  return std::max(get_model_lockspace(model_name), get_imitated_lockspace(model_name)) <
         table.get_lockspace_count();
}

std::string make_engine_name(const LockspaceTable& table, std::string_view model_name) {
  if (const std::uint32_t lockspace = get_model_lockspace(model_name)) {
    return table.qualify_name(lockspace, model_name.substr(kModelTagSize));
  }
  if (const std::uint32_t lockspace = get_imitated_lockspace(model_name)) {
    model_name.remove_suffix(kModelTagSize);
    return table.qualify_name(kDefaultLockspace, table.qualify_name(lockspace, model_name));
  }
  return table.qualify_name(kDefaultLockspace, model_name);
}

std::string make_model_name(const LockspaceTable& table, std::string_view engine_name) {
  const std::string name(table.remove_tag(engine_name));
  if (const LockspaceId lockspace = table.get_lockspace(engine_name)) {
    return make_model_tag(lockspace) + name;
  }
  const LockspaceId imitated_lockspace = table.get_lockspace(name);
  return imitated_lockspace != 0
             ? std::string(table.remove_tag(name)) + make_model_tag(imitated_lockspace)
             : name;
}

QuotaCheck::QuotaCheck(CheckedCluster& cluster, NodeId node, std::string_view model_name,
                       const std::deque<ClientLock>& locks)
    : cluster_(cluster) {
  const Engine& engine = cluster.get_engine(node);
  const MemberId member = cluster.get_member(node);
  // The model ends the locks of an evicted member before that member knows.
  if (engine.get_lockspaces().is_empty() ||
      !cluster.get_history().get_model().members.at(member).is_live()) {
    return;
  }
  const std::uint32_t lockspace = get_model_lockspace(model_name);
  definition_ = &engine.get_lockspaces().get_definition(lockspace);
  may_have_ending_locks_ = engine.get_next_deadline() <= cluster.read_clock(node) ||
                           engine.has_pending_acknowledgement();
  for (const ClientLock& lock : locks) {
    if (lock.owner == member && lock.exists() && !lock.is_released &&
        get_model_lockspace(lock.model->resource->name) == lockspace) {
      ++lock_count_;
      pending_count_ += lock.is_cancellable() && !lock.model->request->is_cancelled ? 1 : 0;
    }
  }
}

void QuotaCheck::check_result(const Status& status) const {
  if (definition_ == nullptr) {
    return;
  }
  const std::uint32_t max_lock_count = definition_->max_lock_count.value_or(UINT32_MAX);
  if (status.is_ok() &&
      (lock_count_ >= max_lock_count ||
       pending_count_ >= definition_->max_pending_request_count.value_or(UINT32_MAX))) {
    throw Violation("quota", "lockspace {} accepted a lock with lock_count={} pending_count={}",
                    definition_->name, lock_count_, pending_count_);
  }
  if (definition_->max_lock_count && !may_have_ending_locks_ &&
      status.get_message().find("max_lock_count") != std::string::npos) {
    cluster_.increment_counter("outcome", "refused_at_quota");
    if (lock_count_ < max_lock_count) {
      throw Violation("quota", "lockspace {} refused a lock with lock_count={} max_lock_count={}",
                      definition_->name, lock_count_, max_lock_count);
    }
  }
}

}  // namespace interlock::simulator
