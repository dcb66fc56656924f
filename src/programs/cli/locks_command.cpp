// `interlock locks`: lists held and pending locks.
#include <fmt/core.h>

#include "admin/ranking.hpp"
#include "cli/operator_support.hpp"

namespace interlock::cli {
namespace {

using namespace admin;

constexpr auto kLockColumns = std::to_array<Column>({
    kLockspaceColumn,
    {"NAME", "name"},
    kRangeColumn,
    {"STATE", "state"},
    {"HELD", "held_mode"},
    {"FOR", "hold_age_ms"},
    {"REQUESTED", "requested_mode"},
    {"FOR", "wait_age_ms"},
    {"NODE", "node"},
    {"MASTER", "master"},
    {"TRANSACTION", "transaction"},
    {"HOST", "host"},
    {"PID", "pid"},
    {"LABEL", "label"},
});

struct LocksOptions : OperatorOptions {
  LocksQuery query{.limit = 100};
  std::optional<NodeId> node;
};

std::string format_locks(const Json& report) {
  const std::uint64_t match_count = report["match_count"];
  if (match_count == 0) {
    return "No lock matches.\n";
  }
  std::string text = format_table(report["locks"], kLockColumns);
  if (report["is_truncated"] == true) {
    text += fmt::format("Showing {} of {} locks. Add a filter, or raise --limit.\n",
                        report["locks"].size(), match_count);
  }
  return text;
}

int list_locks(const LocksOptions& options, ClusterClient& client) {
  client.survey_cluster(options.node ? get_node_bit(*options.node) : kAllNodes);
  if (options.node && client.get_survey().nodes.empty()) {
    return report_status(
        {StatusCode::invalid_argument,
         fmt::format("node {} is neither configured nor a member", *options.node)});
  }
  if (const Status status =
          check_lockspace_filter(client.get_survey(), options.query.lockspace.value);
      !status.is_ok()) {
    return report_status(status);
  }
  LockList all;
  for (auto& [node, list] : client.query_nodes(options.query)) {
    all.match_count += list.match_count;
    std::move(list.locks.begin(), list.locks.end(), std::back_inserter(all.locks));
  }
  keep_first(all.locks, options.query.limit, precedes_by_name);
  Json report{{"match_count", all.match_count},
              {"is_truncated", all.locks.size() < all.match_count},
              {"locks", Json::array()}};
  for (const LockEntry& lock : all.locks) {
    report["locks"].push_back(make_lock_json(lock));
  }
  return print_node_report(options, client.get_survey(), std::move(report), format_locks);
}

CommandRunner define_locks_command(CLI::App& command) {
  auto options = std::make_shared<LocksOptions>();
  CommandRunner runner = define_operator_command(
      command, *options, [options](ClusterClient& client) { return list_locks(*options, client); });
  add_name_options(command, options->query.prefix, options->query.is_whole_name);
  add_lockspace_option(command, options->query.lockspace.value, "Only the locks of this lockspace");
  add_node_option(command, "--node", options->node, "Only the locks that this node requested");
  add_transaction_option(command, "--transaction,--txn", options->query.transaction,
                         "Only the locks of this transaction");
  command.add_flag("--pending", options->query.selects_pending_only,
                   "Only the locks that have a pending request");
  command.add_flag("--orphans", options->query.selects_orphans_only,
                   "Only the persistent locks that have lost their process");
  add_limit_option(command, options->query.limit, kMaxEntryCount, "The most locks to list");
  return runner;
}

const CommandRegistration kLocksCommand("locks", "List held and pending locks",
                                        define_locks_command);

}  // namespace
}  // namespace interlock::cli
