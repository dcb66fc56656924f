// Guesses whether a new lock in a shared mode will be converted up.
#pragma once

#include <algorithm>
#include <array>

#include "lock/mode.hpp"

namespace interlock {

// An unused upgrade right makes the next reader pay a recall. So a node asks for rights only while
// at least one in kCreditPerUpgrade of its recent locks in that mode was converted up.
class UpgradePredictor {
 public:
  void record_upgrade(Mode held_mode) {
    int& credit = credits_[get_mode_index(held_mode)];
    credit = std::min(credit + kCreditPerUpgrade, kMaxCredit);
  }

  // Counts a new lock in `mode`, and returns whether to ask for an upgrade right.
  bool take_credit(Mode mode) {
    int& credit = credits_[get_mode_index(mode)];
    if (credit == 0) {
      return false;
    }
    --credit;
    return true;
  }

 private:
  static constexpr int kCreditPerUpgrade = 16;
  static constexpr int kMaxCredit = 4096;

  std::array<int, kModeCount> credits_{};
};

}  // namespace interlock
