#include "persistent/log_requests.hpp"

#include <algorithm>

#include "base/check.hpp"

namespace interlock {

std::uint64_t LogRequestTracker::submit_flush() {
  return submit_request({.operation = LogOperation::flush, .bytes = {}});
}

std::uint64_t LogRequestTracker::submit_read(LogExtent extent) {
  return submit_request({.operation = LogOperation::read,
                         .offset = extent.offset,
                         .size = static_cast<std::uint32_t>(extent.size),
                         .bytes = {}});
}

std::uint64_t LogRequestTracker::submit_write(std::uint64_t offset, std::string bytes) {
  const auto size = static_cast<std::uint32_t>(bytes.size());
  return submit_request({.operation = LogOperation::durable_write,
                         .offset = offset,
                         .size = size,
                         .bytes = std::move(bytes)});
}

std::uint64_t LogRequestTracker::submit_request(LogRequest request) {
  INTERLOCK_CHECK(
      (request.offset | request.size) % kLogBlockSize == 0 && request.size <= kMaxLogRequestSize,
      "offset={} size={}", request.offset, request.size);
  const std::uint64_t id = outbox_.next_id++;
  request.id = id;
  outbox_.requests.push_back(request);
  requests_[id].request = std::move(request);
  return id;
}

bool LogRequestTracker::handle_reply(MonotonicTime now, const LogReply& reply) {
  PendingRequest& pending = requests_.at(reply.id);
  switch (reply.outcome) {
    case LogOutcome::ok:
      INTERLOCK_CHECK(pending.request.operation != LogOperation::read ||
                          reply.bytes.size() == pending.request.size,
                      "a read of {} bytes returned {}", pending.request.size, reply.bytes.size());
      requests_.erase(reply.id);
      return true;
    case LogOutcome::fenced:
      is_fenced_ = true;
      break;
    case LogOutcome::failed:
      pending.retry_time = now + kRetryDelay;
      pending.error = reply.bytes.empty() ? "I/O error" : reply.bytes;
      break;
  }
  return false;
}

void LogRequestTracker::repeat_failed_requests(MonotonicTime now) {
  for (auto& [id, pending] : requests_) {
    if (pending.retry_time <= now) {
      pending.retry_time = kNever;
      outbox_.requests.push_back(pending.request);
    }
  }
}

MonotonicTime LogRequestTracker::get_next_deadline() const {
  MonotonicTime deadline = kNever;
  for (const auto& [id, pending] : requests_) {
    deadline = std::min(deadline, pending.retry_time);
  }
  return deadline;
}

std::string_view LogRequestTracker::get_error() const {
  for (const auto& [id, pending] : requests_) {
    if (!pending.error.empty()) {
      return pending.error;
    }
  }
  return {};
}

}  // namespace interlock
