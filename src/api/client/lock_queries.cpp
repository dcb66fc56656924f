#include "client/lock_queries.hpp"

#include "protocol/codec.hpp"

namespace interlock::detail {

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

Result<std::vector<LockDetails>> take_query_result(ClientSession& session, PortId port,
                                                   std::uint64_t key) {
  for (std::vector<LockDetails> locks;;) {
    const auto reply = session.query_engine<QueryResultReply>(
        {.type = OperationType::take_query_result, .argument = port, .size = key});
    INTERLOCK_RETURN_IF_ERROR(reply.get_status());
    for (Decoder decoder({reply->bytes.data(), reply->size}); !decoder.is_exhausted();) {
      decoder.read(locks.emplace_back());
    }
    if (reply->is_last) {
      return locks;
    }
  }
}

Result<std::vector<LockDetails>> run_lock_query(Client& client, const LockQuery& query) {
  INTERLOCK_RETURN_IF_ERROR(client.check_running());
  INTERLOCK_RETURN_IF_ERROR(validate_query(query));
  ClientSession& session = *client.get_session();
  INTERLOCK_RETURN_IF_ERROR(session.run_call(make_query_operation(query, 0), query.filter.name));
  return take_query_result(session, kSessionPort, 0);
}

}  // namespace interlock::detail
