// `interlock drain` and `interlock undrain`: empty a node for maintenance, and promote it again.
#include <fmt/core.h>

#include <thread>

#include "cli/operator_support.hpp"
#include "config/key_file.hpp"
#include "membership/record_changes.hpp"

namespace interlock::cli {
namespace {

using namespace admin;

constexpr Duration kPollInterval = std::chrono::milliseconds(10);
constexpr Duration kRecoveryPollInterval = std::chrono::milliseconds(50);
constexpr Duration kHandoverQueryTimeout = std::chrono::seconds(1);

struct DrainOptions : RecordChangeOptions {
  bool no_wait = false;
};

bool is_last_undrained_member(const MembershipRecord& record, NodeId node) {
  return (record.get_member_nodes() & ~record.drained_nodes) == get_node_bit(node);
}

bool must_postpone_drain(const MembershipRecord& record, NodeId node) {
  return record.needs_recovery() &&
         (record.make_view().get_directory_nodes() & get_node_bit(node)) != 0;
}

// Returns once `node` has stopped retiring, does not answer, or has handed nothing over for
// `timeout`.
void wait_for_handover(const ClusterConfig& config, const MembershipRecord& record, NodeId node,
                       Duration timeout) {
  auto deadline = std::chrono::steady_clock::now() + timeout;
  std::uint64_t lowest_count = UINT64_MAX;
  ClusterClient client(config, load_current_keys(config.key_file).keys,
                       std::min(timeout, kHandoverQueryTimeout));
  client.select_members(record);
  for (bool is_retiring = true; is_retiring && std::chrono::steady_clock::now() < deadline;) {
    is_retiring = false;
    for (const auto& [id, report] :
         client.query_nodes(StatusQuery{.includes_keys = false}, get_node_bit(node))) {
      is_retiring = report.record.epoch < record.epoch ||
                    (report.record.get_retiring_nodes() & get_node_bit(node)) != 0;
      if (const std::uint64_t count = report.get_statistic("live_resource_count");
          count < lowest_count) {
        lowest_count = count;
        deadline = std::chrono::steady_clock::now() + timeout;
      }
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

// Returns the serving members that have not completed the rebuild of `record` within `timeout`.
NodeMask wait_for_rebuild(ClusterClient& client, const MembershipRecord& record, Duration timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  NodeMask awaited_nodes = record.get_serving_nodes();
  client.select_members(record);
  while (true) {
    bool is_rebuilding = false;
    for (const auto& [node, report] :
         client.query_nodes(StatusQuery{.includes_keys = false}, awaited_nodes)) {
      if (report.record.epoch >= record.epoch && report.rebuild_phase == RebuildPhase::complete) {
        awaited_nodes &= ~get_node_bit(node);
      } else {
        is_rebuilding = true;
      }
    }
    if (!is_rebuilding || std::chrono::steady_clock::now() >= deadline) {
      return awaited_nodes;
    }
    std::this_thread::sleep_for(kPollInterval);
  }
}

std::string format_drain(const Json& report) {
  const std::string node = format_field(report, "node");
  std::string text;
  if (report["is_drained"] == true) {
    text = fmt::format("Node {0} is drained until `interlock undrain {0}`.\n", node);
  } else if (report["is_promotion_pending"] == true) {
    text =
        fmt::format("Node {} is not drained, and stays demoted until the recovery ends.\n", node);
  } else if (report["is_changed"] == true) {
    text = fmt::format("Node {} is no longer drained or demoted.\n", node);
  } else {
    text = fmt::format("Node {} was neither drained nor demoted.\n", node);
  }
  if (!report["awaited_nodes"].empty()) {
    text += fmt::format(
        "The rebuild is unconfirmed on nodes {}; `interlock status` shows the reason.\n",
        format_field(report, "awaited_nodes"));
  }
  return text + format_storage_warning(report);
}

int run_drain(const DrainOptions& options, ClusterClient& client, bool is_drained) {
  const NodeId node = options.node.value_or(0);
  RecordClient disk(client.get_config(), options.get_timeout());
  bool is_changed = false;
  const auto change_role = [&](MembershipRecord& current, WallTime time) {
    is_changed = is_drained
                     ? !is_last_undrained_member(current, node) &&
                           !must_postpone_drain(current, node) && begin_drain(current, node, time)
                     : request_undrain(current, node, time);
    return is_changed;
  };
  const auto deadline = std::chrono::steady_clock::now() + options.get_timeout();
  Result<MembershipRecord> record = change_node(disk, client.get_config(), node, change_role);
  while (record.is_ok() && is_drained && must_postpone_drain(*record, node)) {
    if (std::chrono::steady_clock::now() >= deadline) {
      return report_status(
          {StatusCode::conflict,
           fmt::format("node {} cannot be drained during a recovery, since its names would be "
                       "blocked until that ends; `interlock status` shows what it waits for",
                       node)});
    }
    std::this_thread::sleep_for(kRecoveryPollInterval);
    record = change_node(disk, client.get_config(), node, change_role);
  }
  if (!record.is_ok()) {
    return report_status(record.get_status());
  }
  if (is_drained && is_last_undrained_member(*record, node)) {
    return report_status(
        {StatusCode::conflict,
         fmt::format("node {} cannot be drained: it is the last member that is not", node)});
  }
  if (is_drained && !options.no_wait && (record->get_retiring_nodes() & get_node_bit(node)) != 0) {
    wait_for_handover(client.get_config(), *record, node, options.get_timeout());
    // The other members take over whatever the node has not handed over.
    record =
        change_node(disk, client.get_config(), node, [&](MembershipRecord& current, WallTime time) {
          return (current.drained_nodes & get_node_bit(node)) != 0 &&
                 set_retirement(current, node, false, time);
        });
    if (!record.is_ok()) {
      return report_status(record.get_status());
    }
  }
  const Result<bool> has_copy = wait_for_record_copies(client.get_config(), disk, *record);
  if (!has_copy.is_ok()) {
    return report_status(has_copy.get_status());
  }
  const NodeMask awaited_nodes =
      options.no_wait ? 0 : wait_for_rebuild(client, *record, options.get_timeout());
  print_report(options,
               {{"node", node},
                {"is_drained", is_drained},
                {"is_changed", is_changed},
                {"is_promotion_pending", !is_drained && record->make_view().is_demoted(node)},
                {"is_safely_stored", *has_copy},
                {"epoch", record->epoch},
                {"awaited_nodes", list_nodes(awaited_nodes)}},
               format_drain);
  return awaited_nodes == 0 ? kExitSuccess : kExitFailure;
}

template <bool kIsDrained>
CommandRunner define_drain_command(CLI::App& command) {
  auto options = std::make_shared<DrainOptions>();
  add_node_option(command, "node", options->node, "The node, which keeps its locks")->required();
  command.add_flag("--no-wait", options->no_wait, "Return before the resources have moved");
  return define_operator_command(command, *options, [options](ClusterClient& client) {
    return run_drain(*options, client, kIsDrained);
  });
}

const CommandRegistration kDrainRegistration(
    "drain", "Move the resources that a node masters to the other members",
    define_drain_command<true>);
const CommandRegistration kUndrainRegistration(
    "undrain", "Let a drained or demoted node master resources again", define_drain_command<false>);

}  // namespace
}  // namespace interlock::cli
