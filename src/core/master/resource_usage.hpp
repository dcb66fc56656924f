// What a master remembers about one resource's traffic, and the decisions that follow from it.
// They affect speed only.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

#include "base/member_id.hpp"
#include "protocol/lock_policy.hpp"

namespace interlock {

class ResourceUsage {
 public:
  // Counts a request of `node` in a majority vote. Another node's request counts twice, so a node
  // keeps its lead only with more than two thirds of the requests.
  void record_request(NodeId node, const LockPolicy& policy) {
    if (node == leader_) {
      lead_ = std::min<std::uint32_t>(lead_ + 1, policy.remaster_threshold + 2);
    } else if (lead_ > 2) {
      lead_ -= 2;
    } else {
      set_leader(node, 1);
    }
  }
  void set_leader(NodeId node, std::uint32_t lead) {
    leader_ = node;
    lead_ = lead;
  }
  NodeId get_leader() const { return leader_; }
  // Whether one more request makes `node` dominant.
  bool is_about_to_dominate(NodeId node, const LockPolicy& policy) const {
    return node == leader_ && lead_ + 1U >= policy.remaster_threshold;
  }

  // Counts a grant in a shared mode, and returns whether the resource is hot.
  bool record_shared_grant(MonotonicTime now, const LockPolicy& policy) {
    if (get_ticks_since_last_shared_grant(now) > kMaxGapTicks) {
      consecutive_shared_grant_count_ = 0;
    }
    last_shared_grant_tick_ = get_tick(now);
    consecutive_shared_grant_count_ +=
        consecutive_shared_grant_count_ < kMaxConsecutiveSharedGrantCount ? 1 : 0;
    return consecutive_shared_grant_count_ >=
           std::min(policy.delegation_threshold << recall_level_, kMaxConsecutiveSharedGrantCount);
  }
  void record_write() { consecutive_shared_grant_count_ = 0; }

  // Delegated grants do not reach the master, so the last shared grant that it saw dates the
  // delegations. A recall soon after it doubles the threshold, and a late one halves it.
  void record_delegation_recall(MonotonicTime now) {
    if (get_ticks_since_last_shared_grant(now) <= kShortDelegationTicks) {
      recall_level_ += recall_level_ < kMaxRecallLevel ? 1 : 0;
    } else {
      recall_level_ -= recall_level_ > 0 ? 1 : 0;
    }
    consecutive_shared_grant_count_ = 0;
  }

  void record_upgrade_recall() { declined_upgrade_count_ = kDeclinedUpgradesPerRecall; }
  // Returns false for the first few upgrade rights after one was recalled.
  bool take_upgrade_right() {
    if (declined_upgrade_count_ == 0) {
      return true;
    }
    --declined_upgrade_count_;
    return false;
  }

 private:
  static constexpr Duration kTick = std::chrono::milliseconds(64);
  static constexpr std::uint16_t kMaxGapTicks = 32;
  static constexpr std::uint16_t kShortDelegationTicks = 1;
  static constexpr std::uint8_t kMaxRecallLevel = 8;
  // The most consecutive shared grants that an offer needs. See journal/delegation.md.
  static constexpr std::uint32_t kMaxConsecutiveSharedGrantCount = 2048;
  static constexpr std::uint8_t kDeclinedUpgradesPerRecall = 4;

  static std::uint16_t get_tick(MonotonicTime now) { return now.time_since_epoch() / kTick; }
  std::uint16_t get_ticks_since_last_shared_grant(MonotonicTime now) const {
    return get_tick(now) - last_shared_grant_tick_;
  }

  std::uint16_t last_shared_grant_tick_ = 0;
  std::uint16_t consecutive_shared_grant_count_ : 12 = 0;
  std::uint16_t recall_level_ : 4 = 0;
  std::uint16_t declined_upgrade_count_ : 3 = 0;
  std::uint16_t leader_ : std::bit_width(kMaxNodeCount - 1) = 0;
  std::uint16_t lead_ : 7 = 0;
};

}  // namespace interlock
