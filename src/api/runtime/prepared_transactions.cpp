// The calls of Node that find a prepared transaction by its global ID.
#include "client/lock_queries.hpp"
#include "posix/cancellation_guard.hpp"
#include "runtime/handle_access.hpp"
#include "runtime/prepared_errors.hpp"
#include "runtime/server_hooks.hpp"

namespace interlock {

Result<Transaction> begin_adoption(Node& node, TransactionId id,
                                   const TransactionOptions& options) {
  using detail::HandleAccess;
  detail::Client& client = HandleAccess::get_client(node);
  const auto target =
      HandleAccess::get_target(client, options.notice_queue, options.notice_context);
  INTERLOCK_RETURN_IF_ERROR(target.get_status());
  auto state = detail::ClientTransaction::begin(client, id, options, *target, /*is_adoption=*/true);
  INTERLOCK_RETURN_IF_ERROR(state.get_status());
  return HandleAccess::make_transaction(*std::move(state));
}

Result<bool> query_prepared_state(Transaction& transaction) {
  const detail::ClientTransaction& state = detail::HandleAccess::get_state(transaction);
  return state.may_be_prepared() ? state.query_prepared_state() : Result(false);
}

namespace {

// The first lock is requested alone, as TXN.ADOPT does. So of two sessions, one gets all locks and
// the other none. Each call has its own limit of 8.5 s, and waits for no holder, so
// default_lock_timeout_ms does not apply.
Status adopt_locks(Transaction& transaction, std::span<const LockSpecification> specifications,
                   std::span<LockId> locks) {
  constexpr std::size_t kMaxLockCountPerCall = 4096;
  for (std::size_t index = 0; index < locks.size();) {
    const std::size_t count = index == 0 ? 1 : std::min(kMaxLockCountPerCall, locks.size() - index);
    INTERLOCK_RETURN_IF_ERROR(describe_takeover_outcome(
        transaction.acquire_all(specifications.subspan(index, count), locks.subspan(index, count),
                                {.timeout = std::chrono::days(1), .adopt_orphan = true})));
    index += count;
  }
  return {};
}

}  // namespace

Status bind_global_id(Transaction& transaction, std::string_view global_id) {
  return detail::HandleAccess::get_state(transaction).bind_global_id(global_id);
}

// It fails only on a stopped node, or on one whose release lacks it.
void finish_adoption(Transaction& transaction) { std::ignore = bind_global_id(transaction, {}); }

Result<std::vector<PreparedTransaction>> Node::list_prepared_transactions(std::string_view prefix) {
  const posix::CancellationGuard cancellation_guard;
  auto entries = detail::run_lock_query(
      *client_, {LockQueryType::list_prepared, {.name = prefix, .is_prefix = true}});
  INTERLOCK_RETURN_IF_ERROR(entries.get_status());
  std::vector<PreparedTransaction> transactions;
  transactions.reserve(entries->size());
  for (LockDetails& entry : *entries) {
    transactions.push_back({std::move(entry.name), entry.transaction, std::move(entry.label),
                            entry.owner, entry.is_orphan, entry.is_retained});
  }
  return transactions;
}

Result<std::vector<LockDetails>> Node::list_prepared_locks(std::string_view global_id) {
  const posix::CancellationGuard cancellation_guard;
  return detail::run_lock_query(*client_, {LockQueryType::list_prepared_locks, {global_id}});
}

// After a failure, the destructor of the handle returns the locks.
Result<AdoptedTransaction> Node::adopt_prepared_transaction(std::string_view global_id,
                                                            const TransactionOptions& options) {
  const posix::CancellationGuard cancellation_guard;
  auto orphans = list_prepared_locks(global_id);
  INTERLOCK_RETURN_IF_ERROR(orphans.get_status());
  INTERLOCK_RETURN_IF_ERROR(check_adoptable(*orphans));
  TransactionOptions joined_options = options;
  joined_options.label = options.label.empty() ? orphans->front().label : options.label;
  Result<Transaction> transaction =
      begin_adoption(*this, orphans->front().transaction, joined_options);
  INTERLOCK_RETURN_IF_ERROR(transaction.get_status());
  INTERLOCK_RETURN_IF_ERROR(bind_global_id(*transaction, global_id));

  std::vector<LockSpecification> specifications;
  for (const LockDetails& orphan : *orphans) {
    specifications.push_back({orphan.name, orphan.held_mode.value_or(Mode::NL), &orphan.range});
  }
  std::vector<LockId> locks(specifications.size());
  INTERLOCK_RETURN_IF_ERROR(adopt_locks(*transaction, specifications, locks));
  const auto held_locks = list_prepared_locks(global_id);
  INTERLOCK_RETURN_IF_ERROR(held_locks.get_status());
  INTERLOCK_RETURN_IF_ERROR(check_adopted_whole(*orphans, *held_locks));
  finish_adoption(*transaction);

  AdoptedTransaction adopted{*std::move(transaction), {}};
  for (std::size_t index = 0; index < locks.size(); ++index) {
    adopted.locks.push_back({std::move((*orphans)[index].name), specifications[index].mode,
                             locks[index], std::move((*orphans)[index].range)});
  }
  return adopted;
}

Result<bool> Node::end_prepared_transaction(std::string_view global_id) {
  const posix::CancellationGuard cancellation_guard;
  const auto locks = detail::run_lock_query(*client_, {LockQueryType::end_prepared, {global_id}});
  INTERLOCK_RETURN_IF_ERROR(describe_takeover_outcome(locks.get_status()));
  return !locks->empty();
}

}  // namespace interlock
