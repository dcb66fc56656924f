// Makes every call of the public API on a client that has stopped.
#pragma once

#include "runtime/testing/cluster_fixture.hpp"

namespace interlock {

// `transaction` was running when `node` stopped.
inline void expect_fenced_calls(Node& node, CompletionQueue& queue, Transaction& transaction,
                                LockId lock, std::string_view name) {
  const std::array<LockSpecification, 1> specifications{{{name, Mode::EX}}};
  std::array<LockId, 1> locks{};
  std::array<std::byte, 8> bytes{};
  const Incarnation incarnation = node.get_incarnation();
  const std::vector<StatusCode> codes{
      get_code(node.create_queue()),
      get_code(node.begin_transaction()),
      get_code(node.join_transaction(transaction.get_id())),
      get_code(node.acquire(name, Mode::NL)),
      get_code(node.convert(lock, Mode::NL)),
      get_code(node.release(lock)),
      get_code(node.cancel(lock)),
      get_code(node.prefetch_lock(name, Mode::EX)),
      get_code(node.prefetch_release(lock)),
      get_code(node.get_value(lock)),
      get_code(node.set_value(lock, "")),
      get_code(node.get_fencing_token(lock)),
      get_code(node.locate(name)),
      get_code(node.query_resource(name)),
      get_code(node.list_orphans()),
      get_code(node.purge_orphans({name})),
      get_code(node.list_prepared_transactions()),
      get_code(node.list_prepared_locks(name)),
      get_code(node.adopt_prepared_transaction(name)),
      get_code(node.end_prepared_transaction(name)),
      get_code(node.read_disk(0, bytes)),
      get_code(node.write_disk(0, bytes)),
      get_code(node.flush_disk()),
      get_code(node.list_retained_locks(incarnation)),
      get_code(node.release_retained_lock(incarnation, name)),
      get_code(node.complete_recovery(incarnation)),
      get_code(transaction.set_label("")),
      get_code(transaction.set_victim_cost(0)),
      get_code(transaction.acquire(name, Mode::NL)),
      get_code(transaction.acquire_all(specifications, locks)),
      get_code(transaction.hold_at_least(name, Mode::NL)),
      get_code(transaction.attach(lock)),
      get_code(transaction.detach(lock)),
      get_code(transaction.cancel_requests()),
      get_code(transaction.create_savepoint()),
      get_code(transaction.roll_back_to(Savepoint{1})),
      get_code(transaction.prepare(name)),
      get_code(transaction.end()),
      get_code(queue.request_admission(transaction, nullptr)),
      get_code(queue.request_lock(nullptr, name, Mode::NL, {}, nullptr)),
      get_code(queue.request_locks(nullptr, specifications, locks, {}, nullptr)),
      get_code(queue.request_conversion(lock, Mode::NL, {}, nullptr)),
      get_code(queue.request_at_least(transaction, name, Mode::NL, {}, nullptr)),
      get_code(queue.release(lock, {}, nullptr)),
      get_code(queue.end_transaction(transaction, {}, nullptr)),
      get_code(queue.prepare_transaction(transaction, name, nullptr)),
      get_code(queue.adopt_lock(nullptr, name, Mode::EX, nullptr)),
      get_code(queue.locate(name, nullptr)),
      get_code(queue.read_disk(0, bytes, nullptr)),
      get_code(queue.write_disk(0, bytes, false, nullptr)),
      get_code(queue.flush_disk(nullptr)),
      get_code(queue.subscribe_membership(nullptr)),
  };
  EXPECT_THAT(codes, testing::Each(StatusCode::fenced));
  EXPECT_FALSE(node.is_lease_valid());
  EXPECT_NE(node.get_status().state, NodeState::member);
  for (Event event = take_event(queue); event.type != EventType::fenced;
       event = take_event(queue)) {
    EXPECT_NE(event.type, EventType::granted);
  }
}

}  // namespace interlock
