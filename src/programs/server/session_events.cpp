// The part of Session that turns the library's events into replies and pushes.
#include <bit>

#include "server/session.hpp"

namespace interlock::server {
namespace {

// The context of an ASYNC request is null.
PendingReply* get_reply(const Event& event) { return static_cast<PendingReply*>(event.context); }

}  // namespace

ConnectionId find_event_connection(LockService& service, const Event& event) {
  if (event.type == EventType::abort_requested) {
    return reinterpret_cast<ConnectionId>(event.context);
  }
  // The context of a notice is that of a request whose reply may be gone.
  if (event.type == EventType::blocking || event.context == nullptr) {
    const LockRecord* record = service.locks.find_record(event.lock);
    return record == nullptr ? 0 : record->connection;
  }
  return get_reply(event)->connection;
}

void Session::handle_event(const Event& event) {
  switch (event.type) {
    case EventType::queued:
    case EventType::granted:
    case EventType::failed:
      handle_request_event(event);
      break;
    case EventType::blocking:
      handle_blocking_event(event);
      break;
    case EventType::abort_requested:
      if (transaction_ && begin_push("abort", 1)) {
        writer_.write_string(format_transaction_id(transaction_->get_id()));
      }
      break;
    case EventType::disk_completed:
      complete_reply(*get_reply(event), event);
      if (is_closed_) {
        release_abandoned_locks();
      }
      break;
    case EventType::released:
    case EventType::located:
      complete_reply(*get_reply(event), event);
      break;
    default:
      break;
  }
}

void Session::handle_request_event(const Event& event) {
  PendingReply* reply = get_reply(event);
  if (event.type == EventType::queued) {
    if (reply != nullptr) {
      reply->is_queued = true;
    } else {
      push_lock_event("queued", event.lock, get_mode_name(event.mode));
    }
    return;
  }
  const bool is_granted = event.type == EventType::granted;
  LockRecord* record = find_lock(event.lock);
  if (reply != nullptr) {
    reply->is_grant = is_granted;
    reply->granted_mode = event.mode;
    complete_reply(*reply, event);
  } else {
    end_async_request(*record);
    push_lock_event(is_granted ? "granted" : "failed", event.lock,
                    is_granted ? get_mode_name(event.mode) : get_error_code(event.status));
  }
  if (record != nullptr) {
    record->is_held |= is_granted;
    if (!record->is_held) {
      remove_lock(event.lock);
    }
  }
}

void Session::end_async_request(LockRecord& record) {
  record.has_async_request = false;
  if (record.reply != nullptr && record.reply->type == ReplyType::integer) {
    record.reply->awaited_event_count = 0;  // A CANCEL awaited this outcome.
  }
}

void Session::handle_blocking_event(const Event& event) {
  PendingReply* reply = find_lock(event.lock)->reply;
  if (reply != nullptr && reply->is_grant) {
    reply->blocked_modes |= 1U << static_cast<unsigned>(event.mode);
  } else {
    push_lock_event("blocking", event.lock, get_mode_name(event.mode));
  }
}

void Session::complete_reply(PendingReply& reply, const Event& event) {
  --reply.awaited_event_count;
  reply.is_queued = false;
  reply.location = event.location;
  if (event.status != StatusCode::ok) {
    reply.status = event.status;
  }
}

void Session::write_completed_reply() {
  if (!has_pending_reply() || replies_.front().awaited_event_count != 0) {
    return;
  }
  write_reply(replies_.front());
  std::string().swap(replies_.front().bytes);
  std::list<PendingReply>& spare_replies = get_service().spare_replies;
  spare_replies.splice(spare_replies.begin(), replies_);
}

void Session::write_reply(PendingReply& reply) {
  if (reply.status == StatusCode::ok) {
    write_reply_value(reply);
  } else {
    writer_.write_error(reply.status);
  }
  if (reply.lock == LockId::none) {
    return;
  }
  if (LockRecord* record = find_lock(reply.lock)) {
    record->reply = nullptr;
  }
  for (unsigned modes = reply.blocked_modes; modes != 0; modes &= modes - 1) {
    const auto mode = static_cast<Mode>(std::countr_zero(modes));
    push_lock_event("blocking", reply.lock, get_mode_name(mode));
  }
}

void Session::write_reply_value(const PendingReply& reply) {
  switch (reply.type) {
    case ReplyType::ok:
      writer_.write_ok();
      break;
    case ReplyType::lock_id:
      writer_.write_lock_id(reply.lock);
      break;
    case ReplyType::hold_result:
      writer_.begin_array(3);
      writer_.write_lock_id(reply.lock);
      if (reply.prior_mode) {
        writer_.write_string(get_mode_name(*reply.prior_mode));
      } else {
        writer_.write_null();
      }
      writer_.write_string(get_mode_name(reply.granted_mode));
      break;
    case ReplyType::integer:
      writer_.write_integer(reply.integer);
      break;
    case ReplyType::bytes:
      writer_.write_string(reply.bytes);
      break;
    case ReplyType::location:
      writer_.begin_array(2);
      writer_.write_integer(reply.location.directory);
      writer_.write_integer(reply.location.master ? std::int64_t{*reply.location.master} : -1);
      break;
  }
}

bool Session::begin_push(std::string_view name, std::int64_t argument_count) {
  if (!writer_.is_resp3()) {
    return false;
  }
  writer_.begin_push(name, argument_count);
  has_new_push_ = true;
  return true;
}

void Session::push_lock_event(std::string_view name, LockId lock, std::string_view argument) {
  if (begin_push(name, 2)) {
    writer_.write_lock_id(lock);
    writer_.write_string(argument);
  }
}

void Session::fence() {
  if (std::exchange(is_fenced_, true)) {
    return;
  }
  if (has_pending_reply()) {
    writer_.write_error(StatusCode::fenced);
  }
  std::list<PendingReply>& spare_replies = get_service().spare_replies;
  spare_replies.splice(spare_replies.end(), replies_);
  for (const LockId lock : find_async_requests()) {
    push_lock_event("failed", lock, get_error_code(StatusCode::fenced));
  }
  transaction_locks_ = std::vector<LockId>();
  notxn_locks_ = std::vector<LockId>();
  begin_push("fenced", 0);
}

}  // namespace interlock::server
