// What this host and the running nodes know about the cluster before an image is accepted.
#pragma once

#include "admin/client/record_client.hpp"

namespace interlock::cli {

struct AcceptanceSurvey {
  // The highest values in this host's state files and on the running nodes.
  std::uint64_t highest_sequence = 0;
  std::uint64_t highest_run_id = 0;
  bool has_service_state = false;
  NodeMask silent_nodes = 0;  // They neither answered nor refused the connection.
  admin::StoredRecord newest_record;
};

// Unless `has_highest_token`, fails if the result may not cover every issued fencing token.
Result<AcceptanceSurvey> survey_before_acceptance(const ClusterConfig& config,
                                                  bool has_highest_token);

// Fails if a member of `record` that `config` omits may be running. No node of `config` would ask
// it which image it uses.
Status verify_unlisted_members(const ClusterConfig& config, const MembershipRecord& record);

}  // namespace interlock::cli
