// Decides which of a session's transactions run one at a time with those of other such sessions.
#pragma once

#include <algorithm>

namespace interlock::storage {

// Transactions that mostly conflict commit faster in turn. So each conflict starts a serial phase.
// Its length quadruples if the session had a conflict soon after the previous phase, and otherwise
// it covers only the retry.
class SerialPolicy {
 public:
  // Call it once for each transaction that may write.
  bool begin_transaction() {
    is_serial_ = remaining_count_ != 0;
    remaining_count_ -= is_serial_ ? 1 : 0;
    concurrent_count_ = is_serial_ ? 0 : std::min(concurrent_count_ + 1, kProbationLength);
    return is_serial_;
  }

  void record_conflict() {
    if (!is_serial_) {
      phase_length_ =
          concurrent_count_ < kProbationLength ? std::min(4 * phase_length_, kMaxPhaseLength) : 1;
    }
    remaining_count_ = is_serial_ ? remaining_count_ + 1 : phase_length_;
  }

  void end_phase() { remaining_count_ = 0; }

 private:
  static constexpr int kProbationLength = 5;
  static constexpr int kMaxPhaseLength = 256;

  bool is_serial_ = false;
  int phase_length_ = 1;
  int remaining_count_ = 0;
  int concurrent_count_ = 0;  // Transactions since the latest serial one.
};

}  // namespace interlock::storage
