#include "admin/client/upgrade_checks.hpp"

#include <fmt/core.h>

#include <bit>

#include "admin/client/formatting.hpp"
#include "admin/client/voter_diagnosis.hpp"
#include "base/classic_stream.hpp"
#include "membership/record_changes.hpp"

namespace interlock::admin {
namespace {

// Releases that differ only in the third number have the same protocols.
std::pair<int, int> parse_release_series(std::string_view release) {
  std::pair<int, int> series;
  char separator = 0;
  make_classic_stream(std::string(release)) >> series.first >> separator >> series.second;
  return series;
}

bool is_healthy_member(const Survey& survey, NodeId node) {
  const auto entry = survey.nodes.find(node);
  return entry != survey.nodes.end() && entry->second.report && entry->second.report->is_member() &&
         entry->second.report->has_lease();
}

}  // namespace

std::vector<std::string> list_finalization_blockers(const ClusterConfig& config,
                                                    const MembershipRecord& record,
                                                    const std::vector<ServiceRelease>& services,
                                                    std::string_view release) {
  std::vector<std::string> blockers;
  if (record.protocol_version >= kMaxProtocolVersion) {
    return blockers;
  }
  for (const ServiceRelease& service : services) {
    if (!service.release) {
      blockers.push_back(fmt::format("start {}, whose release is unknown", service.name));
    } else if (parse_release_series(*service.release) < parse_release_series(release)) {
      blockers.push_back(fmt::format("restart {} with release {}", service.name, release));
    }
  }
  if (const NodeMask nodes = find_nodes_without_version(record, kMaxProtocolVersion)) {
    blockers.push_back(fmt::format("restart {} with release {}", format_nodes(nodes), release));
  }
  NodeMask absent_nodes = 0;
  for (const NodeConfig& node : config.nodes) {
    absent_nodes |= get_node_bit(node.id) & ~record.get_member_nodes() & ~record.excluded_nodes;
  }
  if (absent_nodes != 0) {
    blockers.push_back(fmt::format(
        "start or keep out {}, since the release of a node that is no member is unknown",
        format_nodes(absent_nodes)));
  }
  if (!has_spare_epoch(record)) {
    blockers.push_back(
        fmt::format("move to a new cluster, since epoch {} is too close to the limit of {}",
                    record.epoch, kMaxEpoch));
  }
  return blockers;
}

std::vector<std::string> list_node_stop_risks(const Survey& survey, const MembershipRecord& record,
                                              NodeId node) {
  const View view = record.make_view();
  const NodeMask other_nodes = view.nodes & ~get_node_bit(node);
  const NodeMask healthy_nodes =
      select_nodes(other_nodes, [&](NodeId other) { return is_healthy_member(survey, other); });
  // A drained node cannot be retiring, so only its report shows that it will stop.
  const NodeMask lasting_nodes = select_nodes(
      healthy_nodes & ~view.retiring_nodes,
      [&](NodeId other) { return !survey.nodes.at(other).report->is_quiescing.value; });
  std::vector<std::string> risks;
  if (const NodeMask silent_nodes = select_nodes(
          view.nodes, [&](NodeId member) { return !is_healthy_member(survey, member); })) {
    risks.push_back(
        fmt::format("{} did not answer with a valid lease", format_nodes(silent_nodes)));
  }
  for (const Departure& departure : record.departures) {
    risks.push_back(
        fmt::format("the departure of node {} is not recovered", get_node(departure.member)));
  }
  if (const NodeMask nodes = lasting_nodes & record.get_serving_nodes(); std::popcount(nodes) < 2) {
    risks.push_back(nodes == 0 ? "no other member would serve"
                               : fmt::format("only {} would serve", format_nodes(nodes)));
  }
  if ((view.nodes_with_recovery_handler & get_node_bit(node)) != 0 &&
      (view.nodes_with_recovery_handler & lasting_nodes) == 0) {
    risks.emplace_back("no other member has a recovery handler");
  }
  return risks;
}

bool can_hand_over(const Survey& survey, const MembershipRecord& record, NodeId node) {
  const View view = record.make_view();
  return record.departures.empty() && (view.get_directory_nodes() & ~get_node_bit(node)) != 0 &&
         select_nodes(view.nodes,
                      [&](NodeId member) { return !is_healthy_member(survey, member); }) == 0;
}

bool has_successor(const Survey& survey, const MembershipRecord& record, NodeId node) {
  return select_nodes(record.get_member_nodes() & ~record.drained_nodes & ~get_node_bit(node),
                      [&](NodeId other) {
                        return is_healthy_member(survey, other) &&
                               !survey.nodes.at(other).report->is_quiescing.value;
                      }) != 0;
}

std::vector<std::string> list_voter_stop_risks(const Survey& survey, std::size_t voter_id) {
  std::vector<std::string> risks;
  for (std::size_t id = 0; id < survey.voters.size(); ++id) {
    const std::string_view state = get_voter_state_name(survey.voters[id]);
    if (id != voter_id && state != "voting") {
      risks.push_back(fmt::format("voter {} has the state {}", id, state));
    } else if (const NodeMask nodes = find_disconnected_members(survey, id);
               id != voter_id && nodes != 0) {
      risks.push_back(fmt::format("{} cannot reach voter {}", format_nodes(nodes), id));
    }
  }
  return risks;
}

}  // namespace interlock::admin
