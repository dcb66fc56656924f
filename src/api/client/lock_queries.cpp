#include "client/lock_queries.hpp"

namespace interlock::detail {
namespace {

Result<bool> take_result_part(ClientSession& session, const Operation& operation,
                              ByteQueue& bytes) {
  const auto reply = session.query_engine<QueryResultReply>(operation);
  INTERLOCK_RETURN_IF_ERROR(reply.get_status());
  bytes.append({reply->bytes.data(), reply->size});
  return reply->is_last;
}

// Repeats `operation` until its last QueryResultReply.
Status take_result_parts(ClientSession& session, const Operation& operation, ByteQueue& bytes) {
  Result<bool> is_last = false;
  while (is_last.is_ok() && !*is_last) {
    is_last = take_result_part(session, operation, bytes);
  }
  return is_last.get_status();
}

Operation make_take_operation(PortId port, std::uint64_t key) {
  return {.type = OperationType::take_query_result,
          .flags = kRangeResultFlag,
          .argument = port,
          .size = key};
}

}  // namespace

Operation make_query_operation(const LockQuery& query, std::uint64_t key) {
  const TransactionId transaction = query.filter.transaction.value_or(TransactionId());
  Operation operation{.type = OperationType::query_locks,
                      .lock = transaction.origin,
                      .transaction = transaction.sequence,
                      .argument = static_cast<std::uint64_t>(query.type),
                      .size = key};
  operation.set_flag(kTransactionFilterFlag, query.filter.transaction.has_value());
  operation.notice_context = query.filter.is_prefix ? 1 : 0;
  return operation;
}

Result<bool> take_query_part(ClientSession& session, PortId port, std::uint64_t key,
                             ByteQueue& bytes) {
  return take_result_part(session, make_take_operation(port, key), bytes);
}

Result<std::vector<LockDetails>> run_lock_query(Client& client, const LockQuery& query) {
  INTERLOCK_RETURN_IF_ERROR(client.check_running());
  INTERLOCK_RETURN_IF_ERROR(validate_query(query));
  ClientSession& session = *client.get_session();
  INTERLOCK_RETURN_IF_ERROR(session.run_call(make_query_operation(query, 0), query.filter.name));
  ByteQueue bytes;
  INTERLOCK_RETURN_IF_ERROR(
      take_result_parts(session, make_take_operation(kSessionPort, 0), bytes));
  return decode_query_result(EncodedList<LockDetails>(std::move(bytes)));
}

Result<std::vector<RetainedLock>> run_retained_lock_query(ClientSession& session,
                                                          const Operation& operation) {
  INTERLOCK_RETURN_IF_ERROR(session.run_call(operation));
  ByteQueue bytes;
  INTERLOCK_RETURN_IF_ERROR(take_result_parts(
      session, {.type = OperationType::take_retained_locks, .flags = kRangeResultFlag}, bytes));
  return EncodedList<RetainedLock>(std::move(bytes)).decode_elements();
}

}  // namespace interlock::detail
