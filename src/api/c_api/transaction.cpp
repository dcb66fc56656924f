// The C API's transactions.
#include "c_api/conversions.hpp"

using namespace interlock;
using namespace interlock::c_api;

interlock_status interlock_node_begin_transaction(interlock_node* node,
                                                  const interlock_transaction_options* options,
                                                  interlock_transaction** transaction) {
  return run_node_handle_call(node, transaction, [&](Node& owner) {
    return owner.begin_transaction(convert_options(options));
  });
}

interlock_status interlock_node_join_transaction(interlock_node* node, interlock_transaction_id id,
                                                 const interlock_transaction_options* options,
                                                 interlock_transaction** transaction) {
  return run_node_handle_call(node, transaction, [&](Node& owner) {
    return owner.join_transaction({id.origin, id.sequence}, convert_options(options));
  });
}

interlock_status interlock_transaction_cancel_requests(interlock_transaction* transaction,
                                                       bool* was_pending) {
  return run_call([&] {
    bool& target = require_pointer(was_pending, "was_pending");
    return store_result(unwrap(transaction).cancel_requests(), [&](bool value) { target = value; });
  });
}

interlock_status interlock_transaction_create_savepoint(interlock_transaction* transaction,
                                                        uint64_t* savepoint) {
  return run_call([&] {
    uint64_t& target = require_pointer(savepoint, "savepoint");
    return store_result(unwrap(transaction).create_savepoint(),
                        [&](Savepoint value) { target = static_cast<uint64_t>(value); });
  });
}

interlock_status interlock_transaction_roll_back_to(interlock_transaction* transaction,
                                                    uint64_t savepoint,
                                                    const interlock_release_options* options) {
  return run_call([&] {
    return unwrap(transaction).roll_back_to(Savepoint{savepoint}, convert_options(options));
  });
}

interlock_status interlock_transaction_end(interlock_transaction* transaction,
                                           const interlock_release_options* options) {
  return run_call([&] { return unwrap(transaction).end(convert_options(options)); });
}

void interlock_transaction_destroy(interlock_transaction* transaction) { delete transaction; }

interlock_status interlock_transaction_get_id(const interlock_transaction* transaction,
                                              interlock_transaction_id* id) {
  return run_call([&] {
    const TransactionId source = unwrap_own(transaction, "transaction").get_id();
    require_pointer(id, "id") = {source.origin, source.sequence};
    return check_node_exists(*transaction);
  });
}

interlock_status interlock_transaction_set_label(interlock_transaction* transaction,
                                                 const char* label, size_t label_size) {
  return run_call(
      [&] { return unwrap(transaction).set_label(make_text(label, label_size, "label")); });
}

interlock_status interlock_transaction_set_victim_cost(interlock_transaction* transaction,
                                                       uint32_t cost) {
  return run_call([&] { return unwrap(transaction).set_victim_cost(cost); });
}

interlock_status interlock_transaction_acquire(interlock_transaction* transaction, const char* name,
                                               size_t name_size, interlock_mode mode,
                                               const interlock_request_options* options,
                                               interlock_lock_id* lock) {
  return run_lock_call(lock, [&] {
    return unwrap(transaction)
        .acquire_range(make_text(name, name_size, "name"), read_range(options), convert_mode(mode),
                       convert_options(options));
  });
}

interlock_status interlock_transaction_acquire_all(
    interlock_transaction* transaction, const interlock_lock_specification* specifications,
    size_t count, const interlock_request_options* options, interlock_lock_id* locks) {
  return run_call([&] {
    return LockList(specifications, count, options, locks)
        .run_request([&](auto requests, auto lock_ids) {
          return unwrap(transaction).acquire_all(requests, lock_ids, convert_options(options));
        });
  });
}

interlock_status interlock_transaction_hold_at_least(interlock_transaction* transaction,
                                                     const char* name, size_t name_size,
                                                     interlock_mode mode,
                                                     const interlock_request_options* options,
                                                     interlock_hold_result* result) {
  return run_hold_call(result, [&] {
    return unwrap(transaction)
        .hold_range_at_least(make_text(name, name_size, "name"), read_range(options),
                             convert_mode(mode), convert_options(options));
  });
}

interlock_status interlock_transaction_attach(interlock_transaction* transaction,
                                              interlock_lock_id lock) {
  return run_call([&] { return unwrap(transaction).attach(LockId{lock}); });
}

interlock_status interlock_transaction_detach(interlock_transaction* transaction,
                                              interlock_lock_id lock) {
  return run_call([&] { return unwrap(transaction).detach(LockId{lock}); });
}
