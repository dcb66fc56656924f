#include "server/pending_reply.hpp"

namespace interlock::server {
namespace {

void write_lock_details(const LockDetails& lock, RespWriter& writer) {
  const auto write_key = [&writer](std::string_view key) -> RespWriter& {
    writer.write_string(key);
    return writer;
  };
  writer.begin_map(10);
  write_key("name").write_string(lock.name);
  write_key("node").write_integer(lock.owner.node);
  write_key("incarnation").write_integer(lock.owner.number);
  write_key("transaction").write_string(format_transaction_id(lock.transaction));
  write_key("label").write_string(lock.label);
  write_mode(lock.held_mode, write_key("held_mode"));
  write_mode(lock.requested_mode, write_key("requested_mode"));
  write_key("is_persistent").write_integer(lock.is_persistent ? 1 : 0);
  write_key("is_orphan").write_integer(lock.is_orphan ? 1 : 0);
  write_key("is_retained").write_integer(lock.is_retained ? 1 : 0);
}

}  // namespace

void write_mode(std::optional<Mode> mode, RespWriter& writer) {
  mode ? writer.write_string(get_mode_name(*mode)) : writer.write_null();
}

void write_reply(const PendingReply& reply, RespWriter& writer) {
  if (reply.type == ReplyType::disk_write && reply.status == StatusCode::invalid_argument) {
    writer.write_error(
        Status(reply.status, "DISK.WRITE is refused: the disk belongs to the SQLite extension"));
    return;
  }
  if (reply.status != StatusCode::ok) {
    writer.write_error(reply.status, reply.retry_cause);
    return;
  }
  switch (reply.type) {
    case ReplyType::ok:
    case ReplyType::disk_write:
      writer.write_ok();
      break;
    case ReplyType::lock_id:
      writer.write_lock_id(reply.lock);
      break;
    case ReplyType::hold_result:
      writer.begin_array(3);
      writer.write_lock_id(reply.lock);
      write_mode(reply.prior_mode, writer);
      writer.write_string(get_mode_name(reply.granted_mode));
      break;
    case ReplyType::integer:
      writer.write_integer(reply.integer);
      break;
    case ReplyType::bytes:
      writer.write_string({reply.bytes.data(), reply.bytes.size()});
      break;
    case ReplyType::lock_list:
      writer.begin_array(std::ssize(reply.locks));
      for (const LockDetails& lock : reply.locks) {
        write_lock_details(lock, writer);
      }
      break;
    case ReplyType::rollback:
      writer.begin_array(std::ssize(reply.changed_locks));
      for (const auto& [lock, mode] : reply.changed_locks) {
        writer.begin_array(2);
        writer.write_lock_id(lock);
        write_mode(mode, writer);
      }
      break;
    case ReplyType::location:
      writer.begin_array(2);
      writer.write_integer(reply.location.directory);
      writer.write_integer(reply.location.master ? std::int64_t{*reply.location.master} : -1);
      break;
  }
}

}  // namespace interlock::server
