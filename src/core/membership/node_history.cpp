#include "membership/node_history.hpp"

#include <algorithm>

#include "membership/cluster_size.hpp"

namespace interlock {
namespace {

using namespace std::chrono_literals;

// The rejoin delay is suspicion_timeout * 2^(level - 1), and zero below kFirstDelayedLevel.
constexpr int kFirstDelayedLevel = 2;
constexpr int kMaxRejoinLevel = 5;
// The promotion delay is kFirstPromotionDelay * 2^level. A large cluster reaches the maximum
// sooner.
constexpr Duration kFirstPromotionDelay = 2s;
constexpr int kMaxPromotionLevel = 6;
// A failure within this time after an eviction or a promotion is a repetition.
constexpr Duration kRepetitionWindow = 1min;
// Longer, because rare lapses of a lease take minutes to add up to an eviction.
constexpr Duration kDiskRepetitionWindow = 10min;

NodeHistory get_history(const MembershipRecord& record, NodeId node) {
  const auto history = std::find_if(record.node_histories.begin(), record.node_histories.end(),
                                    [node](const auto& entry) { return entry.node == node; });
  return history != record.node_histories.end() ? *history : NodeHistory{.node = node};
}

void store_history(MembershipRecord& record, NodeHistory history) {
  erase_node_history(record, history.node);
  record.node_histories.push_back(std::move(history));
}

bool is_within(std::optional<WallTime> event_time, WallTime time, Duration window) {
  return event_time && *event_time > time - window && *event_time < time + window;
}

// A node whose messages still arrive has not stopped, so it has lost only its path to the disk.
bool is_disk_path_failure(const EvictionEvidence& evidence, const MembershipTiming& timing) {
  return evidence.cause == EvictionCause::lease_lapsed ||
         (evidence.cause == EvictionCause::heartbeat_stale &&
          evidence.peer_silence < timing.suspicion_timeout / 2);
}

// A refused connection usually means a crash, so it delays a join only when it repeats.
int get_network_rejoin_level(int level, const EvictionEvidence& evidence) {
  const int raised_level = evidence.was_established ? 0 : level + 1;
  if (evidence.cause == EvictionCause::partition) {
    return std::max(raised_level, kFirstDelayedLevel);
  }
  return evidence.cause == EvictionCause::connection_refused ? raised_level : 0;
}

// A node that had no disk at all can join only once the disk is back, so the same holds for it.
int get_disk_rejoin_level(const NodeHistory& history, EvictionCause cause, WallTime time) {
  const bool is_repetition =
      history.has_lost_disk && is_within(history.eviction_time, time, kDiskRepetitionWindow);
  return std::max(is_repetition ? history.rejoin_level + 1 : 1,
                  cause == EvictionCause::lease_lapsed ? kFirstDelayedLevel : 1);
}

}  // namespace

Duration get_rejoin_delay(const MembershipRecord& record, NodeId node) {
  const int level = std::min<int>(get_history(record, node).rejoin_level, kMaxRejoinLevel);
  if (level < kFirstDelayedLevel || record.members.empty()) {
    return {};
  }
  return record.timing.suspicion_timeout * (1 << (level - 1));
}

bool needs_disk_check(const MembershipRecord& record, NodeId node) {
  return get_history(record, node).has_lost_disk;
}

bool has_failed_recently(const MembershipRecord& record, NodeId node, WallTime time) {
  return is_within(get_history(record, node).eviction_time, time, kRepetitionWindow);
}

Duration get_promotion_delay(const MembershipRecord& record, NodeId node) {
  const int level = std::min<int>(get_history(record, node).promotion_level, kMaxPromotionLevel);
  return std::min(
      scale_to_cluster_size(kFirstPromotionDelay, std::popcount(record.get_member_nodes())) *
          (1 << level),
      kFirstPromotionDelay * (1 << kMaxPromotionLevel));
}

void record_eviction(MembershipRecord& record, NodeId node, const EvictionEvidence& evidence,
                     WallTime time) {
  if (evidence.cause == EvictionCause::operator_request ||
      evidence.cause == EvictionCause::incompatible_version) {
    erase_node_history(record, node);
    return;
  }
  NodeHistory history = get_history(record, node);
  const bool has_lost_disk = is_disk_path_failure(evidence, record.timing);
  const int level = has_lost_disk ? get_disk_rejoin_level(history, evidence.cause, time)
                                  : get_network_rejoin_level(history.rejoin_level, evidence);
  history.rejoin_level = static_cast<std::uint8_t>(std::min(level, kMaxRejoinLevel));
  history.has_lost_disk = has_lost_disk;
  history.eviction_time = time;
  store_history(record, std::move(history));
}

void record_demotion(MembershipRecord& record, NodeId node, WallTime time) {
  NodeHistory history = get_history(record, node);
  if (!history.promotion_time) {
    return;
  }
  const Duration window = kRepetitionWindow + get_promotion_delay(record, node);
  const int level =
      is_within(history.promotion_time, time, window) ? history.promotion_level + 1 : 0;
  history.promotion_level = static_cast<std::uint8_t>(std::min(level, kMaxPromotionLevel));
  history.promotion_time.reset();
  store_history(record, std::move(history));
}

void record_promotion(MembershipRecord& record, NodeId node, WallTime time) {
  NodeHistory history = get_history(record, node);
  history.promotion_time = time;
  store_history(record, std::move(history));
}

bool end_rejoin_backoff(MembershipRecord& record, NodeId node) {
  NodeHistory history = get_history(record, node);
  if (history.rejoin_level == 0) {
    return false;
  }
  history.rejoin_level = 0;
  store_history(record, std::move(history));
  return true;
}

void erase_node_history(MembershipRecord& record, NodeId node) {
  std::erase_if(record.node_histories, [node](const auto& entry) { return entry.node == node; });
}

}  // namespace interlock
