#include "cli/log_discard.hpp"

#include <fmt/core.h>

#include "admin/client/record_client.hpp"
#include "backends/freshness.hpp"
#include "backends/operator_storage.hpp"
#include "base/status_macros.hpp"
#include "membership/event_text.hpp"
#include "membership/host_fence.hpp"
#include "membership/record_changes.hpp"

namespace interlock::cli {
namespace {

constexpr Duration kLogDiscardTimeout = std::chrono::seconds(10);

void evict_each_member(MembershipRecord& record) {
  visit_nodes(record.get_member_nodes(),
              [&](NodeId node) { evict_node(record, node, std::chrono::system_clock::now()); });
}

// Evicts the stopped members, and sets `added_nodes` to the new keep-outs.
Result<MembershipRecord> exclude_all_nodes(const ClusterConfig& config, admin::RecordClient& voters,
                                           NodeMask& added_nodes) {
  const Result<admin::StoredRecord> stored = voters.read_record();
  INTERLOCK_RETURN_IF_ERROR(stored.get_status());
  const Result<bool> has_renewing_member = voters.has_renewing_member(stored->record);
  INTERLOCK_RETURN_IF_ERROR(has_renewing_member.get_status());
  bool has_member = *has_renewing_member;
  Result<MembershipRecord> record = voters.update_record([&](MembershipRecord& current) {
    has_member |= current.epoch != stored->record.epoch;
    if (has_member) {
      return false;
    }
    evict_each_member(current);
    added_nodes = 0;
    for (const NodeConfig& node : config.nodes) {
      added_nodes |= get_node_bit(node.id) & ~current.excluded_nodes;
    }
    current.excluded_nodes |= added_nodes;
    return true;
  });
  if (has_member) {
    return Status(StatusCode::conflict,
                  "a member is running. Stop every node, and repeat the command");
  }
  return record;
}

Status fence_log_writers(const ClusterConfig& config, const MembershipRecord& record,
                         admin::RecordClient& voters, backends::OperatorStorage& storage) {
  for (const Departure& departure : record.departures) {
    INTERLOCK_RETURN_IF_ERROR(voters.fence_member(departure.member));
    if (config.disk.backend != DiskBackend::san) {
      INTERLOCK_RETURN_IF_ERROR(storage.fence_writer(departure.member));
    } else if (awaits_host_fence(record, departure.member)) {
      return {StatusCode::conflict,
              fmt::format("node {0} may still write to the SAN. Make sure that its process has "
                          "ended, run `interlock confirm-fence {0}`, and repeat the command",
                          get_node(departure.member))};
    }
  }
  return {};
}

Status describe_keep_outs(const Status& failure, NodeMask nodes) {
  return {failure.get_code(),
          fmt::format("{}. The log may be discarded, and nodes {} stay out until `interlock admit`",
                      failure.get_message(), format_node_list(nodes))};
}

}  // namespace

Status discard_log_beside_voters(const ClusterConfig& config) {
  admin::RecordClient voters(config, kLogDiscardTimeout);
  INTERLOCK_RETURN_IF_ERROR(backends::verify_freshness(config, kLogDiscardTimeout));
  NodeMask added_nodes = 0;
  const Result<MembershipRecord> record = exclude_all_nodes(config, voters, added_nodes);
  if (!record.is_ok()) {  // A swap that has failed may still take effect.
    return added_nodes == 0 ? record.get_status()
                            : describe_keep_outs(record.get_status(), added_nodes);
  }
  backends::OperatorStorage storage(config, kLogDiscardTimeout);
  Status fence_status = fence_log_writers(config, *record, voters, storage);
  if (fence_status.is_ok()) {
    const Status status = storage.discard_lock_log(make_member_id(0, record->epoch + 1));
    if (!status.is_ok()) {  // The write may still arrive.
      return describe_keep_outs(status, added_nodes);
    }
  }
  // A node that was admitted, or that `config` omits, may have read the previous header.
  bool has_joiner = false;
  const Result<MembershipRecord> result = voters.update_record([&](MembershipRecord& current) {
    has_joiner = fence_status.is_ok() && current.epoch != record->epoch;
    if (has_joiner) {
      evict_each_member(current);
    }
    current.excluded_nodes &= ~added_nodes;
    return true;
  });
  if (!result.is_ok()) {
    return describe_keep_outs(result.get_status(), added_nodes);
  }
  if (has_joiner) {
    return {StatusCode::conflict,
            "a node has joined while the lock log was discarded, and is evicted. Its persistent "
            "locks are lost. Stop every node, and repeat the command"};
  }
  if (fence_status.is_ok() && result->excluded_nodes != 0) {  // An earlier run may have added them.
    fmt::print("Nodes {} stay out until `interlock admit`.\n",
               format_node_list(result->excluded_nodes));
  }
  return fence_status;
}

}  // namespace interlock::cli
