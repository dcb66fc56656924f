#include "server/list_formatter.hpp"

#include "runtime/server_hooks.hpp"
#include "server/limits.hpp"

namespace interlock::server {
namespace {

// Unused space of a mapped block is never resident.
ByteQueue copy_with_margins(std::string_view bytes) {
  const std::size_t margin = std::min(bytes.size(), kMaxUnsentOutputSize + kMaxBytesPerSlice);
  ByteQueue queue;
  queue.reserve(2 * margin + bytes.size());
  queue.commit(margin);
  queue.append(bytes);
  queue.consume(margin);
  return queue;
}

}  // namespace

std::optional<Result<std::vector<LockDetails>>> ListFormatter::take_short_list(
    ConnectionId connection, const PendingReply& reply, bool is_resp3) {
  auto reader = std::make_shared<LockListReader>(queue_, connection);
  if (reader->try_read_short_list()) {
    return reader->read_list();
  }
  std::packaged_task format([reader, reply = reply, is_resp3]() mutable {
    Result<std::vector<LockDetails>> locks = reader->read_list();
    if (locks.is_ok()) {
      reply.locks = *std::move(locks);
    } else {
      reply.status = locks.get_status().get_code();
    }
    RespWriter writer;
    writer.set_resp3(is_resp3);
    write_reply(std::exchange(reply, {}), writer);
    return copy_with_margins(writer.get_buffer().get_bytes());
  });
  if (!thread_) {
    thread_ = std::make_unique<posix::JobThread>();
  }
  replies_.emplace_back(connection, format.get_future());
  thread_->submit_job(Job(std::move(format)));
  return std::nullopt;
}

std::optional<ListFormatter::Reply> ListFormatter::take_reply() {
  if (replies_.empty() ||
      replies_.front().second.wait_for(Duration::zero()) != std::future_status::ready) {
    return std::nullopt;
  }
  Reply reply{replies_.front().first, replies_.front().second.get()};
  replies_.pop_front();
  return reply;
}

}  // namespace interlock::server
