// The commands on the shared disk.
#include <fmt/core.h>

#include <span>

#include "server/command_arguments.hpp"
#include "server/commands.hpp"
#include "server/limits.hpp"

namespace interlock::server {

Progress run_disk_read(ClientSession& session, Arguments arguments) {
  // The range is checked before the buffer is allocated, so that a refusal is cheap.
  const auto disk_size = static_cast<std::int64_t>(session.get_service().node.get_disk_size());
  const Result<std::int64_t> offset = parse_integer("offset", arguments[0], disk_size);
  if (!offset.is_ok()) {
    return session.reply_with_status(offset.get_status());
  }
  const Result<std::int64_t> length = parse_integer(
      "length", arguments[1], std::min<std::int64_t>(kMaxArgumentSize, disk_size - *offset));
  if (!length.is_ok()) {
    return session.reply_with_status(length.get_status());
  }
  PendingReply reply{.type = ReplyType::bytes, .bytes = std::vector<char>(*length)};
  const Status status = session.get_service().queue.read_disk(
      *offset, std::as_writable_bytes(std::span(reply.bytes)), session.get_context());
  return session.await_event(status, std::move(reply));
}

Progress run_disk_write(ClientSession& session, Arguments arguments) {
  const Result<std::int64_t> offset = parse_integer("offset", arguments[0]);
  if (!offset.is_ok()) {
    return session.reply_with_status(offset.get_status());
  }
  if ((*offset & kDiskOwnerFlag) != 0 && !session.allows_owner_writes()) {
    return session.reply_with_error(fmt::format(
        "offset {} is outside the disk; a write with the owner flag needs DISK.OWNER", *offset));
  }
  if (arguments.size() == 3) {
    const std::optional<bool> has_lock = session.get_locks().has_write_lock(arguments[2]);
    if (!has_lock) {
      return Progress::yielded;
    }
    if (!*has_lock) {
      return session.reply_with_error(
          fmt::format("nothing was written: this connection does not hold {} in CW, PW or EX",
                      quote_argument(arguments[2])));
    }
  } else if (!session.allows_unguarded_writes()) {
    return session.reply_with_error(
        "nothing was written: send DISK.WRITE offset bytes name, with the name of the lock that "
        "covers the write, or send DISK.UNGUARDED before DISK.WRITE offset bytes");
  }
  PendingReply reply{.type = ReplyType::disk_write,
                     .bytes = {arguments[1].begin(), arguments[1].end()}};
  const Status status = session.get_service().queue.write_disk(
      *offset, std::as_bytes(std::span(reply.bytes)), /*is_durable=*/true, session.get_context());
  return session.await_event(status, std::move(reply));
}

Progress run_disk_unguarded(ClientSession& session, Arguments /*arguments*/) {
  session.allow_unguarded_writes();
  session.begin_scope(SessionScope::connection);  // Its client never reconnects.
  return session.reply_with_status({});
}

Progress run_disk_owner(ClientSession& session, Arguments /*arguments*/) {
  session.allow_owner_writes();
  return session.reply_with_status({});
}

Progress run_disk_size(ClientSession& session, Arguments /*arguments*/) {
  session.get_writer().write_integer(
      static_cast<std::int64_t>(session.get_service().node.get_disk_size()));
  return Progress::done;
}

}  // namespace interlock::server
