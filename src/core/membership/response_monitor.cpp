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
constexpr int kLatePercent = 60;
constexpr Duration kPeakHalfLife = 20s;

// A member that begins to serve takes over resources in a burst, which delays its answers.
constexpr Duration kRebuildDuration = 500ms;
constexpr Duration kMinRebuildThreshold = 3 * kMinThreshold;

// Both limits of Link::overdue_sum are multiples of the threshold.
constexpr int kSlowOverdueSum = 3;
constexpr int kMaxOverdueSum = 8;
constexpr Duration kOverdueHalfLife = 5s;

// A mean is slow if it is kSlowMeanFactor times that of every other peer, and kMinSlowMean.
constexpr int kMeanSampleCount = 16;
constexpr int kSlowMeanFactor = 4;
constexpr Duration kMinSlowMean = 5ms;

double compute_decay_factor(Duration elapsed, Duration half_life) {
  return std::exp2(-std::chrono::duration<double>(elapsed) / half_life);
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
      link = {
          .ping_time = link.ping_time, .ping_age = link.ping_age, .has_sample = link.has_sample};
    }
    if ((view_.get_serving_nodes() & ~previous_view.get_serving_nodes() & bit) != 0) {
      link.rebuild_end_time = now + kRebuildDuration;
    }
  });
  classify_peers();
}

NodeMask ResponseMonitor::send_pings(MonotonicTime now, NodeMask nodes) {
  if (!config_.demotes_automatically) {
    return 0;
  }
  age_pings(now);
  nodes &= get_peer_nodes() & peers_.get_contacted_nodes() & ~pinged_nodes_;
  visit_nodes(nodes, [&](NodeId node) {
    Link& link = links_[node];
    link.ping_time = now;
    link.ping_age = {};
    link.is_ping_sampled = true;
    link.is_delay_shared = false;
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
  if (Link& link = links_[node]; link.is_ping_sampled) {
    // The limit keeps one long stall from raising the others' threshold by more than its factor.
    const Duration threshold = get_threshold(node);
    const Duration sample = std::min(link.ping_age, threshold);
    if (link.ping_age >= threshold && link.has_sample && !link.is_delay_shared) {
      link.overdue_sum = std::min(link.overdue_sum + link.ping_age, kMaxOverdueSum * threshold);
    }
    link.peak = std::max(link.peak, sample);
    link.mean += (sample - link.mean) / kMeanSampleCount;
    link.has_sample = true;
  }
  classify_peers();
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
    due_nodes |= now - links_[node].ping_time >= kPingInterval ? get_node_bit(node) : 0;
  });
  send_pings(now, due_nodes);
  classify_peers();
}

Duration ResponseMonitor::get_threshold(NodeId node) const {
  const Duration peak = peaks_.get_highest_except(node).value_or(links_[node].peak);
  const Duration minimum =
      last_check_time_ < links_[node].rebuild_end_time ? kMinRebuildThreshold : kMinThreshold;
  return std::min(std::max(kThresholdFactor * peak, minimum), config_.timing.suspicion_timeout);
}

Duration ResponseMonitor::get_response_time(NodeId node) const {
  const Link& link = links_[node];
  return (pinged_nodes_ & get_node_bit(node)) != 0 ? std::max(link.mean, link.ping_age) : link.mean;
}

// After a longer gap this node was not running, and the answers may be waiting in its sockets.
void ResponseMonitor::age_pings(MonotonicTime now) {
  const Duration elapsed = std::min(now - last_aging_time_, 2 * kCheckInterval);
  last_aging_time_ = now;
  visit_nodes(pinged_nodes_, [&](NodeId node) { links_[node].ping_age += elapsed; });
}

void ResponseMonitor::update_statistics(MonotonicTime now) {
  const Duration elapsed = now - std::exchange(last_check_time_, now);
  const double peak_factor = compute_decay_factor(elapsed, kPeakHalfLife);
  const double overdue_factor = compute_decay_factor(elapsed, kOverdueHalfLife);
  peaks_ = {};
  means_ = {};
  visit_nodes(get_peer_nodes(), [&](NodeId node) {
    Link& link = links_[node];
    link.peak = std::chrono::duration_cast<Duration>(link.peak * peak_factor);
    link.overdue_sum = std::chrono::duration_cast<Duration>(link.overdue_sum * overdue_factor);
    if (!view_.is_demoted(node)) {
      peaks_.add_value(node, link.peak);
      means_.add_value(node, link.mean);
    }
  });
}

void ResponseMonitor::classify_peers() {
  overdue_nodes_ = late_nodes_ = slow_nodes_ = 0;
  visit_nodes(get_peer_nodes(), [&](NodeId node) {
    const NodeMask bit = get_node_bit(node);
    if (const Link& link = links_[node]; link.has_sample && (pinged_nodes_ & bit) != 0) {
      overdue_nodes_ |= link.ping_age >= get_threshold(node) ? bit : 0;
      late_nodes_ |= link.ping_age >= get_threshold(node) * kLatePercent / 100 ? bit : 0;
    }
    slow_nodes_ |= is_slow(node) ? bit : 0;
  });
  if (is_delay_shared(late_nodes_, std::popcount(get_peer_nodes()))) {
    visit_nodes(pinged_nodes_, [&](NodeId node) { links_[node].is_delay_shared = true; });
  }
}

bool ResponseMonitor::is_slow(NodeId node) const {
  const Link& link = links_[node];
  const Duration other_mean = means_.get_highest_except(node).value_or(link.mean);
  return link.overdue_sum >= kSlowOverdueSum * get_threshold(node) ||
         link.mean >= std::max(kSlowMeanFactor * other_mean, kMinSlowMean);
}

}  // namespace interlock
