#include "membership/demotion_policy.hpp"

#include <algorithm>

#include "membership/node_history.hpp"

namespace interlock {
namespace {

constexpr auto kLate = &ResponseReportMessage::late_nodes;
constexpr auto kSlow = &ResponseReportMessage::slow_nodes;

// Each demotion adds load to the serving members, so an overload must not demote one after another.
constexpr std::size_t kMembersPerDemotion = 4;
constexpr int kVotersPerReporter = 4;
// The epochs above this one are left for joins and departures.
constexpr std::uint32_t kLastDemotionEpoch = kMaxEpoch - kMaxEpoch / 16;

// Whether `nodes` are several, and most of one member's `peer_count` peers. The cause of their
// delay is then that member, the network or the load, and no demotion helps.
bool is_delay_shared(NodeMask nodes, int peer_count) {
  return std::popcount(nodes) > std::max(1, peer_count / 2);
}

bool permits_demotion(const MembershipRecord& record, DemotionCause cause) {
  const std::size_t demoted_count = std::popcount(
      cause == DemotionCause::slow ? record.get_member_nodes() & ~record.get_serving_nodes()
                                   : get_delayed_nodes(record));
  const std::size_t minimum_limit = cause == DemotionCause::unresponsive ? 2 : 1;
  return demoted_count < std::max(minimum_limit, record.members.size() / kMembersPerDemotion) &&
         record.epoch < kLastDemotionEpoch;
}

}  // namespace

void DemotionPolicy::install_view(MonotonicTime now, const View& previous_view) {
  if (view_.epoch != previous_view.epoch) {
    replicated_nodes_ = 0;
  }
  visit_nodes(view_.nodes, [&](NodeId node) {
    if (view_.members[node] != previous_view.members[node]) {
      reports_[node] = {};
    }
    if (view_.role_epochs[node] != previous_view.role_epochs[node]) {
      healthy_since_times_[node] = now;
    }
  });
}

void DemotionPolicy::receive_report(MonotonicTime now, NodeId reporter,
                                    const ResponseReportMessage& report) {
  // A ping of a slow peer causes a report too, so the members must not confirm every report.
  const NodeMask new_nodes = report.late_nodes & ~reports_[reporter].late_nodes;
  responses_.send_pings(now, new_nodes & ~view_.demoted_nodes & ~responses_.get_slow_nodes());
  reports_[reporter] = report;
}

void DemotionPolicy::update_reports(MonotonicTime now) {
  ResponseReportMessage& report = reports_[config_.node];
  const NodeMask slow_nodes = responses_.get_slow_nodes();
  // Each ping of a member that stays slow would otherwise cause two reports.
  const NodeMask late_nodes = responses_.get_late_nodes() & ~(slow_nodes & view_.demoted_nodes);
  if (report.late_nodes != late_nodes || report.slow_nodes != slow_nodes ||
      (report.epoch != view_.epoch && (late_nodes | slow_nodes) != 0)) {
    report = {view_.epoch, late_nodes, slow_nodes};
    outbox_.broadcast(view_.nodes & ~get_node_bit(config_.node), report);
  }
  // A demoted member has less load, so a late answer suffices to postpone its promotion.
  visit_nodes(view_.demoted_nodes, [&](NodeId node) {
    const bool is_overdue = (responses_.get_overdue_nodes() & get_node_bit(node)) != 0;
    if (has_quorum(node, DemotionCause::unresponsive) ||
        (is_overdue && has_quorum(node, DemotionCause::slow)) ||
        !heartbeats_.get_slot(node).is_established) {
      healthy_since_times_[node] = now;
    }
  });
}

std::optional<Demotion> DemotionPolicy::decide_demotion(const MembershipRecord& record) const {
  if (view_.is_demoted(config_.node) || has_silent_demoted_member() ||
      is_delay_shared(responses_.get_silent_nodes(), std::popcount(view_.nodes) - 1)) {
    return std::nullopt;
  }
  const NodeMask candidates = record.needs_recovery() ? replicated_nodes_ : view_.nodes;
  const NodeMask overdue_nodes = responses_.get_overdue_nodes();
  std::optional<Demotion> demotion =
      find_demotion(candidates & overdue_nodes, DemotionCause::unresponsive);
  if (!demotion) {
    demotion = find_demotion(candidates & (overdue_nodes | responses_.get_currently_slow_nodes()),
                             DemotionCause::slow);
  }
  return demotion && permits_demotion(record, demotion->evidence.cause) ? demotion : std::nullopt;
}

NodeMask DemotionPolicy::decide_promotions(MonotonicTime now,
                                           const MembershipRecord& record) const {
  NodeMask nodes = 0;
  if (!view_.is_demoted(config_.node) && !has_silent_demoted_member() && !record.needs_recovery()) {
    visit_nodes(view_.demoted_nodes & ~record.drained_nodes, [&](NodeId node) {
      nodes |= is_promotion_due(now, record, node) ? get_node_bit(node) : 0;
    });
  }
  return nodes;
}

// Shards that move while a node cannot report its locks stay frozen until it does, or is recovered.
bool DemotionPolicy::has_silent_demoted_member() const {
  return (responses_.get_silent_nodes() & view_.demoted_nodes) != 0;
}

NodeMask DemotionPolicy::get_reporters(NodeId node, ReportField field) const {
  NodeMask reporters = 0;
  visit_nodes(get_voters(node), [&](NodeId voter) {
    const ResponseReportMessage& report = reports_[voter];
    if ((report.*field & get_node_bit(node)) != 0 && report.epoch >= view_.role_epochs[node] &&
        !is_delay_shared(report.*field, std::popcount(view_.nodes) - 1)) {
      reporters |= get_node_bit(voter);
    }
  });
  return reporters;
}

NodeMask DemotionPolicy::get_reporters(NodeId node, DemotionCause cause) const {
  return get_reporters(node, kLate) |
         (cause == DemotionCause::slow ? get_reporters(node, kSlow) : 0);
}

// Two reporters rule out one bad link. Packet loss stalls only a few of a node's links at a time.
bool DemotionPolicy::has_quorum(NodeId node, DemotionCause cause) const {
  const int voter_count = std::popcount(get_voters(node));
  return std::popcount(get_reporters(node, cause)) >=
         std::max(std::clamp(voter_count, 1, 2), voter_count / kVotersPerReporter);
}

std::optional<Demotion> DemotionPolicy::find_demotion(NodeMask nodes, DemotionCause cause) const {
  std::optional<Demotion> demotion;
  visit_nodes(nodes & view_.get_serving_nodes(), [&](NodeId node) {
    if (has_quorum(node, cause)) {
      demotion = {node,
                  {.cause = cause,
                   .response_time = responses_.get_response_time(node),
                   .threshold = responses_.get_threshold(node),
                   .reporting_nodes = get_reporters(node, cause)}};
    }
  });
  return demotion;
}

// The serving members propose a promotion one renewal_interval apart.
bool DemotionPolicy::is_promotion_due(MonotonicTime now, const MembershipRecord& record,
                                      NodeId node) const {
  const int rank = std::popcount(get_voters(node) & (get_node_bit(config_.node) - 1));
  return now - healthy_since_times_[node] >=
             get_promotion_delay(record, node) + rank * config_.timing.renewal_interval &&
         kVotersPerReporter * std::popcount(get_reporters(node, kSlow)) <=
             std::popcount(get_voters(node)) &&
         heartbeats_.get_running_duration(node).has_value();
}

}  // namespace interlock
