// Queue positions that follow the order of submission, whatever the order of arrival.
#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>
#include <cstdint>
#include <map>
#include <optional>

#include "base/member_id.hpp"
#include "base/time.hpp"

namespace interlock {

// A demoted member may resend a request long after a new master has queued later ones. So the
// master reserves one position for each nanosecond around the start of an epoch, and such a request
// gets the one for its submission time. No other request changes its position.
class SubmissionOrder {
 public:
  static constexpr std::uint64_t kSequenceCount = std::uint64_t{1} << 35;

  SubmissionOrder(std::uint64_t first_sequence, MonotonicTime now)
      : first_sequence_(first_sequence), start_time_(now - kDuration / 2) {}

  std::uint64_t get_first_sequence() const { return first_sequence_; }

  // Returns a unique position, or 0 if `submission_time` is beyond the reserved ones.
  // With `origin`, it also follows the others that were assigned with that origin.
  std::uint64_t assign_sequence(MonotonicTime submission_time, std::optional<MemberId> origin) {
    const Duration offset = std::max(submission_time - start_time_, Duration::zero());
    if (offset >= kDuration) {
      return 0;
    }
    std::uint64_t sequence = first_sequence_ + offset.count();
    if (offset >= latest_offset_) {
      sequence = std::max(sequence, highest_sequence_ + 1);
      latest_offset_ = offset;
    }
    if (origin) {
      sequence = std::max(sequence, origin_sequences_[*origin] + 1);
    }
    while (!sequences_.insert(sequence).second) {
      ++sequence;
    }
    if (origin) {
      origin_sequences_[*origin] = sequence;
    }
    highest_sequence_ = std::max(highest_sequence_, sequence);
    return sequence;
  }

 private:
  // Each half exceeds the time after which a request without a position fails.
  static constexpr Duration kDuration = std::chrono::seconds(30);
  static_assert(kDuration.count() + UINT32_MAX < kSequenceCount);

  std::uint64_t first_sequence_;
  MonotonicTime start_time_;
  Duration latest_offset_{};
  std::uint64_t highest_sequence_ = 0;
  boost::unordered_flat_set<std::uint64_t> sequences_;
  std::map<MemberId, std::uint64_t> origin_sequences_;  // The latest of each origin.
};

}  // namespace interlock
