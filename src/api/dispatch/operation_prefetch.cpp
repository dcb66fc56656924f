#include "dispatch/operation_prefetch.hpp"

#include <boost/container/static_vector.hpp>

namespace interlock::detail {
namespace {

constexpr std::size_t kPrefetchedOperationCount = 32;

template <typename Value>
using OperationBatch = boost::container::static_vector<Value, kPrefetchedOperationCount>;

}  // namespace

[[gnu::noinline]] void prefetch_upcoming_operations(const Engine& engine, ClientState& client) {
  SessionState* const session = client.reader.get_next_session();
  if (session == nullptr) {
    return;
  }
  OperationBatch<Handle> changed_locks;
  OperationBatch<Handle> ending_transactions;
  OperationBatch<Handle> requesting_transactions;
  const auto add_operation = [&](const Operation& operation) {
    client.bindings.prefetch_record(get_handle_index(operation.lock));
    client.bindings.prefetch_record(get_handle_index(operation.transaction));
    if (operation.type == OperationType::end_transaction) {
      ending_transactions.push_back(operation.transaction);
    } else if (operation.may_end_mode()) {
      changed_locks.push_back(operation.lock);
    } else if (operation.is_request()) {
      requesting_transactions.push_back(operation.transaction);
    }
  };
  session->submissions.visit_upcoming_operations(kPrefetchedOperationCount, add_operation);
  if (changed_locks.size() + ending_transactions.size() + requesting_transactions.size() < 2) {
    return;
  }

  OperationBatch<PoolIndex> locks;
  for (const Handle handle : changed_locks) {
    if (const HandleBinding* const binding = client.find_binding(handle, BindingType::lock)) {
      locks.push_back(binding->engine_index);
    }
  }
  OperationBatch<TransactionHandle> transactions;
  const auto add_transactions = [&](const OperationBatch<Handle>& handles) {
    for (const Handle handle : handles) {
      if (const HandleBinding* const binding =
              client.find_binding(handle, BindingType::transaction)) {
        transactions.push_back(binding->get_transaction());
      }
    }
  };
  add_transactions(ending_transactions);
  const std::size_t ending_count = transactions.size();
  add_transactions(requesting_transactions);
  engine.prefetch_batch({locks.data(), locks.size()}, {transactions.data(), transactions.size()},
                        ending_count, [&client](void* notice_context) {
                          client.bindings.prefetch_record(BindingKey::decode(notice_context).index);
                        });
}

}  // namespace interlock::detail
