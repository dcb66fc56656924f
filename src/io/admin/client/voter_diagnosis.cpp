#include "admin/client/voter_diagnosis.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "admin/client/formatting.hpp"

namespace interlock::admin {
namespace {

constexpr Duration kStalledStoreAge = std::chrono::seconds(1);

bool has_voter_state(const voter::SurveyedVoter& voter, std::string_view name) {
  return get_voter_state_name(voter) == name;
}

std::string describe_absent_voter(std::size_t id, const voter::SurveyedVoter& voter) {
  const std::string name = fmt::format("voter {} at {}", id, format_address(voter.address));
  if (!voter.status.is_ok()) {
    return fmt::format("{} is unreachable ({})", name, voter.status.get_status().get_message());
  }
  if (has_voter_state(voter, "stalled")) {
    return fmt::format("{} has waited {} for its disk", name,
                       format_duration(voter.status->store_age));
  }
  return name + " catches up, for which it needs both other voters";
}

void check_voter_count(const std::vector<voter::SurveyedVoter>& voters, Diagnosis& diagnosis) {
  std::vector<std::string> causes;
  for (std::size_t id = 0; id < voters.size(); ++id) {
    if (!has_voter_state(voters[id], "voting")) {
      causes.push_back(describe_absent_voter(id, voters[id]));
    }
  }
  const auto empty_count = std::ranges::count_if(
      voters, [](const auto& voter) { return has_voter_state(voter, "empty"); });
  if (empty_count > 1) {
    diagnosis.problems.push_back(
        {"no_quorum", 0,
         fmt::format(
             "{} voters have no state. For a new cluster, run `interlock format`. Otherwise "
             "mount their volumes and restart them, or recover from the loss of two voters",
             empty_count)});
  } else if (causes.size() > 1) {
    diagnosis.problems.push_back({"no_quorum", 0, fmt::to_string(fmt::join(causes, "; "))});
  } else if (!causes.empty()) {
    diagnosis.problems.push_back(
        {"redundancy_lost", 0,
         causes.front() +
             ". Locking goes on, and would stop if another voter stopped or restarted"});
  }
}

void check_voter_links(const std::vector<voter::SurveyedVoter>& voters, Diagnosis& diagnosis) {
  for (std::size_t id = 0; id < voters.size(); ++id) {
    for (std::size_t peer = 0; peer < voters.size() && voters[id].status.is_ok(); ++peer) {
      if ((voters[id].status->unreachable_peers >> peer & 1) != 0 && voters[peer].status.is_ok()) {
        diagnosis.warnings.push_back(
            {"voter_link_down", 0,
             fmt::format(
                 "voter {} does not reach voter {}, so it could not catch up after a restart", id,
                 peer)});
      }
    }
  }
}

void check_member_links(const Survey& survey, Diagnosis& diagnosis) {
  for (std::size_t id = 0; id < survey.voters.size(); ++id) {
    const NodeMask nodes = find_disconnected_members(survey, id);
    if (nodes != 0 && has_voter_state(survey.voters[id], "voting")) {
      diagnosis.problems.push_back(
          {"redundancy_lost", nodes,
           fmt::format("{} cannot reach voter {} at {}, and would get no lease if another voter "
                       "stopped. Check the network, and the voter's address in each node's file",
                       format_nodes(nodes), id, format_address(survey.voters[id].address))});
    }
  }
}

}  // namespace

NodeMask find_disconnected_members(const Survey& survey, std::size_t voter_id) {
  NodeMask nodes = 0;
  for (const auto& [id, node] : survey.nodes) {
    if (node.report && node.report->is_member() &&
        (node.report->unreachable_voters.value >> voter_id & 1) != 0) {
      nodes |= get_node_bit(id);
    }
  }
  return nodes;
}

const char* get_voter_state_name(const voter::SurveyedVoter& voter) {
  if (!voter.status.is_ok()) {
    return "unreachable";
  }
  if (voter.status->store_age >= kStalledStoreAge) {
    return "stalled";
  }
  if (voter.status->is_voting) {
    return "voting";
  }
  return voter.status->has_state ? "catching_up" : "empty";
}

void diagnose_voters(const Survey& survey, Diagnosis& diagnosis) {
  check_voter_count(survey.voters, diagnosis);
  check_voter_links(survey.voters, diagnosis);
  check_member_links(survey, diagnosis);
}

}  // namespace interlock::admin
