#include "membership/event_text.hpp"

#include <fmt/format.h>

#include <array>

namespace interlock {
namespace {

std::string format_nodes(NodeMask nodes) {
  std::vector<NodeId> node_list;
  visit_nodes(nodes, [&](NodeId node) { node_list.push_back(node); });
  return fmt::format("[{}]", fmt::join(node_list, ","));
}

std::int64_t count_milliseconds(Duration duration) {
  return std::chrono::duration_cast<std::chrono::milliseconds>(duration).count();
}

std::string describe_eviction(const MembershipEvent& event) {
  const EvictionEvidence& evidence = event.evidence;
  if (evidence.cause == EvictionCause::operator_request) {
    return " by an operator";
  }
  return fmt::format(
      " by node {}: cause={} heartbeat_age_ms={} peer_silence_ms={} unreachable_nodes={} "
      "refused_nodes={} established={}",
      get_node(event.decider), get_eviction_cause_name(evidence.cause),
      count_milliseconds(evidence.heartbeat_age), count_milliseconds(evidence.peer_silence),
      format_nodes(evidence.unreachable_nodes), format_nodes(evidence.refused_nodes),
      evidence.was_established);
}

}  // namespace

std::string_view get_membership_event_type_name(MembershipEventType type) {
  constexpr std::array kNames{"joined", "left", "evicted", "kept_out", "admitted"};
  return kNames.at(static_cast<std::size_t>(type));
}

std::string_view get_eviction_cause_name(EvictionCause cause) {
  constexpr std::array kNames{"none",      "connection_refused", "heartbeat_stale",
                              "partition", "restarted",          "operator_request"};
  return kNames.at(static_cast<std::size_t>(cause));
}

std::string describe_membership_event(const MembershipEvent& event) {
  std::string text = fmt::format("node {}", get_node(event.member));
  if (const std::uint32_t number = get_incarnation_number(event.member); number != 0) {
    text += fmt::format(" (incarnation {})", number);
  }
  text += fmt::format(" {}", get_membership_event_type_name(event.type));
  if (event.type == MembershipEventType::evicted) {
    text += describe_eviction(event);
  }
  text += fmt::format("; epoch={} members={}", event.epoch, format_nodes(event.nodes));
  if (event.phases.until_finished != Duration::zero()) {
    text += fmt::format("; fenced after {} ms, lease expired after {} ms, finished after {} ms",
                        count_milliseconds(event.phases.until_fenced),
                        count_milliseconds(event.phases.until_lease_expired),
                        count_milliseconds(event.phases.until_finished));
  }
  return text;
}

}  // namespace interlock
