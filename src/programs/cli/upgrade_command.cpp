// `interlock upgrade`: shows the versions of a rolling upgrade, and ends it.
#include <fmt/format.h>

#include <thread>

#include "admin/client/report_json.hpp"
#include "admin/client/upgrade_checks.hpp"
#include "base/text.hpp"
#include "cli/operator_support.hpp"
#include "cli/settings_copy.hpp"
#include "disk/service_version.hpp"
#include "membership/record_changes.hpp"

namespace interlock::cli {
namespace {

constexpr auto kProcessColumns = std::to_array<admin::Column>({
    {"PROCESS", "name"},
    {"RELEASE", "release"},
    {"PROTOCOLS", "versions"},
});

// Follows ClusterClient::survey_cluster_and_voters().
std::vector<admin::ServiceRelease> list_service_releases(const admin::ClusterClient& client,
                                                         Duration timeout) {
  std::vector<admin::ServiceRelease> services;
  if (!client.get_config().has_voters()) {
    const auto version = disk::read_service_version(client.get_config(), timeout);
    services.push_back(
        {"the disk service", version.is_ok() ? std::optional(version->release) : std::nullopt});
  }
  for (const voter::SurveyedVoter& voter : client.get_survey().voters) {
    services.push_back(
        {fmt::format("voter {}", services.size()),
         voter.status.is_ok() ? std::optional(voter.status->version) : std::nullopt});
  }
  return services;
}

// Null for a node that has not answered, or whose release does not report them.
Json make_attached_json(const admin::KnownNode& node, const MemberEntry* member) {
  if (!node.report || member == nullptr || member->protocol_range.maximum < kMaxProtocolVersion) {
    return {};
  }
  Json groups = Json::array();
  for (const admin::AttachedProcesses& group : node.report->attached_processes.value) {
    groups.push_back({{"layout_version", group.layout_version},
                      {"is_current", group.is_current},
                      {"process_count", group.process_count},
                      {"first_pid", group.first_process_id}});
  }
  return groups;
}

Json make_upgrade_json(const admin::ClusterClient& client,
                       const std::vector<admin::ServiceRelease>& services) {
  const MembershipRecord& record = client.get_survey().newest.record;
  Json nodes = Json::array();
  for (const auto& [id, node] : client.get_survey().nodes) {
    const MemberEntry* const member = record.find_member(id);
    nodes.push_back({{"node", id},
                     {"release", node.report ? Json(escape_bytes(node.report->version)) : Json()},
                     {"min_protocol_version",
                      member != nullptr ? Json(member->protocol_range.minimum) : Json()},
                     {"max_protocol_version",
                      member != nullptr ? Json(member->protocol_range.maximum) : Json()},
                     {"attached_processes", make_attached_json(node, member)}});
  }
  Json service_entries = Json::array();
  for (const auto& [name, release] : services) {
    service_entries.push_back(
        {{"name", name}, {"release", release ? Json(escape_bytes(*release)) : Json()}});
  }
  return {{"active_version", record.protocol_version},
          {"target_version", kMaxProtocolVersion},
          {"is_finalized", record.protocol_version >= kMaxProtocolVersion},
          {"blockers", admin::list_finalization_blockers(client.get_config(), record, services,
                                                         INTERLOCK_VERSION)},
          {"services", service_entries},
          {"nodes", nodes}};
}

std::string format_upgrade_status(const Json& report) {
  Json rows = Json::array();
  for (const Json& service : report["services"]) {
    rows.push_back({{"name", service["name"]}, {"release", service["release"]}, {"versions", {}}});
  }
  std::string attachments;
  for (const Json& node : report["nodes"]) {
    rows.push_back({{"name", "node " + node["node"].dump()},
                    {"release", node["release"]},
                    {"versions", node["min_protocol_version"].is_null()
                                     ? Json()
                                     : Json(node["min_protocol_version"].dump() + " to " +
                                            node["max_protocol_version"].dump())}});
    for (const Json& group : node["attached_processes"]) {
      attachments += fmt::format(
          "Attached to node {} with layout {}: {}, such as pid {}.{}\n", node["node"].dump(),
          group["layout_version"].dump(), group["process_count"].dump(), group["first_pid"].dump(),
          group["is_current"] == true ? "" : " Rebuild them before the next upgrade.");
    }
  }
  std::string text =
      fmt::format("The active protocol version is {}, and this command's is {}.\n\n{}\n{}",
                  report["active_version"].dump(), report["target_version"].dump(),
                  admin::format_table(rows, kProcessColumns), attachments);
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
  client.survey_cluster_and_voters();
  const admin::Survey& survey = client.get_survey();
  if (survey.newest.revision == 0) {
    return report_status(survey.disk.is_ok()
                             ? Status(StatusCode::io_error, "no node has ever joined the cluster")
                             : survey.disk.get_status());
  }
  const Json report =
      make_upgrade_json(client, list_service_releases(client, options.get_timeout()));
  print_report(options, report, format_upgrade_status);
  return report["blockers"].empty() ? kExitSuccess : kExitFailure;
}

std::string format_finalization(const Json& report) {
  return fmt::format("The active protocol version {} {}.\n",
                     report["is_changed"] == true ? "is now" : "was already",
                     report["active_version"].dump()) +
         format_storage_warning(report);
}

// A member refuses the new features until it has read `record`. One that does not answer will.
void wait_for_activation(admin::ClusterClient& client, const MembershipRecord& record,
                         Duration timeout) {
  const auto is_behind = [&record](const auto& entry) {
    return entry.second.is_member() &&
           entry.second.record.protocol_version < record.protocol_version;
  };
  client.select_members(record);
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (std::ranges::any_of(client.query_nodes(admin::StatusQuery{.includes_keys = false}),
                             is_behind) &&
         std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
}

int finalize_upgrade(const RecordChangeOptions& options, admin::ClusterClient& client) {
  const ClusterConfig& config = client.get_config();
  client.survey_cluster_and_voters();
  const std::vector<admin::ServiceRelease> services =
      list_service_releases(client, options.get_timeout());
  admin::RecordClient disk(config, options.get_timeout());
  std::vector<std::string> blockers;
  bool is_changed = false;
  const Result<MembershipRecord> record = disk.update_record([&](MembershipRecord& current) {
    blockers = admin::list_finalization_blockers(config, current, services, INTERLOCK_VERSION);
    is_changed = blockers.empty() && raise_protocol_version(current, kMaxProtocolVersion);
    return is_changed;
  });
  if (record.is_ok() && !blockers.empty()) {
    return report_status({StatusCode::conflict, fmt::format("nothing was changed; first {}",
                                                            fmt::join(blockers, ", and "))});
  }
  const Result<bool> has_copy =
      record.is_ok() ? wait_for_settings_copy(config, disk, *record, options.get_timeout())
                     : record.get_status();
  if (has_copy.is_ok()) {
    wait_for_activation(client, *record, options.get_timeout());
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
      "status", "Show each process's version, and what blocks the next step of an upgrade");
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
        return finalize_upgrade(*finalize_options, client);
      });
  return [=] { return status_command->parsed() ? run_status() : run_finalize(); };
}

const CommandRegistration kUpgradeCommand("upgrade", "Show or finalize a rolling upgrade",
                                          define_upgrade_command);

}  // namespace
}  // namespace interlock::cli
