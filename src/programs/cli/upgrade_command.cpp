// `interlock upgrade`: shows the versions of a rolling upgrade, and ends it.
#include <fmt/format.h>

#include "admin/client/report_json.hpp"
#include "base/text.hpp"
#include "cli/operator_support.hpp"
#include "membership/event_text.hpp"
#include "membership/record_changes.hpp"

namespace interlock::cli {
namespace {

constexpr auto kUpgradeColumns = std::to_array<admin::Column>({
    {"NODE", "node"},
    {"RELEASE", "release"},
    {"MIN_PROTOCOL", "min_protocol_version"},
    {"MAX_PROTOCOL", "max_protocol_version"},
});

// Returns why the active version cannot rise to kMaxProtocolVersion.
std::vector<std::string> list_upgrade_blockers(const ClusterConfig& config,
                                               const MembershipRecord& record) {
  std::vector<std::string> blockers;
  if (record.protocol_version >= kMaxProtocolVersion) {
    return blockers;
  }
  if (const NodeMask nodes = find_nodes_without_version(record, kMaxProtocolVersion)) {
    blockers.push_back(fmt::format("restart the nodes {} with a release of protocol version {}",
                                   format_node_list(nodes), kMaxProtocolVersion));
  }
  NodeMask absent_nodes = 0;
  for (const NodeConfig& node : config.nodes) {
    absent_nodes |= get_node_bit(node.id) & ~record.get_member_nodes() & ~record.excluded_nodes;
  }
  if (absent_nodes != 0) {
    blockers.push_back(
        fmt::format("start the nodes {} or keep them out, since the version of a "
                    "node that is no member is unknown",
                    format_node_list(absent_nodes)));
  }
  if (!has_spare_epoch(record)) {
    blockers.push_back(
        fmt::format("move to a new cluster, since epoch {} is too close to the limit of {}",
                    record.epoch, kMaxEpoch));
  }
  return blockers;
}

Json make_upgrade_json(const ClusterConfig& config, const admin::Survey& survey) {
  const MembershipRecord& record = survey.newest.record;
  Json nodes = Json::array();
  for (const auto& [id, node] : survey.nodes) {
    const MemberEntry* const member = record.find_member(id);
    nodes.push_back({{"node", id},
                     {"release", node.report ? Json(escape_bytes(node.report->version)) : Json()},
                     {"min_protocol_version",
                      member != nullptr ? Json(member->protocol_range.minimum) : Json()},
                     {"max_protocol_version",
                      member != nullptr ? Json(member->protocol_range.maximum) : Json()}});
  }
  return {{"active_version", record.protocol_version},
          {"target_version", kMaxProtocolVersion},
          {"is_finalized", record.protocol_version >= kMaxProtocolVersion},
          {"blockers", list_upgrade_blockers(config, record)},
          {"nodes", nodes}};
}

std::string format_upgrade_status(const Json& report) {
  std::string text =
      fmt::format("The active protocol version is {}, and this command's is {}.\n\n{}\n",
                  report["active_version"].dump(), report["target_version"].dump(),
                  admin::format_table(report["nodes"], kUpgradeColumns));
  for (const Json& blocker : report["blockers"]) {
    text += fmt::format("Next: {}.\n", blocker.get<std::string>());
  }
  if (report["is_finalized"] == true) {
    text += "There is nothing to finalize.\n";
  } else if (report["blockers"].empty()) {
    text += "Next: run `interlock upgrade finalize`, after which no rollback is possible.\n";
  }
  return text;
}

int show_upgrade_status(const OperatorOptions& options, admin::ClusterClient& client) {
  client.survey_cluster();
  const admin::Survey& survey = client.get_survey();
  if (survey.newest.revision == 0) {
    return report_status(survey.disk.is_ok()
                             ? Status(StatusCode::io_error, "no node has ever joined the cluster")
                             : survey.disk.get_status());
  }
  const Json report = make_upgrade_json(client.get_config(), survey);
  print_report(options, report, format_upgrade_status);
  return report["blockers"].empty() ? kExitSuccess : kExitFailure;
}

std::string format_finalization(const Json& report) {
  return fmt::format("The active protocol version {} {}.\n",
                     report["is_changed"] == true ? "is now" : "was already",
                     report["active_version"].dump()) +
         format_storage_warning(report);
}

int finalize_upgrade(const RecordChangeOptions& options, const ClusterConfig& config) {
  admin::RecordClient disk(config, options.get_timeout());
  std::vector<std::string> blockers;
  bool is_changed = false;
  const Result<MembershipRecord> record = disk.update_record([&](MembershipRecord& current) {
    blockers = list_upgrade_blockers(config, current);
    is_changed = blockers.empty() && raise_protocol_version(current, kMaxProtocolVersion);
    return is_changed;
  });
  if (record.is_ok() && !blockers.empty()) {
    return report_status({StatusCode::conflict, fmt::format("nothing was changed; first {}",
                                                            fmt::join(blockers, ", and "))});
  }
  const Result<bool> has_copy =
      record.is_ok() ? wait_for_record_copies(config, disk, *record) : record.get_status();
  if (has_copy.is_ok()) {
    print_report(options,
                 {{"active_version", record->protocol_version},
                  {"is_changed", is_changed},
                  {"is_safely_stored", *has_copy}},
                 format_finalization);
  }
  return report_status(has_copy.get_status());
}

CommandRunner define_upgrade_command(CLI::App& command) {
  command.require_subcommand(1);
  CLI::App* const status_command = command.add_subcommand(
      "status", "Show each node's version, and what blocks the next step of an upgrade");
  CLI::App* const finalize_command = command.add_subcommand(
      "finalize", "Raise the active version to this release's, which ends the option to roll back");
  auto status_options = std::make_shared<OperatorOptions>();
  auto finalize_options = std::make_shared<RecordChangeOptions>();
  const CommandRunner run_status = define_operator_command(
      *status_command, *status_options, [status_options](admin::ClusterClient& client) {
        return show_upgrade_status(*status_options, client);
      });
  const CommandRunner run_finalize = define_operator_command(
      *finalize_command, *finalize_options, [finalize_options](admin::ClusterClient& client) {
        return finalize_upgrade(*finalize_options, client.get_config());
      });
  return [=] { return status_command->parsed() ? run_status() : run_finalize(); };
}

const CommandRegistration kUpgradeCommand("upgrade", "Show or finalize a rolling upgrade",
                                          define_upgrade_command);

}  // namespace
}  // namespace interlock::cli
