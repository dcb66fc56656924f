// Decides which member to demote, and which to promote. docs/internals/membership.md states the
// rules.
#pragma once

#include <array>
#include <optional>

#include "membership/heartbeat_monitor.hpp"
#include "membership/membership_messages.hpp"
#include "membership/record_changes.hpp"
#include "membership/response_monitor.hpp"

namespace interlock {

// The members that are demoted for their response times.
inline NodeMask get_delayed_nodes(const MembershipRecord& record) {
  return record.get_demoted_nodes(DemotionCause::unresponsive) |
         record.get_demoted_nodes(DemotionCause::slow);
}

// Each member tells the others which peers it finds late or slow, whenever that changes. The swap
// of the record decides between competing proposals, so safety depends on nothing here.
class DemotionPolicy {
 public:
  // The references must outlive the policy.
  DemotionPolicy(const MembershipConfig& config, const View& view,
                 const HeartbeatMonitor& heartbeats, ResponseMonitor& responses, Outbox& outbox)
      : config_(config),
        view_(view),
        heartbeats_(heartbeats),
        responses_(responses),
        outbox_(outbox) {}

  void install_view(MonotonicTime now, const View& previous_view);
  // Also pings the reported nodes, so that an idle member can confirm the report.
  void receive_report(MonotonicTime now, NodeId reporter, const ResponseReportMessage& report);
  // Sends this node's report if it has changed, and tracks the health of the demoted members.
  void update_reports(MonotonicTime now);

  // The masters whose retained locks have a witness in this epoch. Only these are demoted while a
  // recovery is pending.
  void set_replicated_nodes(NodeMask nodes) { replicated_nodes_ = nodes; }

  // `record` must be that of the view.
  std::optional<Demotion> decide_demotion(const MembershipRecord& record) const;
  NodeMask decide_promotions(MonotonicTime now, const MembershipRecord& record) const;
  bool has_silent_demoted_member() const;

 private:
  using ReportField = NodeMask ResponseReportMessage::*;

  NodeMask get_voters(NodeId node) const { return view_.get_serving_nodes() & ~get_node_bit(node); }
  // The voters whose report lists `node` in `field`.
  NodeMask get_reporters(NodeId node, ReportField field) const;
  // Those that support a demotion for `cause`.
  NodeMask get_reporters(NodeId node, DemotionCause cause) const;
  bool has_quorum(NodeId node, DemotionCause cause) const;
  std::optional<Demotion> find_demotion(NodeMask nodes, DemotionCause cause) const;
  bool is_promotion_due(MonotonicTime now, const MembershipRecord& record, NodeId node) const;

  const MembershipConfig& config_;
  const View& view_;
  const HeartbeatMonitor& heartbeats_;
  ResponseMonitor& responses_;
  Outbox& outbox_;
  std::array<ResponseReportMessage, kMaxNodeCount> reports_;  // This node's included.
  std::array<MonotonicTime, kMaxNodeCount> healthy_since_times_;
  NodeMask replicated_nodes_ = 0;
};

}  // namespace interlock
