// The commands on the shared disk.
#include <span>

#include "server/command_arguments.hpp"
#include "server/commands.hpp"
#include "server/limits.hpp"

namespace interlock::server {

Progress run_disk_read(Session& session, Arguments arguments) {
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
  PendingReply& reply = session.prepare_reply(ReplyType::bytes);
  reply.bytes.resize(*length);
  const auto buffer = std::as_writable_bytes(std::span(reply.bytes));
  return session.await_single_event(session.get_service().queue.read_disk(*offset, buffer, &reply),
                                    reply);
}

Progress run_disk_write(Session& session, Arguments arguments) {
  const Result<std::int64_t> offset = parse_integer("offset", arguments[0]);
  if (!offset.is_ok()) {
    return session.reply_with_status(offset.get_status());
  }
  PendingReply& reply = session.prepare_reply(ReplyType::ok);
  reply.bytes = arguments[1];
  const Status status = session.get_service().queue.write_disk(
      *offset, std::as_bytes(std::span(reply.bytes)), /*is_durable=*/true, &reply);
  return session.await_single_event(status, reply);
}

Progress run_disk_size(Session& session, Arguments /*arguments*/) {
  session.get_writer().write_integer(
      static_cast<std::int64_t>(session.get_service().node.get_disk_size()));
  return Progress::done;
}

}  // namespace interlock::server
