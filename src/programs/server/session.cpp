// The part of Session that commands use. session_events.cpp has the part that events drive.
#include "server/session.hpp"

#include <algorithm>

namespace interlock::server {
namespace {

constexpr ReleaseOptions kAcknowledgedRelease{.acknowledge = true};
constexpr ReleaseOptions kAbandonedRelease{.invalidate_value = true};

// A lock whose request has just failed is already gone, and counts as released.
void count_release(const Status& status, PendingReply& reply) {
  if (status.is_ok()) {
    ++reply.awaited_event_count;
  } else if (status.get_code() != StatusCode::invalid_argument) {
    reply.status = status.get_code();
  }
}

}  // namespace

PendingReply& Session::prepare_reply(ReplyType type) {
  std::list<PendingReply>& spare_replies = get_service().spare_replies;
  if (spare_replies.empty()) {
    spare_replies.emplace_back();
  }
  return spare_replies.front() = {.connection = id_, .type = type};
}

void Session::await_reply(PendingReply& reply, std::uint32_t event_count) {
  std::list<PendingReply>& spare_replies = get_service().spare_replies;
  reply.awaited_event_count += event_count;
  replies_.splice(replies_.end(), spare_replies, spare_replies.begin());
}

Progress Session::await_single_event(const Status& status, PendingReply& reply) {
  if (!status.is_ok()) {
    return reply_with_status(status);
  }
  await_reply(reply, 1);
  return Progress::done;
}

Progress Session::reply_with_status(const Status& status) {
  if (status.is_ok()) {
    writer_.write_ok();
  } else {
    writer_.write_error(get_error_code(status.get_code()), status.get_message());
  }
  return Progress::done;
}

Progress Session::reply_with_error(std::string message) {
  return reply_with_status({StatusCode::invalid_argument, std::move(message)});
}

TransactionOptions Session::make_transaction_options() {
  // An ID instead of an address, since an abort request may arrive after the session has ended.
  void* context = reinterpret_cast<void*>(id_);  // NOLINT(performance-no-int-to-ptr)
  return {.label = client_name_.empty() ? default_label_ : client_name_,
          .notice_queue = &get_service().queue,
          .notice_context = context};
}

Result<Transaction*> Session::get_transaction() {
  if (!transaction_) {
    Result<Transaction> transaction =
        get_service().node.begin_transaction(make_transaction_options());
    if (!transaction.is_ok()) {
      return transaction.get_status();
    }
    transaction_ = std::move(*transaction);
  }
  return &*transaction_;
}

Status Session::join_transaction(TransactionId id) {
  if (!transaction_locks_.empty()) {
    return {StatusCode::invalid_argument,
            "the connection's transaction already has locks; send TXN.JOIN before LOCK"};
  }
  Result<Transaction> transaction =
      get_service().node.join_transaction(id, make_transaction_options());
  if (transaction.is_ok()) {
    transaction_ = std::move(*transaction);
  }
  return transaction.get_status();
}

LockRecord* Session::find_lock(LockId lock) {
  LockRecord* record = get_service().locks.find_record(lock);
  return record != nullptr && record->connection == id_ ? record : nullptr;
}

std::vector<LockId>& Session::get_lock_list(const LockRecord& record) {
  return record.is_transactional ? transaction_locks_ : notxn_locks_;
}

std::vector<LockId> Session::find_async_requests() {
  std::vector<LockId> locks;
  for (const std::vector<LockId>* list : {&transaction_locks_, &notxn_locks_}) {
    std::copy_if(list->begin(), list->end(), std::back_inserter(locks),
                 [this](LockId lock) { return find_lock(lock)->has_async_request; });
  }
  return locks;
}

LockRecord& Session::add_lock(LockId lock, bool is_transactional) {
  LockRecord& record = get_service().locks.insert_record(
      {.lock = lock, .connection = id_, .is_transactional = is_transactional});
  std::vector<LockId>& list = get_lock_list(record);
  record.index = static_cast<std::uint32_t>(list.size());
  list.push_back(lock);
  return record;
}

void Session::remove_lock(LockId lock) {
  LockRecord& record = *find_lock(lock);
  std::vector<LockId>& list = get_lock_list(record);
  list[record.index] = list.back();
  find_lock(list.back())->index = record.index;
  list.pop_back();
  get_service().locks.erase_record(record);
}

void Session::await_request(LockRecord& record, PendingReply& reply) {
  reply.lock = record.lock;
  record.reply = &reply;
  await_reply(reply, 1);
}

void Session::begin_release(LockId lock, bool is_ended_with_transaction, PendingReply& reply) {
  const LockRecord& record = *find_lock(lock);
  reply.integer += record.is_held ? 1 : 0;
  if (record.has_async_request) {
    // The library's own event will find no record.
    push_lock_event("failed", lock, get_error_code(StatusCode::cancelled));
  }
  remove_lock(lock);
  if (!is_ended_with_transaction) {
    count_release(get_service().queue.release(lock, kAcknowledgedRelease, &reply), reply);
  }
}

void Session::release_lock(LockId lock) {
  PendingReply& reply = prepare_reply(ReplyType::ok);
  begin_release(lock, /*is_ended_with_transaction=*/false, reply);
  await_reply(reply, 0);
}

void Session::end_transaction(bool includes_notxn_locks) {
  PendingReply& reply = prepare_reply(ReplyType::integer);
  while (!transaction_locks_.empty()) {
    begin_release(transaction_locks_.back(), /*is_ended_with_transaction=*/true, reply);
  }
  while (includes_notxn_locks && !notxn_locks_.empty()) {
    begin_release(notxn_locks_.back(), /*is_ended_with_transaction=*/false, reply);
  }
  if (transaction_) {
    count_release(get_service().queue.end_transaction(*transaction_, kAcknowledgedRelease, &reply),
                  reply);
    transaction_.reset();
  }
  await_reply(reply, 0);
}

void Session::close() {
  is_closed_ = true;
  for (const LockId lock : find_async_requests()) {
    static_cast<void>(get_service().node.cancel(lock));
    end_async_request(*find_lock(lock));
  }
  const bool has_disk_operation = has_pending_reply() && !replies_.front().bytes.empty();
  if (!has_disk_operation) {
    release_abandoned_locks();
  }
}

// A release fails only if its lock is already gone, so the statuses are ignored.
void Session::release_abandoned_locks() {
  transaction_.reset();
  while (!transaction_locks_.empty()) {
    remove_lock(transaction_locks_.back());
  }
  while (!notxn_locks_.empty()) {
    static_cast<void>(get_service().queue.release(notxn_locks_.back(), kAbandonedRelease, nullptr));
    remove_lock(notxn_locks_.back());
  }
}

}  // namespace interlock::server
