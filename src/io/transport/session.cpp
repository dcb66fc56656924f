#include "transport/session.hpp"

#include <fmt/core.h>

namespace interlock::transport {
namespace {

// Returns the size of the longest prefix of whole messages that has at most `limit` bytes.
std::size_t measure_whole_messages(std::string_view bytes, std::size_t limit) {
  limit = std::min(limit, bytes.size());
  std::size_t size = 0;
  while (size + kMessageHeaderSize <= limit) {
    const std::size_t next_size = size + get_message_size(bytes.substr(size));
    if (next_size > limit) {
      break;
    }
    size = next_size;
  }
  return size;
}

}  // namespace

void Session::append(MonotonicTime now, std::string_view bytes) {
  if (retained_.is_empty()) {
    progress_time_ = now;
  }
  retained_.append(bytes);
}

bool Session::has_output(MonotonicTime now) const {
  return sent_offset_ < acknowledged_offset_ + retained_.get_size() ||
         now >= acknowledgement_deadline_;
}

Segment Session::take_segment() {
  std::string_view payload = retained_.get_bytes().substr(sent_offset_ - acknowledged_offset_);
  if (payload.size() > kTargetSegmentPayloadSize) {
    const std::size_t limit = std::max(kTargetSegmentPayloadSize, get_message_size(payload));
    payload = payload.substr(0, measure_whole_messages(payload, limit));
  }
  sent_offset_ += payload.size();
  reported_offset_ = received_offset_;
  acknowledgement_deadline_ = kNever;
  return {received_offset_, payload};
}

Status Session::receive_segment(MonotonicTime now, const Segment& segment) {
  const std::size_t size = segment.payload.size();
  if (measure_whole_messages(segment.payload, size) != size) [[unlikely]] {
    return {StatusCode::invalid_argument,
            fmt::format("a segment with payload_size={} ends inside a message", size)};
  }
  if (size != 0) {
    received_offset_ += size;
    const std::uint64_t unreported_size = received_offset_ - reported_offset_;
    const Duration delay = unreported_size >= kMaxUnreportedSize
                               ? Duration::zero()
                               : timing_.acknowledgement_delay + get_extension(unreported_size);
    acknowledgement_deadline_ = std::min(acknowledgement_deadline_, now + delay);
  }
  return acknowledge(now, segment.received_offset);
}

Status Session::resume(MonotonicTime now, std::uint64_t peer_received_offset) {
  if (is_stalled(now)) {
    stall_timeout_ = std::min(2 * stall_timeout_, timing_.handshake_timeout);
  }
  Status status = acknowledge(now, peer_received_offset);
  const std::size_t resent_size = sent_offset_ - acknowledged_offset_;
  if (status.is_ok() && measure_whole_messages(retained_.get_bytes(), resent_size) != resent_size) {
    status = {StatusCode::invalid_argument,
              fmt::format("received_offset={} is inside a message", peer_received_offset)};
  }
  sent_offset_ = acknowledged_offset_;
  progress_time_ = now;
  return status;
}

bool Session::is_stalled(MonotonicTime now) const {
  return !retained_.is_empty() &&
         now - progress_time_ >= stall_timeout_ + get_extension(retained_.get_size());
}

Status Session::acknowledge(MonotonicTime now, std::uint64_t offset) {
  if (offset < acknowledged_offset_ || offset > sent_offset_) [[unlikely]] {
    return {StatusCode::invalid_argument,
            fmt::format("received_offset={} is outside the range from {} to {}", offset,
                        acknowledged_offset_, sent_offset_)};
  }
  if (offset > acknowledged_offset_) {
    if (now - progress_time_ < timing_.stall_timeout) {
      stall_timeout_ = timing_.stall_timeout;
    }
    retained_.consume(offset - acknowledged_offset_);
    acknowledged_offset_ = offset;
    progress_time_ = now;
  }
  return {};
}

}  // namespace interlock::transport
