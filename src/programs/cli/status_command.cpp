// `interlock status`: members, leases, rebuild and recovery progress, and the reason for a stall.
#include <fmt/core.h>

#include "admin/client/diagnosis.hpp"
#include "admin/client/voter_diagnosis.hpp"
#include "base/text.hpp"
#include "cli/operator_support.hpp"
#include "membership/event_text.hpp"
#include "rbd/rbd_module.hpp"

namespace interlock::cli {
namespace {

using namespace admin;

constexpr auto kNodeColumns = std::to_array<Column>({
    {"NODE", "node"},
    {"ADDRESS", "address"},
    {"STATE", "state"},
    {"DEMOTED", "demotion_cause"},
    {"INCARNATION", "incarnation"},
    {"LEASE", "lease"},
    {"REBUILD", "rebuild_phase"},
    {"LOCKS", "lock_count"},
    {"WAITING", "waiting_count"},
    {"VERSION", "version"},
    {"KEYS", "keys"},
    {"METRICS", "metrics_address"},
});

constexpr auto kVoterColumns = std::to_array<Column>({
    {"VOTER", "voter"},
    {"ADDRESS", "address"},
    {"STATE", "state"},
    {"REVISION", "revision"},
    {"CLIENTS", "client_count"},
    {"VERSION", "version"},
    {"KEYS", "keys"},
});

const char* get_cpu_protection_name(CpuProtection protection) {
  switch (protection) {
    case CpuProtection::realtime:
      return "realtime";
    case CpuProtection::scheduling_group:
      return "scheduling_group";
    default:
      return "none";
  }
}

Json make_node_report_json(const NodeReport& report) {
  Json node{
      {"state", get_member_state_name(report.state)},
      {"state_reason", escape_bytes(report.state_reason)},
      {"version", escape_bytes(report.version)},
      {"cpu_protection", get_cpu_protection_name(report.cpu_protection)},
      {"image_awaited_nodes", list_nodes(report.image_wait ? report.image_wait->awaited_nodes : 0)},
      {"keys", Json::array()},
      {"metrics_address", escape_bytes(report.metrics_address)}};
  for (const std::string& identity : report.key_identities) {
    node["keys"].push_back(escape_bytes(identity));
  }
  if (report.self == MemberId::none) {
    return node;
  }
  node.update({{"incarnation", get_incarnation_number(report.self)},
               {"epoch", report.record.epoch},
               {"lease", report.has_lease() ? "valid" : "lapsed"},
               {"remaining_lease_ms", make_duration_json(report.remaining_lease)},
               {"rebuild_phase", get_rebuild_phase_name(report.rebuild_phase)},
               {"rebuild_age_ms", make_duration_json(report.rebuild_age)},
               {"awaited_nodes", list_nodes(report.awaited_nodes)},
               {"waiting_count", report.waiting_count},
               {"peers", Json::array()}});
  for (const NamedCount& statistic : report.statistics) {
    node[escape_bytes(statistic.name)] = statistic.count;
  }
  for (const MemberHealth& health : report.member_health) {
    if (health.member != report.self) {
      node["peers"].push_back(
          {{"node", get_node(health.member)},
           {"silence_ms", make_duration_json(health.peer_silence)},
           {"heartbeat_age_ms",
            report.has_lease() ? make_duration_json(health.heartbeat_age) : Json()},
           {"response_time_ms", make_duration_json(health.response_time)},
           {"demotion_threshold_ms", make_duration_json(health.demotion_threshold)}});
    }
  }
  return node;
}

Json make_nodes_json(const Survey& survey) {
  Json nodes = Json::array();
  for (const auto& [id, known] : survey.nodes) {
    const MemberEntry* member = survey.newest.record.find_member(id);
    const bool is_demoted = member != nullptr && member->is_demoted();
    Json node{{"node", id},
              {"address", format_address(known.address)},
              {"is_configured", known.is_configured},
              {"is_member", member != nullptr},
              {"is_demoted", is_demoted},
              {"demotion_cause",
               is_demoted ? Json(get_demotion_cause_name(member->demotion_cause)) : Json()},
              {"incarnation", member ? Json(get_incarnation_number(member->id)) : Json()},
              {"state", member ? "unreachable" : "down"}};
    if (known.report) {
      node.update(make_node_report_json(*known.report));
    }
    nodes.push_back(std::move(node));
  }
  return nodes;
}

Json make_voters_json(const Survey& survey) {
  Json voters = Json::array();
  for (const voter::SurveyedVoter& known : survey.voters) {
    Json entry{{"voter", voters.size()},
               {"address", format_address(known.address)},
               {"state", get_voter_state_name(known)}};
    if (known.status.is_ok()) {
      entry.update({{"revision", known.status->revision},
                    {"client_count", known.status->client_count},
                    {"version", escape_bytes(known.status->version)},
                    {"keys", Json::array()}});
      for (const std::string& identity : known.status->key_identities) {
        entry["keys"].push_back(escape_bytes(identity));
      }
    }
    voters.push_back(std::move(entry));
  }
  return voters;
}

Json make_departures_json(const MembershipRecord& record) {
  Json departures = Json::array();
  for (const Departure& departure : record.departures) {
    departures.push_back({{"node", get_node(departure.member)},
                          {"incarnation", get_incarnation_number(departure.member)},
                          {"is_graceful", departure.is_graceful},
                          {"needs_recovery", departure.needs_recovery}});
  }
  return departures;
}

Json make_findings_json(const std::vector<Finding>& findings) {
  Json list = Json::array();
  for (const Finding& finding : findings) {
    list.push_back({{"code", finding.code},
                    {"nodes", list_nodes(finding.nodes)},
                    {"message", finding.message}});
  }
  return list;
}

void diagnose_ceph(const ClusterConfig& config, Duration timeout, Diagnosis& diagnosis) try {
  for (const std::string& message : rbd::load_module().list_problems(config, timeout)) {
    diagnosis.problems.push_back({"redundancy_lost", 0, "Ceph reports: " + escape_bytes(message)});
  }
} catch (const std::exception& error) {
  diagnosis.problems.push_back({"ceph_unusable", 0, error.what()});
}

Json make_status_json(const ClusterConfig& config, const Survey& survey, Duration timeout) {
  Diagnosis diagnosis = diagnose_cluster(survey);
  if (config.disk.backend == DiskBackend::rbd) {
    diagnose_ceph(config, timeout, diagnosis);
  }
  const MembershipRecord& record = survey.newest.record;
  const bool has_record = survey.newest.revision != 0;
  Json status = make_coverage_json(survey);
  status.update(
      {{"cluster_id", config.cluster_id},
       {"is_healthy", diagnosis.problems.empty()},
       {"problems", make_findings_json(diagnosis.problems)},
       {"warnings", make_findings_json(diagnosis.warnings)},
       {"epoch", has_record ? Json(record.epoch) : Json()},
       {"protocol_version", has_record ? Json(record.protocol_version) : Json()},
       {"members", list_nodes(record.get_member_nodes())},
       {"kept_out_nodes", list_nodes(record.excluded_nodes)},
       {"demoted_nodes", list_nodes(record.get_member_nodes() & ~record.get_serving_nodes())},
       {"drained_nodes", list_nodes(record.drained_nodes)},
       {"departures", make_departures_json(record)},
       {"disk",
        {{"address", config.has_voters() ? Json() : Json(format_address(config.disk.address))},
         {"is_available", survey.disk.is_ok()}}},
       {"voters", make_voters_json(survey)},
       {"nodes", make_nodes_json(survey)}});
  return status;
}

std::string format_status(const Json& status) {
  const bool has_voters = !status["voters"].empty();
  std::string text = fmt::format(
      "Cluster {} is {}.\nEpoch {}, members {}, protocol version {}. {} is {}.\n\n{}",
      format_field(status, "cluster_id"), status["is_healthy"] == true ? "healthy" : "UNHEALTHY",
      format_field(status, "epoch"), format_field(status, "members"),
      format_field(status, "protocol_version"),
      has_voters ? "A majority of the voters"
                 : "The disk at " + format_field(status["disk"], "address"),
      status["disk"]["is_available"] == true ? "available" : "UNAVAILABLE",
      format_table(status["nodes"], kNodeColumns));
  if (has_voters) {
    text += "\n" + format_table(status["voters"], kVoterColumns);
  }
  std::string findings;
  for (const auto& [key, title] : {std::pair("problems", "Problem"), {"warnings", "Warning"}}) {
    for (const Json& finding : status[key]) {
      findings += fmt::format("{} {}: {}.\n", title, format_field(finding, "code"),
                              format_field(finding, "message"));
    }
  }
  if (status["is_partial"] == true) {
    findings += fmt::format("Partial result: {} did not answer.\n",
                            format_count(status["unanswered_nodes"].size(), "node"));
  }
  return findings.empty() ? text : text + "\n" + findings;
}

CommandRunner define_status_command(CLI::App& command) {
  auto options = std::make_shared<OperatorOptions>();
  return define_operator_command(command, *options, [options](ClusterClient& client) {
    client.survey_cluster_and_voters();
    client.wait_for_disk_reconnections();
    const Json status =
        make_status_json(client.get_config(), client.get_survey(), options->get_timeout());
    print_report(*options, status, format_status);
    return status["is_healthy"] == true ? kExitSuccess : kExitFailure;
  });
}

const CommandRegistration kStatusCommand(
    "status", "Show the members, leases and rebuild, and the reason for any stall",
    define_status_command);

}  // namespace
}  // namespace interlock::cli
