// The exactly-once byte stream between two incarnations, independent of any connection.
#pragma once

#include <cstdint>

#include "base/byte_queue.hpp"
#include "transport/segment.hpp"
#include "transport/transport_config.hpp"

namespace interlock::transport {

// Offsets count payload bytes since the session began.
//
// Invariants:
//   1. acknowledged_offset_ <= sent_offset_ <= acknowledged_offset_ + retained_.get_size().
//   2. retained_ holds every byte from acknowledged_offset_ on.
//   3. sent_offset_ is a message boundary.
//
// Free of I/O. Not thread-safe.
class Session {
 public:
  explicit Session(const TransportTiming& timing)
      : timing_(timing), stall_timeout_(timing.stall_timeout) {}

  std::size_t get_retained_size() const { return retained_.get_size(); }
  std::uint64_t get_received_offset() const { return received_offset_; }

  // `bytes` holds whole messages.
  void append(MonotonicTime now, std::string_view bytes);
  // Whether there are unsent bytes, or an acknowledgement that can wait no longer.
  bool has_output(MonotonicTime now) const;
  // Returns the next segment, valid until the next call, and counts it as sent.
  Segment take_segment();

  // Fails if the segment acknowledges an offset that is out of range, or splits a message.
  Status receive_segment(MonotonicTime now, const Segment& segment);
  // Continues on a new connection, from the offset that the peer has received. Fails if that is out
  // of range or inside a message.
  Status resume(MonotonicTime now, std::uint64_t peer_received_offset);

  // Whether retained bytes have gone without an acknowledgement for the stall timeout.
  bool is_stalled(MonotonicTime now) const;

 private:
  // Bytes received after which an acknowledgement is sent without waiting for other traffic.
  static constexpr std::uint64_t kMaxUnreportedSize = 256 * 1024;
  // Two heartbeats.
  static constexpr std::uint64_t kMaxIdleSize = 16;

  Duration get_extension(std::uint64_t unacknowledged_size) const {
    return unacknowledged_size <= kMaxIdleSize ? timing_.idle_extension : Duration::zero();
  }
  Status acknowledge(MonotonicTime now, std::uint64_t offset);

  const TransportTiming& timing_;
  ByteQueue retained_;
  std::uint64_t acknowledged_offset_ = 0;
  std::uint64_t sent_offset_ = 0;
  std::uint64_t received_offset_ = 0;
  std::uint64_t reported_offset_ = 0;  // The last received_offset_ sent to the peer.
  MonotonicTime acknowledgement_deadline_ = kNever;
  MonotonicTime progress_time_;
  // Doubles with each stalled connection, so that a slow link gets time to deliver a segment.
  Duration stall_timeout_;
};

}  // namespace interlock::transport
