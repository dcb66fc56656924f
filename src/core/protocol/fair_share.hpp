// Divides the time of one thread among lockspaces. See journal/lockspace-fair-share.md.
#pragma once

#include <bit>
#include <utility>

#include "base/time.hpp"
#include "protocol/lockspace_table.hpp"

namespace interlock {

// A lockspace that is alone runs without a limit. While another has recently been active, it runs
// in short turns. While another is active, it also pauses whenever it has used more than its share.
// So one that stays within its share never pauses. Not thread-safe.
class FairShare {
 public:
  enum class Turn : std::uint8_t { full, reduced, none };

  // Activity counts for this long as current, and as recent.
  static constexpr Duration kActiveInterval = std::chrono::milliseconds(5);
  static constexpr Duration kRecentInterval = std::chrono::seconds(1);
  // A lockspace can save up its share of this interval.
  static constexpr Duration kMaxCredit = std::chrono::milliseconds(20);
  // Bounds a pause, since a charge may include a preemption of the thread.
  static constexpr Duration kMaxDebt = std::chrono::milliseconds(1);

  // Each charge causes `cost_factor` times as much work in all.
  explicit FairShare(int cost_factor) : cost_factor_(cost_factor) {}

  void set_shares(const LockspaceTable& table) {
    accounts_.resize(table.get_lockspace_count());
    for (LockspaceId lockspace = 0; lockspace < get_lockspace_count(); ++lockspace) {
      accounts_[lockspace].share = table.get_definition(lockspace).share;
    }
  }
  bool is_enabled() const { return accounts_.size() > 1; }

  // Precedes each round. The lockspaces of `active_lockspaces` have had work since the last one.
  void begin_round(MonotonicTime now, LockspaceMask active_lockspaces) {
    now_ = now;
    active_lockspaces |= std::exchange(charged_lockspaces_, 0);
    active_lockspaces_ = recent_lockspaces_ = recent_share_sum_ = 0;
    for (LockspaceId lockspace = 0; lockspace < get_lockspace_count(); ++lockspace) {
      Account& account = accounts_[lockspace];
      const LockspaceMask bit = get_lockspace_bit(lockspace);
      account.activity_time = (active_lockspaces & bit) != 0 ? now : account.activity_time;
      active_lockspaces_ |= account.activity_time > now - kActiveInterval ? bit : 0;
      if (account.activity_time > now - kRecentInterval) {
        recent_lockspaces_ |= bit;
        recent_share_sum_ += account.share;
      }
    }
  }
  LockspaceMask get_active_lockspaces() const { return active_lockspaces_; }

  // Those whose turn is not Turn::full.
  LockspaceMask get_reduced_lockspaces() const {
    const bool has_one = std::has_single_bit(recent_lockspaces_);
    return recent_lockspaces_ == 0 ? 0 : ~(has_one ? recent_lockspaces_ : 0);
  }

  Turn get_turn(LockspaceId lockspace) const {
    const LockspaceMask others = ~get_lockspace_bit(lockspace);
    if ((recent_lockspaces_ & others) == 0) {
      return Turn::full;
    }
    return (active_lockspaces_ & others) != 0 && get_resume_time(lockspace) > now_ ? Turn::none
                                                                                   : Turn::reduced;
  }
  // When a pause of `lockspace` ends.
  MonotonicTime get_resume_time(LockspaceId lockspace) const {
    return accounts_[lockspace].paid_time;
  }

  // The sum of its charges.
  Duration get_used_time(LockspaceId lockspace) const {
    return lockspace < accounts_.size() ? accounts_[lockspace].used_time : Duration();
  }

  // `lockspace` has run for `duration` in this round.
  void charge_time(LockspaceId lockspace, Duration duration) {
    Account& account = accounts_[lockspace];
    const LockspaceMask bit = get_lockspace_bit(lockspace);
    charged_lockspaces_ |= bit;
    account.used_time += duration;
    const auto share_sum = static_cast<std::int64_t>(
        recent_share_sum_ + ((recent_lockspaces_ & bit) != 0 ? 0 : account.share));
    // A single preemption must not use up the credit of a lockspace that is within its share.
    const Duration cost = std::min(duration * cost_factor_ * share_sum / account.share, kMaxDebt);
    account.paid_time =
        std::min(std::max(account.paid_time, now_ - kMaxCredit) + cost, now_ + kMaxDebt);
  }

 private:
  struct Account {
    std::uint32_t share = kDefaultLockspaceShare;
    MonotonicTime activity_time = MonotonicTime::min();
    // Its share of the time until then covers all its charges.
    MonotonicTime paid_time = MonotonicTime::min();
    Duration used_time{};
  };

  LockspaceId get_lockspace_count() const { return static_cast<LockspaceId>(accounts_.size()); }

  int cost_factor_;
  std::vector<Account> accounts_{1};
  MonotonicTime now_;
  LockspaceMask charged_lockspaces_ = 0;
  LockspaceMask active_lockspaces_ = 0;
  LockspaceMask recent_lockspaces_ = 0;
  std::uint64_t recent_share_sum_ = 0;
};

}  // namespace interlock
