// What this host and the running nodes know about the cluster before an image is accepted or
// backed up.
#pragma once

#include <map>

#include "admin/client/record_client.hpp"

namespace interlock::cli {

struct AcceptanceSurvey {
  // The highest values in this host's state files and on the running nodes.
  std::uint64_t highest_sequence = 0;
  std::uint64_t highest_run_id = 0;
  std::uint64_t service_image_id = 0;         // Of disk.state, or 0.
  std::vector<std::uint64_t> node_image_ids;  // Of the nodes that have a position.
  bool has_reported_position = false;         // One of those is from a running node.
  NodeMask silent_nodes = 0;                  // They neither answered nor refused the connection.
  admin::StoredRecord newest_record;          // Of the running nodes.
  std::uint64_t record_image_id = 0;          // The image from which newest_record was read, or 0.
  // The image of each node that has answered, or 0 if it has no position.
  std::map<NodeId, std::uint64_t> reported_image_ids;
  // Those that the node's process has read. Any other comes from a state file, maybe a drill's.
  std::vector<std::uint64_t> used_image_ids;
  std::map<NodeId, std::uint64_t> stored_image_ids;  // Of this host's state files of nodes.
  // Of the running nodes' records, and of this host's stamp files. With voters, no sequence bounds
  // it.
  std::uint32_t highest_epoch = 0;
};

// Returns one encoded NodeReport, or an error, for each of `nodes`.
Result<std::vector<Result<std::string>>> request_node_reports(const ClusterConfig& config,
                                                              const std::vector<NodeConfig>& nodes,
                                                              Duration timeout,
                                                              bool includes_settings = false);

// Unless `has_highest_token`, fails if the result may not cover every issued fencing token.
Result<AcceptanceSurvey> survey_before_acceptance(const ClusterConfig& config,
                                                  bool has_highest_token);

// Fails if `survey` may not cover every issued fencing token. A state file counts only if its image
// ID satisfies `is_own_image`.
Status verify_token_coverage(const ClusterConfig& config, const AcceptanceSurvey& survey,
                             const std::function<bool(std::uint64_t)>& is_own_image);

// Fails if a disk service listens at `disk.address`. The image's file lock does not show one that
// runs on another host, or on a renamed image.
Status verify_service_stopped(const ClusterConfig& config);

struct BackupSurvey {
  // Of each node that has one: its answer, or else its state file on this host.
  std::vector<disk::ImagePosition> positions;
  // Unless a member with a lease vouches for the image, the nodes that neither answer nor are kept
  // out. They may have used a newer image.
  NodeMask awaited_nodes = 0;
};

Result<BackupSurvey> survey_before_backup(const ClusterConfig& config);
// For a stopped disk service. The state files of this host answer for its nodes.
Result<BackupSurvey> survey_before_migration(const ClusterConfig& config, NodeMask excluded_nodes);

// Fails if a member of `record` that `config` omits may be running. No node of `config` would ask
// it which image it uses. With `has_highest_token`, it must also answer, and list a node of
// `config`.
Status verify_unlisted_members(const ClusterConfig& config, const MembershipRecord& record,
                               bool has_highest_token);

}  // namespace interlock::cli
