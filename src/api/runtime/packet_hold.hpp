// How long the send thread holds packets of normal priority. See
// journal/national-steady-latency.md.
#pragma once

#include "transport/send_queue.hpp"

namespace interlock::detail {

inline constexpr Duration kPacketHoldTime = std::chrono::microseconds(70);

// In a period of length `elapsed_time`, the packets of `counts` took `send_time` to send.
//
// If one packet per submission would saturate the thread, packets wait anyway. Holding those of
// normal priority then frees the thread and the receivers for the others. It costs little while
// many packets have high priority, since these carry the held bytes.
inline Duration choose_packet_hold_time(const transport::SendCounts& counts, Duration send_time,
                                        Duration elapsed_time) {
  const bool is_saturated =
      send_time * counts.submission_count > elapsed_time * counts.packet_count;
  return is_saturated && counts.high_priority_packet_count >= counts.packet_count / 3
             ? kPacketHoldTime
             : Duration();
}

}  // namespace interlock::detail
