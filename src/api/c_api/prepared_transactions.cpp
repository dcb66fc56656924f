// The C API's prepared transactions.
#include "c_api/conversions.hpp"

using namespace interlock;
using namespace interlock::c_api;

interlock_status interlock_transaction_prepare(interlock_transaction* transaction,
                                               const char* global_id, size_t global_id_size) {
  return run_call([&] {
    return unwrap(transaction).prepare(make_text(global_id, global_id_size, "global_id"));
  });
}

interlock_status interlock_queue_prepare_transaction(interlock_queue* queue,
                                                     interlock_transaction* transaction,
                                                     const char* global_id, size_t global_id_size,
                                                     void* context) {
  return run_call([&] {
    return unwrap(queue).prepare_transaction(
        unwrap(transaction), make_text(global_id, global_id_size, "global_id"), context);
  });
}

interlock_status interlock_node_list_prepared_transactions(interlock_node* node, const char* prefix,
                                                           size_t prefix_size,
                                                           interlock_prepared_visitor visit,
                                                           void* context) {
  return run_call([&] {
    require_pointer(visit, "visit");
    return store_result(
        unwrap(node).list_prepared_transactions(make_text(prefix, prefix_size, "prefix")),
        [&](const std::vector<PreparedTransaction>& transactions) {
          for (const PreparedTransaction& source : transactions) {
            const interlock_prepared_transaction target{
                source.global_id.data(),
                source.global_id.size(),
                source.label.data(),
                source.label.size(),
                {source.transaction.origin, source.transaction.sequence},
                convert_incarnation(source.owner),
                source.is_orphan,
                source.is_retained};
            visit(&target, context);
          }
        });
  });
}

interlock_status interlock_node_adopt_prepared_transaction(
    interlock_node* node, const char* global_id, size_t global_id_size,
    const interlock_transaction_options* options, interlock_adopted_lock_visitor visit,
    void* context, interlock_transaction** transaction) {
  return run_node_handle_call(node, transaction, [&](Node& owner) -> Result<Transaction> {
    Result<AdoptedTransaction> adopted = owner.adopt_prepared_transaction(
        make_text(global_id, global_id_size, "global_id"), convert_options(options));
    if (!adopted.is_ok()) {
      return adopted.get_status();
    }
    for (const AdoptedLock& source : adopted->locks) {
      const interlock_adopted_lock target{
          source.name.data(), source.name.size(), static_cast<interlock_lock_id>(source.lock),
          static_cast<interlock_mode>(source.mode), convert_range(source.range)};
      if (visit != nullptr) {
        visit(&target, context);
      }
    }
    return std::move(adopted->transaction);
  });
}

interlock_status interlock_node_end_prepared_transaction(interlock_node* node,
                                                         const char* global_id,
                                                         size_t global_id_size, bool* has_existed) {
  return run_call([&] {
    bool& target = require_pointer(has_existed, "has_existed");
    return store_result(
        unwrap(node).end_prepared_transaction(make_text(global_id, global_id_size, "global_id")),
        [&](bool value) { target = value; });
  });
}
