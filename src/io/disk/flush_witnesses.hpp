// Passes the position of each flush to the other members before the flush is confirmed.
#pragma once

#include <array>
#include <condition_variable>
#include <mutex>

#include "base/member_id.hpp"
#include "base/time.hpp"

namespace interlock::disk {

// If the disk's host is reverted, only a node that knows a later position can prove it. Any member
// may be the only survivor then, so each must know it. Thread-safe.
class FlushWitnesses {
 public:
  // A member that needs longer to acknowledge a position stops being a witness until it has.
  static constexpr Duration kDefaultResponseTimeout = std::chrono::milliseconds(250);
  // A member is slow if its latest acknowledgement took longer than the timeout divided by this.
  static constexpr int kTimeoutRatio = 10;

  explicit FlushWitnesses(Duration response_timeout = kDefaultResponseTimeout)
      : response_timeout_(response_timeout),
        slowness_threshold_(response_timeout / kTimeoutRatio) {}

  // `member` acknowledges `seen_flush_count`. Returns when it must learn a later one, or after a
  // timeout. Each member calls this in a loop.
  void wait_for_flush(MemberId member, std::uint64_t seen_flush_count);
  // Passes `flush_count` to the witnesses other than `writer`. Returns whether there is one.
  bool announce_flush(MemberId writer, std::uint64_t flush_count);
  // Returns when each witness that is not slow, and at least one, has acknowledged `flush_count`,
  // or after the response timeout. `writer` does not count. Returns at once without a witness.
  void wait_for_acknowledgement(MemberId writer, std::uint64_t flush_count);
  // `member` and the earlier incarnations of its node are fenced.
  void remove_member(MemberId member);

 private:
  struct Witness {
    MemberId member = MemberId::none;
    std::uint64_t requested_flush_count = 0;
    std::uint64_t seen_flush_count = 0;
    std::size_t waiting_call_count = 0;
    MonotonicTime response_deadline;  // For its next call of wait_for_flush().
    MonotonicTime request_time;       // Since when an acknowledgement has been due.
    bool is_slow = false;
    std::condition_variable flush_requested;
  };

  // Returns the nodes that were asked.
  NodeMask request_acknowledgements(MonotonicTime now, NodeId writer, std::uint64_t flush_count);

  const Duration response_timeout_;
  const Duration slowness_threshold_;
  std::mutex mutex_;
  std::condition_variable flush_acknowledged_;
  std::array<Witness, kMaxNodeCount> witnesses_;
};

}  // namespace interlock::disk
