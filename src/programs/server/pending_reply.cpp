#include "server/pending_reply.hpp"

namespace interlock::server {

void write_reply(const PendingReply& reply, RespWriter& writer) {
  if (reply.status != StatusCode::ok) {
    writer.write_error(reply.status);
    return;
  }
  switch (reply.type) {
    case ReplyType::ok:
      writer.write_ok();
      break;
    case ReplyType::lock_id:
      writer.write_lock_id(reply.lock);
      break;
    case ReplyType::hold_result:
      writer.begin_array(3);
      writer.write_lock_id(reply.lock);
      if (reply.prior_mode) {
        writer.write_string(get_mode_name(*reply.prior_mode));
      } else {
        writer.write_null();
      }
      writer.write_string(get_mode_name(reply.granted_mode));
      break;
    case ReplyType::integer:
      writer.write_integer(reply.integer);
      break;
    case ReplyType::bytes:
      writer.write_string({reply.bytes.data(), reply.bytes.size()});
      break;
    case ReplyType::location:
      writer.begin_array(2);
      writer.write_integer(reply.location.directory);
      writer.write_integer(reply.location.master ? std::int64_t{*reply.location.master} : -1);
      break;
  }
}

}  // namespace interlock::server
