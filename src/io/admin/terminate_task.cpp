// TerminateQuery: finds the sessions that have a lock of one transaction, and ends them.
#include <algorithm>

#include "admin/lock_scan.hpp"
#include "admin/lock_tasks.hpp"
#include "admin/transaction_log.hpp"
#include "protocol/codec.hpp"

namespace interlock::admin {
namespace {

class TerminateTask final : public QueryTask {
 public:
  TerminateTask(const NodeInspector& inspector, TransactionId transaction)
      : inspector_(inspector), transaction_(transaction) {}

  std::optional<std::string> run_slice() override {
    inspector_.run_on_engine([this](const Engine& engine) { terminate_owners(engine); });
    if (cursor_) {
      return std::nullopt;
    }
    const NodeConfig& node = *inspector_.config.find_node(inspector_.node);
    return encode(TerminationReport{owners_, !node.fence_agent.empty()});
  }

 private:
  void terminate_owners(const Engine& engine) {
    std::vector<LockId> locks;
    cursor_ = engine.scan_locks(cursor_.value_or(0), kSliceSize, [&](const LockDescription& lock) {
      if (lock.transaction != transaction_ || lock.is_orphan) {
        return;
      }
      SessionDescription owner = inspector_.describe_owner(lock.lock);
      if (std::ranges::none_of(owners_, [&](const SessionDescription& other) {
            return other.session_type == owner.session_type && other.session_id == owner.session_id;
          })) {
        owners_.push_back(std::move(owner));
        locks.push_back(lock.lock);
      }
    });
    if (!locks.empty() && locks.size() == owners_.size()) {
      inspector_.log_action("an operator ran `interlock terminate`: " +
                            describe_transaction(inspector_, engine, transaction_).value_or(""));
    }
    for (const LockId lock : locks) {
      inspector_.terminate_owner(lock);
    }
  }

  const NodeInspector& inspector_;
  TransactionId transaction_;
  std::optional<std::uint32_t> cursor_ = 0;
  std::vector<SessionDescription> owners_;
};

}  // namespace

std::unique_ptr<QueryTask> create_task(const NodeInspector& inspector,
                                       const TerminateQuery& query) {
  return std::make_unique<TerminateTask>(inspector, query.transaction);
}

}  // namespace interlock::admin
