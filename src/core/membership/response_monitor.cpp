#include "membership/response_monitor.hpp"

#include <algorithm>
#include <cmath>

#include "membership/membership_messages.hpp"

namespace interlock {
namespace {

using namespace std::chrono_literals;

// A peer that was sent a lock message is pinged once it has been silent for kPingSilence, and at
// the latest kPingInterval after the previous ping.
constexpr Duration kPingSilence = 5ms;
constexpr Duration kPingInterval = 50ms;

// The threshold is kThresholdFactor times the highest recent response time of the other peers.
// kMinThreshold exceeds the scheduling delays of an unloaded host. See journal/demotion-policy.md.
constexpr Duration kMinThreshold = 25ms;
constexpr int kThresholdFactor = 2;
// A longer path has longer rare delays, so the minimum follows the mean of the other peers.
constexpr int kMeanFactor = 16;
constexpr Duration kPeakHalfLife = 20s;
// Parts of the threshold. A delay that most peers share is recognized before any of them is late.
constexpr int kDelayedPercent = 40;
constexpr int kLatePercent = 60;

// A member that begins to serve takes over resources in a burst, which delays its answers.
constexpr Duration kRebuildDuration = 500ms;
constexpr Duration kMinRebuildThreshold = 3 * kMinThreshold;

// A demotion was wrong if the stall would have cost less than its two rebuilds.
constexpr Duration kMaxWrongDemotionStall = 90ms;

// If this node's own timer is often late, the CPUs are saturated. Long stalls are then normal, and
// a rebuild takes several times as long. One stall counts for at most kMinThreshold.
constexpr double kSaturatedStallShare = 0.1;
constexpr Duration kStallAveragingTime = 1s;
constexpr Duration kMinSaturatedThreshold = 6 * kMinThreshold;

constexpr double kSlowOverdueScore = 3;
constexpr double kMaxOverdueScore = 8;
constexpr Duration kOverdueHalfLife = 5s;

// A mean is slow if it is kSlowMeanFactor times that of every other peer, and kMinSlowMean, for
// kSlowMeanDuration. The means of idle links need that long to follow a change of the network.
constexpr int kMeanSampleCount = 16;
constexpr double kMaxSampleWeight = 0.25;
constexpr int kSlowMeanFactor = 4;
constexpr Duration kMinSlowMean = 5ms;
constexpr Duration kSlowMeanDuration = 1500ms;

double divide_durations(Duration dividend, Duration divisor) {
  return std::chrono::duration<double>(dividend) / divisor;
}

double compute_decay_factor(Duration elapsed, Duration half_life) {
  return std::exp2(-divide_durations(elapsed, half_life));
}

}  // namespace

void ResponseMonitor::HighestValues::add_value(NodeId node, Duration value) {
  if (value > highest_) {
    second_highest_ = std::exchange(highest_, value);
    highest_node_ = node;
  } else if (value > second_highest_) {
    second_highest_ = value;
  }
}

void ResponseMonitor::install_view(MonotonicTime now, const View& previous_view) {
  visit_nodes(previous_view.nodes | view_.nodes, [&](NodeId node) {
    const NodeMask bit = get_node_bit(node);
    Link& link = links_[node];
    if (view_.members[node] != previous_view.members[node]) {
      link = {};
      pinged_nodes_ &= ~bit;
      addressed_nodes_ &= ~bit;
    } else if (view_.role_epochs[node] != previous_view.role_epochs[node]) {
      link.ping.is_sampled = false;
      link.ping.has_caused_demotion = view_.is_demoted(node) && (late_nodes_ & bit) != 0;
      link.peak = {};
      link.overdue_score = 0;
    }
    // The means of the serving peers are comparable only if they cover the same time.
    if (view_.epoch != previous_view.epoch && !view_.is_demoted(node)) {
      link.mean = {};
    }
    if ((view_.get_serving_nodes() & ~previous_view.get_serving_nodes() & bit) != 0) {
      link.rebuild_end_time = now + kRebuildDuration;
    }
  });
  classify_peers(now);
}

NodeMask ResponseMonitor::send_pings(MonotonicTime now, NodeMask nodes) {
  if (!config_.demotes_automatically) {
    return 0;
  }
  age_pings(now);
  nodes &= get_peer_nodes() & peers_.get_contacted_nodes() & ~pinged_nodes_;
  visit_nodes(nodes, [&](NodeId node) {
    links_[node].ping = {.send_time = now, .threshold = get_threshold(node), .is_sampled = true};
  });
  outbox_.broadcast(nodes, PingMessage{});
  pinged_nodes_ |= nodes;
  addressed_nodes_ &= ~nodes;
  return nodes;
}

void ResponseMonitor::receive_pong(MonotonicTime now, NodeId node) {
  if ((pinged_nodes_ & get_node_bit(node)) == 0) {
    return;
  }
  age_pings(now);
  pinged_nodes_ &= ~get_node_bit(node);
  Link& link = links_[node];
  if (link.ping.is_sampled) {
    record_sample(node);
  } else if (link.ping.has_caused_demotion) {
    // A stall that ends this soon is normal on this host, so the other peers may have one too.
    link.demotion_peak = link.ping.age < kMaxWrongDemotionStall ? link.ping.age : Duration();
  }
  classify_peers(now);
}

void ResponseMonitor::record_sample(NodeId node) {
  Link& link = links_[node];
  const Duration threshold = get_threshold(node);
  const bool is_overdue = link.has_sample && link.ping.own_delay >= threshold;
  if (is_overdue) {
    link.overdue_score = std::min(
        link.overdue_score + divide_durations(link.ping.own_delay, threshold), kMaxOverdueScore);
  }
  // The limit keeps one long stall from raising a threshold by more than kThresholdFactor.
  const Duration sample = std::min(link.ping.age, link.ping.threshold);
  // With no other peer, its own peak sets its threshold, and its stalls must not become normal.
  if (!view_.is_demoted(node) || !is_overdue || link.was_overdue) {
    link.peak = std::max(link.peak, sample);
  }
  link.mean.sample_count = std::min(link.mean.sample_count + 1, kMeanSampleCount);
  // An idle link has fewer samples, and its mean must follow a change as fast.
  const Duration interval =
      link.ping.send_time - std::exchange(link.mean.sample_time, link.ping.send_time);
  const double weight = std::max(
      1.0 / link.mean.sample_count,
      std::min(kMaxSampleWeight, divide_durations(interval, kMeanSampleCount * kPingInterval)));
  link.mean.value += std::chrono::duration_cast<Duration>((sample - link.mean.value) * weight);
  link.has_sample = true;
  link.was_overdue = is_overdue;
  link.was_slow = sample >= std::max(link.mean.value, kMinSlowMean);
}

void ResponseMonitor::check_peers(MonotonicTime now) {
  if (!config_.demotes_automatically) {
    return;
  }
  update_statistics(now);
  addressed_nodes_ = (addressed_nodes_ | outbox_.take_addressed_nodes()) & get_peer_nodes() &
                     peers_.get_contacted_nodes();
  NodeMask due_nodes = peers_.get_silent_nodes(now, addressed_nodes_, kPingSilence);
  visit_nodes(addressed_nodes_, [&](NodeId node) {
    due_nodes |= now - links_[node].ping.send_time >= kPingInterval ? get_node_bit(node) : 0;
  });
  send_pings(now, due_nodes);
  was_timer_set_ = (addressed_nodes_ & ~pinged_nodes_) != 0;
  classify_peers(now);
}

NodeMask ResponseMonitor::get_currently_slow_nodes() const {
  return select_nodes(slow_nodes_, [this](NodeId node) { return links_[node].was_slow; });
}

Duration ResponseMonitor::get_threshold(NodeId node) const {
  const Duration peak = peaks_.get_highest_except(node).value_or(links_[node].peak);
  const Duration mean = means_.get_highest_except(node).value_or(Duration());
  const Duration demotion_peak = demotion_peaks_.get_highest_except(node).value_or(Duration());
  const Duration minimum =
      last_check_time_ < links_[node].rebuild_end_time
          ? kMinRebuildThreshold
          : std::clamp(std::max(kMeanFactor * mean, kThresholdFactor * demotion_peak),
                       kMinThreshold, kMinRebuildThreshold);
  const Duration saturated_minimum =
      own_stall_share_ >= kSaturatedStallShare ? kMinSaturatedThreshold : Duration();
  return std::min(std::max({kThresholdFactor * peak, minimum, saturated_minimum}),
                  config_.timing.suspicion_timeout);
}

Duration ResponseMonitor::get_response_time(NodeId node) const {
  const Link& link = links_[node];
  return (pinged_nodes_ & get_node_bit(node)) != 0 ? std::max(link.mean.value, link.ping.age)
                                                   : link.mean.value;
}

// After a longer gap this node was not running, and the answers may be waiting in its sockets.
void ResponseMonitor::age_pings(MonotonicTime now) {
  const Duration elapsed = std::min(now - last_aging_time_, 2 * kCheckInterval);
  last_aging_time_ = now;
  visit_nodes(pinged_nodes_, [&](NodeId node) {
    links_[node].ping.age += elapsed;
    links_[node].ping.own_delay += is_delay_shared_ ? Duration::zero() : elapsed;
  });
}

void ResponseMonitor::update_statistics(MonotonicTime now) {
  const Duration elapsed = now - std::exchange(last_check_time_, now);
  const bool was_late = elapsed > 2 * kCheckInterval && was_timer_set_;
  own_stall_share_ =
      own_stall_share_ * std::exp(-divide_durations(elapsed, kStallAveragingTime)) +
      (was_late ? divide_durations(std::min(elapsed, kMinThreshold), kStallAveragingTime) : 0);
  const double peak_factor = compute_decay_factor(elapsed, kPeakHalfLife);
  const double overdue_factor = compute_decay_factor(elapsed, kOverdueHalfLife);
  peaks_ = demotion_peaks_ = {};
  means_ = {};
  visit_nodes(get_peer_nodes(), [&](NodeId node) {
    Link& link = links_[node];
    link.peak = std::chrono::duration_cast<Duration>(link.peak * peak_factor);
    link.demotion_peak = std::chrono::duration_cast<Duration>(link.demotion_peak * peak_factor);
    demotion_peaks_.add_value(node, link.demotion_peak);
    link.overdue_score *= overdue_factor;
    if (!view_.is_demoted(node)) {
      peaks_.add_value(node, link.peak);
      if (link.mean.sample_count != 0) {
        means_.add_value(node, link.mean.value);
      }
    }
  });
  visit_nodes(get_peer_nodes(), [&](NodeId node) {
    RunningMean& mean = links_[node].mean;
    const Duration other_mean = means_.get_highest_except(node).value_or(mean.value);
    const bool is_slow = mean.value >= std::max(kSlowMeanFactor * other_mean, kMinSlowMean);
    mean.slow_since = is_slow ? std::min(mean.slow_since, now) : kNever;
  });
}

void ResponseMonitor::classify_peers(MonotonicTime now) {
  Duration min_threshold = config_.timing.suspicion_timeout;
  visit_nodes(pinged_nodes_,
              [&](NodeId node) { min_threshold = std::min(min_threshold, get_threshold(node)); });
  const NodeMask delayed_nodes = select_nodes(pinged_nodes_, [&](NodeId node) {
    return links_[node].has_sample &&
           links_[node].ping.age >= min_threshold * kDelayedPercent / 100;
  });
  is_delay_shared_ = is_delay_shared(delayed_nodes, std::popcount(get_peer_nodes()));
  late_nodes_ = select_nodes(delayed_nodes, [&](NodeId node) {
    return links_[node].ping.own_delay >= get_threshold(node) * kLatePercent / 100;
  });
  overdue_nodes_ = select_nodes(
      late_nodes_, [&](NodeId node) { return links_[node].ping.own_delay >= get_threshold(node); });
  silent_nodes_ = select_nodes(delayed_nodes, [&](NodeId node) {
    return peers_.get_silence(now, node) >= now - links_[node].ping.send_time;
  });
  slow_nodes_ = select_nodes(get_peer_nodes(), [&](NodeId node) {
    const Link& link = links_[node];
    return link.overdue_score >= kSlowOverdueScore ||
           (link.mean.sample_count == kMeanSampleCount &&
            link.mean.slow_since <= now - kSlowMeanDuration);
  });
}

}  // namespace interlock
