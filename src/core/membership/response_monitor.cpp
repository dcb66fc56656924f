#include "membership/response_monitor.hpp"

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <cmath>

#include "membership/cluster_size.hpp"
#include "membership/membership_messages.hpp"

namespace interlock {
namespace {

using namespace std::chrono_literals;

// One suspected peer and one earlier fault leave the reference time unchanged.
constexpr std::size_t kReferencePeerCount = 3;
// Exceeds the scheduling delays of an unloaded host.
constexpr Duration kMinReferenceTime = 7500us;
// A longer path has longer rare delays and slower rebuilds, so the minimum follows the median.
constexpr int kMedianFactor = 5;
constexpr Duration kPeakHalfLife = 20s;

// The lowest threshold, in reference times.
constexpr int kOverdueFactor = 3;
// Where stalls occur, the next one may be much longer. So the threshold also has a margin: this
// many peaks, or this part of suspicion_timeout, which states the stalls that the operator expects.
constexpr int kMarginPeakFactor = 6;
constexpr int kMarginTimeoutDivisor = 40;
// Leaves a third of 100 ms for the ping and the takeover.
constexpr Duration kMaxMargin = 67500us;
// The lowest threshold for a member's first answer, which may wait for its connection.
constexpr Duration kFirstResponseThreshold = 1s;

// What the two rebuilds of a demotion cost, in reference times. A peer is slow once it has caused
// this much lag.
constexpr int kDemotionCostFactor = 12;
// The lag grows if the peer delays more than this part of the cluster's requests.
constexpr int kLagDrainDivisor = 160;
// A peer stays slow for at most this long after its last delay.
constexpr Duration kMaxSlowDuration = 1s;

// A member that begins to serve takes over resources in a burst, which delays its answers.
// That lasts this many reference times.
constexpr int kRebuildFactor = 67;

using DurationList = boost::container::static_vector<Duration, kMaxNodeCount>;

// Returns the value at `rank`, counting from 1, or the lowest if there are fewer. Reorders
// `values`.
Duration select_highest(DurationList& values, std::size_t rank) {
  if (values.empty()) {
    return {};
  }
  const auto value = values.nth(std::min(values.size(), rank) - 1);
  std::nth_element(values.begin(), value, values.end(), std::greater());
  return *value;
}

double compute_decay_factor(Duration elapsed, Duration half_life) {
  return std::exp2(-(std::chrono::duration<double>(elapsed) / half_life));
}

}  // namespace

void ResponseMonitor::install_view(MonotonicTime now, const View& previous_view,
                                   NodeMask unresponsive_nodes) {
  visit_nodes(previous_view.nodes | view_.nodes, [&](NodeId node) {
    const NodeMask bit = get_node_bit(node);
    Link& link = links_[node];
    if (view_.members[node] != previous_view.members[node]) {
      link = {};
      pinged_nodes_ &= ~bit;
      addressed_nodes_ &= ~bit;
    } else if ((unresponsive_nodes & previous_view.get_serving_nodes() & bit) != 0) {
      link.takeover_end_time = now + 2 * get_threshold(node);
      if ((pinged_nodes_ & bit) == 0) {
        record_wrong_demotion(link);
      }
    }
    if ((view_.get_serving_nodes() & ~previous_view.get_serving_nodes() & bit) != 0) {
      link.lag = {};
      link.rebuild_end_time = now + kRebuildFactor * std::clamp(reference_time_, kMinReferenceTime,
                                                                kMaxMargin / kOverdueFactor);
    }
  });
  classify_peers(now);
}

NodeMask ResponseMonitor::send_pings(MonotonicTime now, NodeMask nodes) {
  nodes &= get_peer_nodes() & peers_.get_contacted_nodes() & ~pinged_nodes_;
  if (!config_.demotes_automatically || nodes == 0) {
    return 0;
  }
  age_pings(now);
  visit_nodes(nodes, [&](NodeId node) {
    links_[node].ping_time = now;
    links_[node].ping_reference_time = reference_time_;
  });
  outbox_.broadcast(nodes, PingMessage{});
  pinged_nodes_ |= nodes;
  addressed_nodes_ &= ~nodes;
  return nodes;
}

void ResponseMonitor::receive_pong(MonotonicTime now, NodeId node) {
  const NodeMask bit = get_node_bit(node);
  if ((pinged_nodes_ & bit) == 0) {
    return;
  }
  age_pings(now);
  record_response(node);
  if (now < links_[node].takeover_end_time) {
    record_wrong_demotion(links_[node]);
  }
  for (NodeMask* nodes : {&pinged_nodes_, &silent_nodes_, &late_nodes_, &overdue_nodes_}) {
    *nodes &= ~bit;
  }
}

void ResponseMonitor::record_response(NodeId node) {
  Link& link = links_[node];
  link.lag = std::min(get_lag(node), kDemotionCostFactor * link.ping_reference_time +
                                         compute_tolerated_lag(kMaxSlowDuration));
  link.max_reference_time = {};
  const Duration age = std::exchange(link.ping_age, {});
  // A delay counts in full only if two answers in a row have it, so that no fault becomes normal.
  const Duration limit = view_.is_demoted(node) ? Duration() : 2 * link.ping_reference_time;
  link.peak =
      std::max(link.peak, std::min(age, std::max(limit, link.response_time.value_or(limit))));
  link.response_time = age;
}

// The peer has answered before its takeover could end. Every member observes that, however late it
// sent its ping.
void ResponseMonitor::record_wrong_demotion(Link& link) {
  link.takeover_end_time = {};
  link.peak = std::max(link.peak, link.response_time.value_or(Duration()));
  wrong_demotion_margin_ = get_max_margin();
}

void ResponseMonitor::check_peers(MonotonicTime now) {
  if (!config_.demotes_automatically) {
    return;
  }
  decay_measurements(now - std::exchange(last_check_time_, now));
  age_pings(now);
  const NodeMask previous_delayed_nodes = silent_nodes_ | late_nodes_;
  classify_peers(now);
  addressed_nodes_ = (addressed_nodes_ | outbox_.take_addressed_nodes()) & get_peer_nodes() &
                     peers_.get_contacted_nodes();
  const NodeMask due_nodes =
      lagging_nodes_ | select_silent_recipients(now) | select_next_recipient(now);
  // The other peers may be idle, and their answers show whether they share a new delay. Their
  // pings must be old enough to raise the reference time before the first one is overdue.
  const bool has_new_delay =
      ((silent_nodes_ | late_nodes_) & ~previous_delayed_nodes & ~view_.demoted_nodes) != 0;
  send_pings(now, has_new_delay ? get_peer_nodes() : due_nodes);
}

// Those that have owed an answer, and sent nothing, for two checks.
NodeMask ResponseMonitor::select_silent_recipients(MonotonicTime now) {
  return select_nodes(addressed_nodes_ & outbox_.get_awaited_nodes(), [&](NodeId node) {
    MonotonicTime& start_time = links_[node].wait_start_time;
    if (now - start_time >= peers_.get_silence(now, node)) {
      start_time = now;
    }
    return now - start_time >= 2 * kCheckInterval;
  });
}

// A release has no answer, and a peer that sends but does not receive is never silent. So all
// recipients are also pinged in turn, at a total rate that does not depend on their number.
NodeMask ResponseMonitor::select_next_recipient(MonotonicTime now) {
  if (addressed_nodes_ == 0 || now < next_sample_time_) {
    return 0;
  }
  next_sample_time_ = now + 2 * kCheckInterval;
  const int first_node = static_cast<int>(sampled_node_) + 1;
  sampled_node_ =
      (first_node + std::countr_zero(std::rotr(addressed_nodes_, first_node))) % kMaxNodeCount;
  return get_node_bit(sampled_node_);
}

NodeMask ResponseMonitor::get_currently_slow_nodes() const {
  return select_nodes(slow_nodes_, [this](NodeId node) {
    return get_response_time(node) > get_reference_time(node);
  });
}

Duration ResponseMonitor::get_max_margin() const {
  return scale_to_cluster_size(kMaxMargin, std::popcount(view_.nodes));
}

Duration ResponseMonitor::get_reference_time(NodeId node) const {
  const int factor = last_check_time_ < links_[node].rebuild_end_time ? kOverdueFactor : 1;
  return std::min(factor * std::max(reference_time_, links_[node].max_reference_time),
                  config_.timing.suspicion_timeout / kOverdueFactor);
}

// A demoted peer must not look healthy because its own demotion has raised the threshold.
Duration ResponseMonitor::get_threshold(NodeId node) const {
  return std::max({kOverdueFactor * get_reference_time(node), margin_,
                   view_.is_demoted(node) ? Duration() : wrong_demotion_margin_,
                   links_[node].response_time ? Duration() : kFirstResponseThreshold});
}

Duration ResponseMonitor::get_response_time(NodeId node) const {
  return std::max(links_[node].response_time.value_or(Duration()), links_[node].ping_age);
}

// After a longer gap this node was not running, and the answers may be waiting in its sockets.
void ResponseMonitor::age_pings(MonotonicTime now) {
  const Duration elapsed = std::min(now - std::exchange(last_aging_time_, now), 2 * kCheckInterval);
  visit_nodes(pinged_nodes_, [&](NodeId node) { links_[node].ping_age += elapsed; });
}

Duration ResponseMonitor::get_lag(NodeId node) const {
  const Link& link = links_[node];
  const Duration excess =
      link.response_time ? link.ping_age - get_reference_time(node) : Duration();
  return link.lag + std::max(excess, Duration());
}

Duration ResponseMonitor::compute_tolerated_lag(Duration elapsed) const {
  return elapsed * std::popcount(view_.nodes) / kLagDrainDivisor;
}

void ResponseMonitor::decay_measurements(Duration elapsed) {
  const Duration margin_half_life =
      scale_to_cluster_size(kPeakHalfLife, std::popcount(view_.nodes));
  wrong_demotion_margin_ = std::chrono::duration_cast<Duration>(
      wrong_demotion_margin_ * compute_decay_factor(elapsed, margin_half_life));
  const double factor = compute_decay_factor(elapsed, kPeakHalfLife);
  visit_nodes(get_peer_nodes(), [&](NodeId node) {
    Link& link = links_[node];
    link.peak = std::chrono::duration_cast<Duration>(link.peak * factor);
    link.lag -= std::min(link.lag, compute_tolerated_lag(elapsed));
  });
}

// An only peer is compared with its own earlier answers.
void ResponseMonitor::update_reference_time() {
  DurationList peaks;
  DurationList response_times;
  const bool has_one_peer = std::has_single_bit(get_peer_nodes());
  visit_nodes(get_peer_nodes(), [&](NodeId node) {
    const Link& link = links_[node];
    peaks.push_back(has_one_peer ? link.peak : std::max(link.peak, link.ping_age));
    response_times.push_back(link.response_time.value_or(Duration()));
  });
  const Duration median = select_highest(response_times, response_times.size() / 2 + 1);
  const Duration peak = select_highest(peaks, kReferencePeerCount);
  reference_time_ = std::max(peak, std::clamp(kMedianFactor * median, kMinReferenceTime,
                                              get_max_margin() / kOverdueFactor));
  margin_ = std::min(
      std::max(kMarginPeakFactor * peak, config_.timing.suspicion_timeout / kMarginTimeoutDivisor),
      get_max_margin());
  visit_nodes(pinged_nodes_, [this](NodeId node) {
    links_[node].max_reference_time = std::max(links_[node].max_reference_time, reference_time_);
  });
}

void ResponseMonitor::classify_peers(MonotonicTime now) {
  update_reference_time();
  late_nodes_ = select_nodes(pinged_nodes_, [this](NodeId node) {
    return links_[node].ping_age >= get_threshold(node) * 2 / 3;
  });
  overdue_nodes_ = select_nodes(
      late_nodes_, [this](NodeId node) { return links_[node].ping_age >= get_threshold(node); });
  silent_nodes_ = select_nodes(pinged_nodes_, [&](NodeId node) {
    const Link& link = links_[node];
    return std::min(link.ping_age, peers_.get_silence(now, node)) >=
           (link.response_time ? link.ping_reference_time : kFirstResponseThreshold);
  });
  lagging_nodes_ =
      select_nodes(get_peer_nodes(), [this](NodeId node) { return links_[node].lag > Duration(); });
  slow_nodes_ = select_nodes(lagging_nodes_ | late_nodes_, [this](NodeId node) {
    return get_lag(node) >= kDemotionCostFactor * get_reference_time(node);
  });
}

}  // namespace interlock
