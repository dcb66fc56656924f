// Finds the nodes of a cluster, and queries them.
#pragma once

#include <map>

#include "admin/client/record_client.hpp"
#include "admin/messages.hpp"
#include "admin/query_version.hpp"
#include "voter/voter_status.hpp"

namespace interlock::admin {

inline constexpr NodeMask kAllNodes = ~NodeMask{0};

struct KnownNode {
  Address address;
  bool is_configured = false;  // Otherwise only the membership record lists it.
  std::optional<NodeReport> report;
  std::string error;  // Why it failed to answer the survey or a later query. Empty if it has not.
};

// The state of the cluster, as far as its disk and nodes answered.
struct Survey {
  Result<StoredRecord> disk = Status(StatusCode::io_error, "the disk has not been read");
  std::uint64_t disk_run_id = 0;  // The start of the disk service that answered, or 0.
  // The newest of the disk's record and the nodes' copies. Empty if none answered.
  StoredRecord newest;
  std::map<NodeId, KnownNode> nodes;
  std::vector<voter::SurveyedVoter> voters;  // Only after survey_cluster_and_voters().
  std::vector<Setting> local_settings;       // Of the file that this command has read.

  bool is_member(NodeId node) const { return newest.record.find_member(node) != nullptr; }
};

// Blocks the calling thread. Not thread-safe. Methods throw std::system_error.
class ClusterClient {
 public:
  // `timeout` bounds the time for which the disk or a node may make no progress.
  ClusterClient(ClusterConfig config, std::vector<PresharedKey> keys, Duration timeout)
      : config_(std::move(config)), keys_(std::move(keys)), timeout_(timeout) {}

  const ClusterConfig& get_config() const { return config_; }
  const Survey& get_survey() const { return survey_; }

  // Asks the disk and the configured nodes in parallel, and then the other members that any of
  // them names. Only nodes in `selected_nodes` remain in the survey.
  void survey_cluster(NodeMask selected_nodes = kAllNodes);
  // Also asks each voter, in parallel.
  void survey_cluster_and_voters();
  // Follows survey_cluster(). Asks each member again while its lease is from an earlier start of
  // the disk service, for at most 1 s. Until then it has neither the disk's size nor a verdict on
  // its image.
  void wait_for_disk_reconnections();
  // Asks only the configured nodes.
  void survey_nodes();
  // Starts a survey of the configured nodes, without asking them or the disk.
  void select_configured_nodes();
  // Starts a survey of the members of `record`, without asking them or the disk.
  void select_members(const MembershipRecord& record);

  // Asks the surveyed nodes that have answered so far, in parallel, and records each new failure
  // in the survey. So a node that is down costs one timeout, however many queries follow.
  template <typename Query>
  std::map<NodeId, typename Query::Report> query_nodes(const Query& query,
                                                       NodeMask nodes = kAllNodes) {
    std::map<NodeId, typename Query::Report> reports;
    for (const auto& [node, answer] :
         send_query(Query::kType, select_header_version(query), encode(query), nodes)) {
      try {
        Decoder(answer).read(reports[node]);
      } catch (const ProtocolError& error) {
        reports.erase(node);
        survey_.nodes[node].error = std::string("malformed report: ") + error.what();
      }
    }
    return reports;
  }

 private:
  std::map<NodeId, std::string> send_query(QueryType type, std::uint32_t version,
                                           const std::string& query, NodeMask nodes);
  void query_status(NodeMask nodes);
  // Returns the members that have to be asked, or asked again at another address.
  NodeMask add_recorded_members();

  ClusterConfig config_;
  std::vector<PresharedKey> keys_;
  Duration timeout_;
  Survey survey_;
};

}  // namespace interlock::admin
