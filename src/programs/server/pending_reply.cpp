#include "server/pending_reply.hpp"

#include "runtime/prepared_errors.hpp"

namespace interlock::server {
namespace {

// With is_transaction, `lock` stands for a prepared transaction.
// As the arguments of RANGE.
void write_range(const KeyRange& range, RespWriter& writer) {
  writer.begin_array(2);
  writer.write_string(range.begin);
  writer.write_string(range.end.value_or(""));
}

void write_lock_details(const LockDetails& lock, bool is_transaction, RespWriter& writer) {
  const auto write_key = [&writer](std::string_view key) -> RespWriter& {
    writer.write_string(key);
    return writer;
  };
  writer.begin_map(is_transaction ? 7 : (lock.range.is_whole() ? 10 : 11));
  write_key(is_transaction ? "global_id" : "name").write_string(lock.name);
  write_key("node").write_integer(lock.owner.node);
  write_key("incarnation").write_integer(lock.owner.number);
  write_key("transaction").write_string(format_transaction_id(lock.transaction));
  write_key("label").write_string(lock.label);
  if (!is_transaction) {
    write_mode(lock.held_mode, write_key("held_mode"));
    write_mode(lock.requested_mode, write_key("requested_mode"));
    write_key("is_persistent").write_integer(lock.is_persistent ? 1 : 0);
  }
  write_key("is_orphan").write_integer(lock.is_orphan ? 1 : 0);
  write_key("is_retained").write_integer(lock.is_retained ? 1 : 0);
  if (!lock.range.is_whole()) {
    write_range(lock.range, write_key("range"));
  }
}

void write_adoption(const PendingReply& reply, RespWriter& writer) {
  writer.begin_array(2);
  writer.write_string(format_transaction_id(reply.locks.front().transaction));
  writer.begin_array(std::ssize(reply.locks));
  for (std::size_t index = 0; index < reply.locks.size(); ++index) {
    const KeyRange& range = reply.locks[index].range;
    writer.begin_array(range.is_whole() ? 3 : 4);
    writer.write_lock_id(reply.adopted_locks[index]);
    writer.write_string(reply.locks[index].name);
    write_mode(reply.locks[index].held_mode, writer);
    if (!range.is_whole()) {
      write_range(range, writer);
    }
  }
}

void write_page(const PendingReply& reply, RespWriter& writer) {
  constexpr std::array kStateNames{"unknown", "current", "on_disk", "copy_or_disk",
                                   "awaits_recovery"};
  const GrantData& data = *reply.grant_data;
  writer.begin_array(3);
  writer.write_string(kStateNames.at(static_cast<std::size_t>(data.page_state)));
  writer.write_unsigned(data.page_version);
  data.page_size != 0 ? writer.write_string({reply.bytes.data(), data.page_size})
                      : writer.write_null();
}

void write_failure(const PendingReply& reply, RespWriter& writer) {
  Status failure(reply.status, reply.error_message, reply.retry_cause);
  if (reply.type == ReplyType::prepare) {
    failure = describe_prepare_outcome(failure);
  } else if (reply.type == ReplyType::prepared_end) {
    failure = describe_takeover_outcome(failure);
  }
  failure.get_message().empty() ? writer.write_error(reply.status, reply.retry_cause)
                                : writer.write_error(failure);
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
    write_failure(reply, writer);
    return;
  }
  switch (reply.type) {
    case ReplyType::ok:
    case ReplyType::disk_write:
    case ReplyType::prepare:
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
    case ReplyType::page:
      write_page(reply, writer);
      break;
    case ReplyType::prepared_end:
      writer.write_integer(std::ssize(reply.locks));
      break;
    case ReplyType::adoption:
      write_adoption(reply, writer);
      break;
    case ReplyType::lock_list:
    case ReplyType::prepared_list:
      writer.begin_array(std::ssize(reply.locks));
      for (const LockDetails& lock : reply.locks) {
        write_lock_details(lock, reply.type == ReplyType::prepared_list, writer);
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
