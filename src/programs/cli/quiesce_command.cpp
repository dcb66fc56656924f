// `interlock quiesce` and `interlock unquiesce`: make a node safe to stop, and undo that.
//
// The node refuses new transactions after a QuiesceQuery, and hands its resources over once the
// record makes it retiring. It retires again by itself whenever it gets resources. That ends with
// its process, so a restart needs no further command.
#include <fmt/format.h>
#include <hiredis/hiredis.h>

#include <thread>

#include "admin/client/formatting.hpp"
#include "admin/client/upgrade_checks.hpp"
#include "base/status_macros.hpp"
#include "base/text.hpp"
#include "cli/decimal_option.hpp"
#include "cli/operator_support.hpp"
#include "membership/record_changes.hpp"
#include "posix/clock.hpp"

namespace interlock::cli {
namespace {

constexpr Duration kQuiescePollInterval = std::chrono::milliseconds(20);
constexpr Duration kRetirementRetryInterval = std::chrono::milliseconds(200);

struct QuiesceOptions : RecordChangeOptions {
  QuiesceOptions() { timeout_ms = 2000; }

  MonotonicTime get_deadline() const { return start_time + std::chrono::milliseconds(wait_ms); }

  std::optional<std::uint32_t> voter_id;
  std::uint32_t wait_ms = 60'000;
  bool is_forced = false;
  bool is_local = false;
  MonotonicTime start_time = std::chrono::steady_clock::now();
};

Status refuse_risks(const std::vector<std::string>& risks) {
  return risks.empty()
             ? Status()
             : Status(StatusCode::conflict, fmt::format("the cluster would lose its redundancy: {}",
                                                        fmt::join(risks, "; ")));
}

std::string format_stop_verdict(const Json& report) {
  const std::string name = report.contains("voter") ? "Voter " + report["voter"].dump()
                                                    : "Node " + report["node"].dump();
  if (report.value("is_earlier_release", false)) {
    return name +
           " may stop. Its release refuses new transactions only then, and gives running ones "
           "leave_grace_period_ms.\n";
  }
  if (report["is_safe_to_stop"] == true) {
    return name + " is safe to stop.\n";
  }
  if (report["resource_count"] != 0) {
    return fmt::format(
        "{} has no transaction and no lock, but masters {} that no other member can take now. It "
        "refuses new transactions until it restarts, or until `interlock unquiesce {}`.\n",
        name, admin::format_count(report["resource_count"], "resource"), report["node"].dump());
  }
  return fmt::format(
      "{0} still has {1} and {2}{3}{4}. `interlock locks --node {5}` lists the locks. It refuses "
      "new "
      "transactions until it restarts, or until `interlock unquiesce {5}`.\n",
      name, admin::format_count(report["transaction_count"], "transaction"),
      admin::format_count(report["lock_count"], "lock"),
      report["has_unwritten_page"] == true ? ", and keeps unwritten pages" : "",
      report["is_handing_over"] == true ? ", and hands resources over" : "", report["node"].dump());
}

int check_voter_stop(const QuiesceOptions& options, admin::ClusterClient& client) {
  if (!client.get_config().has_voters()) {
    return report_status({StatusCode::invalid_argument, "the configuration has no voters"});
  }
  // A voter that has just restarted needs a moment to catch up.
  const auto is_catching_up = [](const voter::SurveyedVoter& voter) {
    return voter.status.is_ok() && !voter.status->is_voting;
  };
  admin::Survey survey;
  for (;; std::this_thread::sleep_for(kQuiescePollInterval)) {
    survey.voters = voter::survey_voters(client.get_config(), options.get_timeout());
    if (std::ranges::none_of(survey.voters, is_catching_up) ||
        std::chrono::steady_clock::now() >= options.get_deadline()) {
      break;
    }
  }
  // The members find a voter's new address within this time.
  const MonotonicTime link_deadline =
      std::min(options.get_deadline(), std::chrono::steady_clock::now() + std::chrono::seconds(4));
  while (admin::list_voter_stop_risks({.voters = survey.voters}, *options.voter_id).empty()) {
    client.survey_nodes();
    survey.nodes = client.get_survey().nodes;
    if (admin::list_voter_stop_risks(survey, *options.voter_id).empty() ||
        std::chrono::steady_clock::now() >= link_deadline) {
      break;
    }
    std::this_thread::sleep_for(kQuiescePollInterval);
  }
  const Status status = refuse_risks(admin::list_voter_stop_risks(survey, *options.voter_id));
  if (status.is_ok()) {
    print_report(options, {{"voter", *options.voter_id}, {"is_safe_to_stop", true}},
                 format_stop_verdict);
  }
  return report_status(status);
}

// Surveys the cluster, again while a rebuild that needs no operator is under way. So the command
// can follow the restart of another node at once.
void survey_after_rebuild(const QuiesceOptions& options, admin::ClusterClient& client) {
  const admin::Survey& survey = client.get_survey();
  const auto is_rebuilding = [](const auto& entry) {
    const std::optional<admin::NodeReport>& report = entry.second.report;
    return report && report->has_lease() && report->rebuild_phase != RebuildPhase::complete;
  };
  const auto is_crash = [](const Departure& departure) { return !departure.is_graceful; };
  for (client.survey_cluster();
       !options.is_forced && std::ranges::any_of(survey.nodes, is_rebuilding) &&
       std::ranges::none_of(survey.newest.record.departures, is_crash) &&
       std::chrono::steady_clock::now() < options.get_deadline();
       client.survey_cluster()) {
    std::this_thread::sleep_for(kQuiescePollInterval);
  }
}

bool can_quiesce(const MemberEntry* member) {
  return member != nullptr && member->protocol_range.maximum >= admin::QuiesceQuery::kFirstVersion;
}

Result<admin::QuiesceReport> set_quiescing(admin::ClusterClient& client, NodeId node,
                                           bool is_quiescing) {
  const auto reports = client.query_nodes(admin::QuiesceQuery{is_quiescing}, get_node_bit(node));
  if (reports.empty()) {
    return Status(StatusCode::io_error,
                  fmt::format("node {}: {}", node, client.get_survey().nodes.at(node).error));
  }
  return reports.begin()->second;
}

// Whether `member` is the incarnation that serves `socket_file` on this host.
bool is_local_member(const MemberEntry& member, const std::filesystem::path& socket_file,
                     Duration timeout) {
  const timespec time = posix::make_timespec(timeout);
  const timeval limit{time.tv_sec, time.tv_nsec / 1000};
  const std::unique_ptr<redisContext, decltype(&redisFree)> context(
      redisConnectUnixWithTimeout(socket_file.c_str(), limit), redisFree);
  if (!context || context->err != 0 || redisSetTimeout(context.get(), limit) != REDIS_OK) {
    return false;
  }
  const std::unique_ptr<redisReply, decltype(&freeReplyObject)> reply(
      static_cast<redisReply*>(redisCommand(context.get(), "INFO")), freeReplyObject);
  return reply && reply->type == REDIS_REPLY_STRING &&
         std::string_view(reply->str, reply->len)
                 .find(fmt::format("\nincarnation:{}\r", get_incarnation_number(member.id))) !=
             std::string_view::npos;
}

// The check and the change are one swap of the record, so two commands cannot both take the last
// spare member. As in a leave, a departure prevents the handover, which would freeze the shards.
Result<MembershipRecord> begin_retirement(const QuiesceOptions& options,
                                          const admin::ClusterClient& client) {
  const NodeId node = *options.node;
  admin::RecordClient disk(client.get_config(), RecordChangeOptions().get_timeout());
  Status verdict;
  Result<MembershipRecord> record =
      change_node(disk, client.get_config(), node, [&](MembershipRecord& current, WallTime time) {
        const MemberEntry* const member = current.find_member(node);
        if (const std::filesystem::path& file = client.get_config().find_node(node)->socket_file;
            options.is_local && member != nullptr &&
            !is_local_member(*member, file, options.get_timeout())) {
          verdict = {StatusCode::conflict,
                     fmt::format("nothing has changed: the member at {} does not answer on {}",
                                 escape_bytes(member->address), escape_bytes(file.native()))};
          return false;
        }
        const auto risks = admin::list_node_stop_risks(client.get_survey(), current, node);
        verdict = member == nullptr || options.is_forced ? Status() : refuse_risks(risks);
        return verdict.is_ok() && admin::can_hand_over(client.get_survey(), current, node) &&
               has_spare_epoch(current) && set_retirement(current, node, true, time);
      });
  return record.is_ok() && !verdict.is_ok() ? verdict : record;
}

Result<admin::QuiesceReport> wait_until_idle(const QuiesceOptions& options,
                                             admin::ClusterClient& client,
                                             const MembershipRecord& record) {
  client.select_members(record);
  for (;; std::this_thread::sleep_for(kQuiescePollInterval)) {
    Result<admin::QuiesceReport> report = set_quiescing(client, *options.node, true);
    INTERLOCK_RETURN_IF_ERROR(report.get_status());
    report->is_handing_over |= report->epoch < record.epoch;
    if (report->is_idle() || std::chrono::steady_clock::now() >= options.get_deadline()) {
      return report;
    }
  }
}

std::uint64_t count_mastered_resources(admin::ClusterClient& client, NodeId node) {
  const auto reports = client.query_nodes(admin::StatusQuery{}, get_node_bit(node));
  return reports.empty() ? 0 : reports.begin()->second.get_statistic("live_resource_count");
}

// Returns the exit status, or nothing if a later attempt may hand the remaining resources over.
std::optional<int> try_quiesce(const QuiesceOptions& options, admin::ClusterClient& client) {
  survey_after_rebuild(options, client);
  const Result<MembershipRecord> record = begin_retirement(options, client);
  if (!record.is_ok()) {
    return report_status(record.get_status());
  }
  if (const MemberEntry* const member = record->find_member(*options.node); !can_quiesce(member)) {
    print_report(options,
                 {{"node", *options.node},
                  {"is_safe_to_stop", true},
                  {"is_earlier_release", member != nullptr}},
                 format_stop_verdict);
    return kExitSuccess;
  }
  const Result<admin::QuiesceReport> report = wait_until_idle(options, client, *record);
  if (!report.is_ok()) {
    return report_status({report.get_status().get_code(),
                          fmt::format("{}; it may be quiesced until `interlock unquiesce {}`",
                                      report.get_status().get_message(), *options.node)});
  }
  const std::uint64_t resource_count =
      report->is_idle() ? count_mastered_resources(client, *options.node) : 0;
  if (resource_count != 0 && admin::has_successor(client.get_survey(), *record, *options.node) &&
      std::chrono::steady_clock::now() < options.get_deadline()) {
    return std::nullopt;
  }
  const bool is_safe_to_stop = report->is_idle() && resource_count == 0;
  print_report(options,
               {{"node", *options.node},
                {"is_safe_to_stop", is_safe_to_stop},
                {"resource_count", resource_count},
                {"transaction_count", report->transaction_count},
                {"lock_count", report->lock_count},
                {"is_handing_over", report->is_handing_over},
                {"has_unwritten_page", report->has_unwritten_page}},
               format_stop_verdict);
  return is_safe_to_stop ? kExitSuccess : kExitFailure;
}

int run_quiesce(const QuiesceOptions& options, admin::ClusterClient& client) {
  if (options.voter_id) {
    return check_voter_stop(options, client);
  }
  if (!options.node) {
    return report_status({StatusCode::invalid_argument, "a node or --voter is required"});
  }
  for (;; std::this_thread::sleep_for(kRetirementRetryInterval)) {
    if (const std::optional<int> exit_status = try_quiesce(options, client)) {
      return *exit_status;
    }
  }
}

int run_unquiesce(const RecordChangeOptions& options, admin::ClusterClient& client) {
  const NodeId node = options.node.value_or(0);
  admin::RecordClient disk(client.get_config(), options.get_timeout());
  const Result<MembershipRecord> record = change_node(
      disk, client.get_config(), node, [](MembershipRecord&, WallTime) { return false; });
  if (!record.is_ok()) {
    return report_status(record.get_status());
  }
  if (record->find_member(node) == nullptr) {
    return report_status(
        {StatusCode::conflict,
         fmt::format("node {} is not a member; if its process still runs, it stays "
                     "quiesced, so repeat the command once it has rejoined",
                     node)});
  }
  // The node comes first, since it would otherwise retire again.
  Status status;
  if (can_quiesce(record->find_member(node))) {
    client.select_members(*record);
    status = set_quiescing(client, node, false).get_status();
  }
  const Status change_status =
      change_node(disk, client.get_config(), node, [&](MembershipRecord& current, WallTime time) {
        return (current.drained_nodes & get_node_bit(node)) == 0 &&
               cancel_retirement(current, node, time);
      }).get_status();
  status = status.is_ok() ? change_status : status;
  if (status.is_ok()) {
    print_report(options, {{"node", node}}, [](const Json& report) {
      return fmt::format("Node {} is not quiesced.\n", report["node"].dump());
    });
  }
  return report_status(status);
}

CommandRunner define_quiesce_command(CLI::App& command) {
  auto options = std::make_shared<QuiesceOptions>();
  CLI::Option* const node_option = add_node_option(command, "node", options->node, "The node");
  CLI::Option* const force_flag = command.add_flag(
      "--force", options->is_forced, "Proceed even if the cluster loses its redundancy");
  CLI::Option* const local_flag = command.add_flag(
      "--local", options->is_local, "Proceed only if the member serves its socket on this host");
  command.add_option("--voter", options->voter_id, "Instead, check that this voter may stop")
      ->transform(remove_leading_zeros)
      ->type_name("ID")
      ->check(CLI::Range(std::size_t{0}, kVoterCount - 1))
      ->excludes(node_option, force_flag, local_flag);
  command.add_option("--wait", options->wait_ms, "How long to wait until nothing is left")
      ->transform(remove_leading_zeros)
      ->type_name("MS")
      ->check(CLI::Range(0, 86'400'000))
      ->capture_default_str();
  return define_operator_command(command, *options, [options](admin::ClusterClient& client) {
    return run_quiesce(*options, client);
  });
}

CommandRunner define_unquiesce_command(CLI::App& command) {
  auto options = std::make_shared<RecordChangeOptions>();
  add_node_option(command, "node", options->node, "The node")->required();
  return define_operator_command(command, *options, [options](admin::ClusterClient& client) {
    return run_unquiesce(*options, client);
  });
}

const CommandRegistration kQuiesceRegistration(
    "quiesce", "Make a node safe to stop: hand its resources over, and let its transactions end",
    define_quiesce_command);
const CommandRegistration kUnquiesceRegistration(
    "unquiesce", "Let a quiesced node serve and run transactions again", define_unquiesce_command);

}  // namespace
}  // namespace interlock::cli
