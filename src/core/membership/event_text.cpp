#include "membership/event_text.hpp"

#include <fmt/format.h>

#include <initializer_list>

namespace interlock {
namespace {

template <typename Enumeration>
std::string_view get_name(Enumeration value, std::initializer_list<std::string_view> names) {
  const auto index = static_cast<std::size_t>(value);
  return index < names.size() ? names.begin()[index] : "unknown";
}

std::string describe_decider(const MembershipEvent& event) {
  return event.decider == MemberId::none ? " by an operator"
                                         : fmt::format(" by node {}", get_node(event.decider));
}

std::int64_t count_milliseconds(Duration duration) {
  return std::chrono::duration_cast<std::chrono::milliseconds>(duration).count();
}

std::string describe_eviction(const MembershipEvent& event) {
  const EvictionEvidence& evidence = event.evidence;
  if (evidence.cause == EvictionCause::operator_request) {
    return describe_decider(event);
  }
  return fmt::format(
      "{}: cause={} heartbeat_age_ms={} peer_silence_ms={} unreachable_nodes={} "
      "refused_nodes={} established={}",
      describe_decider(event), get_eviction_cause_name(evidence.cause),
      count_milliseconds(evidence.heartbeat_age), count_milliseconds(evidence.peer_silence),
      format_node_list(evidence.unreachable_nodes), format_node_list(evidence.refused_nodes),
      evidence.was_established);
}

std::string describe_role_change(const MembershipEvent& event) {
  const DemotionEvidence& evidence = event.demotion;
  std::string text = describe_decider(event);
  if (evidence.cause != DemotionCause::none) {
    text += fmt::format(": cause={}", get_demotion_cause_name(evidence.cause));
  }
  if (evidence.reporting_nodes != 0) {
    text += fmt::format(" response_time_ms={} threshold_ms={} reporting_nodes={}",
                        count_milliseconds(evidence.response_time),
                        count_milliseconds(evidence.threshold),
                        format_node_list(evidence.reporting_nodes));
  }
  return text;
}

}  // namespace

std::string_view get_membership_event_type_name(MembershipEventType type) {
  return get_name(type, {"joined", "left", "evicted", "kept_out", "admitted", "demoted", "promoted",
                         "drained", "undrained"});
}

std::string_view get_eviction_cause_name(EvictionCause cause) {
  return get_name(cause, {"none", "connection_refused", "heartbeat_stale", "partition", "restarted",
                          "operator_request", "lease_lapsed", "incompatible_version"});
}

std::string_view get_demotion_cause_name(DemotionCause cause) {
  return get_name(
      cause, {"none", "unresponsive", "slow", "recent_failure", "drained", "pending_takeover"});
}

std::string format_node_list(NodeMask nodes) {
  std::vector<NodeId> node_list;
  visit_nodes(nodes, [&](NodeId node) { node_list.push_back(node); });
  return fmt::format("[{}]", fmt::join(node_list, ","));
}

std::string describe_membership_event(const MembershipEvent& event) {
  std::string text = fmt::format("node {}", get_node(event.member));
  if (const std::uint32_t number = get_incarnation_number(event.member); number != 0) {
    text += fmt::format(" (incarnation {})", number);
  }
  text += fmt::format(" {}", get_membership_event_type_name(event.type));
  if (event.type == MembershipEventType::evicted) {
    text += describe_eviction(event);
  } else if (event.is_role_change()) {
    text += describe_role_change(event);
  }
  text += fmt::format("; epoch={} members={}", event.epoch, format_node_list(event.nodes));
  if (event.phases.until_finished != Duration::zero()) {
    text += fmt::format("; fenced after {} ms, lease expired after {} ms, finished after {} ms",
                        count_milliseconds(event.phases.until_fenced),
                        count_milliseconds(event.phases.until_lease_expired),
                        count_milliseconds(event.phases.until_finished));
  }
  return text;
}

}  // namespace interlock
