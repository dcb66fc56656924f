// `interlock evict`: removes a node from the membership record, and fences it.
#include <fmt/core.h>

#include <thread>

#include "backends/operator_storage.hpp"
#include "base/status_macros.hpp"
#include "cli/operator_support.hpp"
#include "membership/host_fence.hpp"
#include "membership/record_changes.hpp"

namespace interlock::cli {
namespace {

using namespace admin;

struct EvictOptions : RecordChangeOptions {
  bool excludes = false;
};

std::string format_eviction(const Json& report) {
  const std::string node = format_field(report, "node");
  std::string text = report["is_evicted"] == true
                         ? fmt::format("Evicted and fenced node {} (incarnation {}).\n", node,
                                       format_field(report, "incarnation"))
                         : fmt::format("Node {} is not a member.\n", node);
  if (report["is_kept_out"] == true) {
    return text + fmt::format("It stays out until `interlock admit {}`.\n", node) +
           format_storage_warning(report);
  }
  return report["is_evicted"] == true ? text + "It may rejoin as a new incarnation.\n" : text;
}

// The members remove a departure only after its fence. On a SAN, the record shows the agent's end.
Status wait_for_storage_fence(const ClusterConfig& config, RecordClient& voters, MemberId member,
                              Duration timeout) {
  const MonotonicTime deadline = std::chrono::steady_clock::now() + timeout;
  Status status = backends::OperatorStorage(config, timeout).fence_writer(member);
  while (!status.is_ok()) {
    const Result<StoredRecord> stored = voters.read_record();
    INTERLOCK_RETURN_IF_ERROR(stored.get_status());
    if (!stored->record.make_view().has_departure(member) ||
        (config.disk.backend == DiskBackend::san && !awaits_host_fence(stored->record, member))) {
      return {};
    }
    if (stored->record.members.empty() || std::chrono::steady_clock::now() >= deadline) {
      break;
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
  }
  return status;
}

// Whoever evicted an incarnation may have stopped before its fence. A departure stays in `record`
// at least until then, and a repeated fence changes nothing. It covers earlier incarnations too.
Status fence_departures(const ClusterConfig& config, RecordClient& disk,
                        const MembershipRecord& record, NodeId node, Duration timeout) {
  MemberId member = MemberId::none;
  for (const Departure& departure : record.departures) {
    member = get_node(departure.member) == node ? std::max(member, departure.member) : member;
  }
  if (member == MemberId::none) {
    return {};
  }
  INTERLOCK_RETURN_IF_ERROR(disk.fence_member(member));
  return config.has_voters() ? wait_for_storage_fence(config, disk, member, timeout) : Status();
}

int run_eviction(const EvictOptions& options, const ClusterConfig& config) {
  const NodeId node = options.node.value_or(0);
  RecordClient disk(config, options.get_timeout());
  // After an upgrade, the first join may wait for this command.
  if (options.excludes && config.find_node(node) != nullptr) {
    if (const Status status = disk.evict_stopped_incompatible_members(
            std::bind_front(has_answering_member, std::cref(config)));
        !status.is_ok()) {
      return report_status(status);
    }
  }
  MemberId member = MemberId::none;
  const Result<MembershipRecord> record =
      change_node(disk, config, node, [&](MembershipRecord& current, WallTime time) {
        member = evict_node(current, node, time);
        return (options.excludes && exclude_node(current, node, time)) || member != MemberId::none;
      });
  if (!record.is_ok()) {
    return report_status(record.get_status());
  }
  const bool is_evicted = member != MemberId::none;
  if (const Status status = fence_departures(config, disk, *record, node, options.get_timeout());
      !status.is_ok()) {
    return report_status(
        {status.get_code(), fmt::format("node {} is evicted, but its fence is unconfirmed: {}. The "
                                        "members fence it before they release its locks",
                                        node, status.get_message())});
  }
  const bool is_excluded = (record->excluded_nodes & get_node_bit(node)) != 0;
  Json report{{"node", node},
              {"is_evicted", is_evicted},
              {"incarnation", is_evicted ? Json(get_incarnation_number(member)) : Json()},
              {"is_kept_out", is_excluded},
              {"epoch", record->epoch}};
  if (is_excluded) {
    const Result<bool> has_copy = wait_for_record_copies(config, disk, *record);
    if (!has_copy.is_ok()) {
      return report_status(has_copy.get_status());
    }
    report["is_safely_stored"] = *has_copy;
  }
  print_report(options, report, format_eviction);
  return is_evicted || options.excludes ? kExitSuccess : kExitFailure;
}

CommandRunner define_evict_command(CLI::App& command) {
  auto options = std::make_shared<EvictOptions>();
  add_node_option(command, "node", options->node, "The node, all of whose locks end")->required();
  command.add_flag("--keep-out", options->excludes, "Refuse its joins until `interlock admit`");
  return define_operator_command(command, *options, [options](ClusterClient& client) {
    return run_eviction(*options, client.get_config());
  });
}

const CommandRegistration kEvictCommand("evict", "Remove a node from the cluster, and fence it",
                                        define_evict_command);

}  // namespace
}  // namespace interlock::cli
