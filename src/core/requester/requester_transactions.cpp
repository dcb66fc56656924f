// The application's operations on transactions.
#include "requester/requester.hpp"

namespace interlock {
namespace {

Status validate_label(std::string_view label) {
  if (label.size() > kMaxLabelSize) {
    return {StatusCode::invalid_argument,
            fmt::format("a label has at most {} bytes, not {}", kMaxLabelSize, label.size())};
  }
  return {};
}

// A transaction's origin is the MemberId that began it, which this node need not know yet.
bool is_plausible(TransactionId id) {
  return id.sequence != 0 && id.origin >= kMaxNodeCount && id.origin <= UINT32_MAX;
}

}  // namespace

Status Requester::make_unknown_transaction_error() {
  return {StatusCode::invalid_argument, "the transaction has ended, or belongs to another node"};
}

Result<StartedTransaction> Requester::begin_transaction(const TransactionRequest& request) {
  if (Status status = validate_label(request.label); !status.is_ok()) {
    return status;
  }
  if (request.joined_id && !is_plausible(*request.joined_id)) {
    return Status(StatusCode::invalid_argument,
                  fmt::format("{} is not the ID of a transaction",
                              format_transaction_id(*request.joined_id)));
  }
  if (table_.get_transactions().get_size() >= limits_.max_transaction_count) {
    return make_limit_error("max_transaction_count", limits_.max_transaction_count);
  }
  const PoolIndex transaction = table_.create_transaction(request);
  return StartedTransaction{table_.get_transaction_handle(transaction),
                            table_.get_transaction(transaction).id};
}

Status Requester::set_label(TransactionHandle handle, std::string_view label) {
  const PoolIndex transaction = table_.find_transaction(handle);
  if (transaction == 0) {
    return make_unknown_transaction_error();
  }
  Status status = validate_label(label);
  if (status.is_ok()) {
    table_.get_transaction(transaction).label = label;
  }
  return status;
}

Status Requester::set_victim_cost(TransactionHandle handle, std::uint32_t cost) {
  const PoolIndex transaction = table_.find_transaction(handle);
  if (transaction == 0) {
    return make_unknown_transaction_error();
  }
  table_.get_transaction(transaction).victim_cost = cost;
  return {};
}

Status Requester::end_transaction(TransactionHandle handle, const ReleaseOptions& options,
                                  EventTarget target) {
  const PoolIndex index = table_.find_transaction(handle);
  if (index == 0) {
    return make_unknown_transaction_error();
  }
  const EndingTransaction ending{index,
                                 acknowledgements_.create_record(options, target, LockId::none),
                                 options.invalidate_value};
  TransactionRecord& transaction = table_.get_transaction(index);
  transaction.is_ended = true;
  while (const PoolIndex lock = transaction.active_locks.get_front()) {
    if (table_[lock].is_attached) {
      table_.set_transaction(lock, 0, false);
    } else {
      release_record(lock, ending.invalidate_value, ending.acknowledgement);
    }
  }
  if (!release_transaction_slice(ending)) {
    ending_transactions_.push_back(ending);
  }
  return {};
}

bool Requester::release_transaction_slice(const EndingTransaction& ending) {
  const IndexList<LockRecord>& locks = table_.get_transaction(ending.transaction).settled_locks;
  for (std::uint32_t count = 0; count < context_.slice_size && !locks.is_empty(); ++count) {
    release_record(locks.get_front(), ending.invalidate_value, ending.acknowledgement);
  }
  if (!locks.is_empty()) {
    return false;
  }
  table_.destroy_transaction(ending.transaction);
  acknowledgements_.finish_part(ending.acknowledgement);
  return true;
}

Status Requester::attach_lock(TransactionHandle handle, LockId id) {
  const PoolIndex transaction = table_.find_transaction(handle);
  const PoolIndex lock = table_.find_lock(id);
  if (transaction == 0 || lock == 0) {
    return transaction == 0 ? make_unknown_transaction_error() : make_unknown_lock_error(id);
  }
  if (table_[lock].transaction != 0) {
    return {StatusCode::invalid_argument, fmt::format("lock {} already belongs to a transaction",
                                                      static_cast<std::uint64_t>(id))};
  }
  table_.set_transaction(lock, transaction, true);
  return {};
}

Status Requester::detach_lock(TransactionHandle handle, LockId id) {
  const PoolIndex transaction = table_.find_transaction(handle);
  const PoolIndex lock = table_.find_lock(id);
  if (transaction == 0 || lock == 0) {
    return transaction == 0 ? make_unknown_transaction_error() : make_unknown_lock_error(id);
  }
  if (table_[lock].transaction != transaction || !table_[lock].is_attached) {
    return {StatusCode::invalid_argument, fmt::format("lock {} is not attached to this transaction",
                                                      static_cast<std::uint64_t>(id))};
  }
  table_.set_transaction(lock, 0, false);
  return {};
}

std::size_t Requester::abort_transaction(TransactionId id) {
  std::size_t part_count = 0;
  std::vector<PoolIndex> active_locks;
  table_.get_transactions().visit_all([&](PoolIndex index) {
    const TransactionRecord& transaction = table_.get_transaction(index);
    if (transaction.id == id && !transaction.is_ended) {
      ++part_count;
      transaction.active_locks.visit_all(table_.get_locks(),
                                         [&](PoolIndex lock) { active_locks.push_back(lock); });
      context_.emit_event(transaction.notice_target, {.type = EventType::abort_requested});
    }
  });
  // A lock outside any transaction has a transaction ID of its own, which contains its lock ID.
  if (const PoolIndex lock = table_.find_lock(static_cast<LockId>(id.sequence));
      lock != 0 && table_[lock].transaction == 0 && table_.summarize_transaction(lock).id == id) {
    active_locks.push_back(lock);
  }
  for (const PoolIndex lock : active_locks) {
    if (table_[lock].request != 0 && !awaits_acknowledgement(lock)) {
      fail_request(lock, StatusCode::cancelled);
    }
  }
  return part_count;
}

}  // namespace interlock
