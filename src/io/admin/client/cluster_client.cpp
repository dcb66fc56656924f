#include "admin/client/cluster_client.hpp"

#include <future>
#include <thread>

#include "admin/client/voter_diagnosis.hpp"
#include "admin/node_exchange.hpp"

namespace interlock::admin {
namespace {

constexpr Duration kReconnectionTimeout = std::chrono::seconds(1);
constexpr Duration kReconnectionPollInterval = std::chrono::milliseconds(20);

}  // namespace

void ClusterClient::select_configured_nodes() {
  survey_ = {.local_settings = list_shared_settings(config_)};
  for (const NodeConfig& node : config_.nodes) {
    survey_.nodes[node.id] = {.address = node.address, .is_configured = true};
  }
}

void ClusterClient::survey_nodes() {
  select_configured_nodes();
  query_status(kAllNodes);
}

void ClusterClient::survey_cluster(NodeMask selected_nodes) {
  auto disk = std::async(std::launch::async, [this] {
    RecordClient client(config_, timeout_);
    Result<StoredRecord> record = client.read_record();
    return std::pair(std::move(record), client.get_run_id());
  });
  survey_nodes();
  std::tie(survey_.disk, survey_.disk_run_id) = disk.get();
  if (survey_.disk.is_ok() && survey_.disk->revision >= survey_.newest.revision) {
    survey_.newest = *survey_.disk;
  }
  query_status(add_recorded_members());
  std::erase_if(survey_.nodes, [selected_nodes](const auto& entry) {
    return (selected_nodes & get_node_bit(entry.first)) == 0;
  });
}

void ClusterClient::survey_cluster_and_voters() {
  auto voters = std::async(std::launch::async, [this] {
    return config_.has_voters() ? voter::survey_voters(config_, timeout_)
                                : std::vector<voter::SurveyedVoter>();
  });
  survey_cluster();
  survey_.voters = voters.get();
  // The members reach a voter a moment after its start.
  const MonotonicTime deadline = std::chrono::steady_clock::now() + kReconnectionTimeout;
  while (std::chrono::steady_clock::now() < deadline) {
    NodeMask nodes = 0;
    for (std::size_t id = 0; id < survey_.voters.size(); ++id) {
      const Result<voter::VoterStatus>& status = survey_.voters[id].status;
      nodes |= status.is_ok() && status->is_voting ? find_disconnected_members(survey_, id) : 0;
    }
    if (nodes == 0) {
      break;
    }
    std::this_thread::sleep_for(kReconnectionPollInterval);
    query_status(nodes);
  }
}

void ClusterClient::wait_for_disk_reconnections() {
  const MonotonicTime deadline = std::chrono::steady_clock::now() + kReconnectionTimeout;
  while (std::chrono::steady_clock::now() < deadline) {
    NodeMask nodes = 0;
    for (const auto& [id, node] : survey_.nodes) {
      if (node.error.empty() && node.report && node.report->has_lease() &&
          node.report->disk_run_id < survey_.disk_run_id) {
        nodes |= get_node_bit(id);
      }
    }
    if (nodes == 0) {
      return;
    }
    std::this_thread::sleep_for(kReconnectionPollInterval);
    query_status(nodes);
  }
}

void ClusterClient::select_members(const MembershipRecord& record) {
  survey_ = {.newest = {.record = record}};
  add_recorded_members();
}

std::map<NodeId, std::string> ClusterClient::send_query(QueryType type, std::uint32_t version,
                                                        const std::string& query, NodeMask nodes) {
  std::vector<NodeId> targets;
  std::vector<NodeRequest> requests;
  for (const auto& [id, node] : survey_.nodes) {
    if (node.error.empty() && (nodes & get_node_bit(id)) != 0) {
      const QueryHeader header{
          .version = version, .cluster_id = config_.cluster_id, .node = id, .type = type};
      targets.push_back(id);
      requests.push_back({node.address, encode(header) + query});
    }
  }
  auto results = exchange_messages(config_.key_file, keys_, requests, timeout_);
  std::map<NodeId, std::string> answers;
  for (std::size_t index = 0; index < targets.size(); ++index) {
    if (results[index].is_ok()) {
      answers[targets[index]] = std::move(*results[index]);
    } else {
      const std::string& error = results[index].get_status().get_message();
      survey_.nodes[targets[index]].error =
          version > kOperatorProtocolVersion && error.find(kVersionRefusal) != error.npos
              ? "its release lacks this command or option; upgrade it first"
              : error;
    }
  }
  return answers;
}

void ClusterClient::query_status(NodeMask nodes) {
  for (auto& [id, report] : query_nodes(StatusQuery{}, nodes)) {
    if (report.record.epoch != 0 && report.record_revision > survey_.newest.revision) {
      survey_.newest = {report.record_revision, report.record};
    }
    survey_.nodes[id].report = std::move(report);
  }
}

NodeMask ClusterClient::add_recorded_members() {
  NodeMask added_nodes = 0;
  for (const MemberEntry& member : survey_.newest.record.members) {
    const Result<Address> address = parse_address(member.address);
    KnownNode& node = survey_.nodes[get_node(member.id)];
    if (!address.is_ok()) {
      node.error = address.get_status().get_message();
    } else if (node.address != *address && !(node.report && node.report->self >= member.id)) {
      node = {.address = *address, .is_configured = node.is_configured};
      added_nodes |= get_node_bit(get_node(member.id));
    }
  }
  return added_nodes;
}

}  // namespace interlock::admin
