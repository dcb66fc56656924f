// `interlock waits`: who waited for whom in a past interval.
#include <fmt/core.h>

#include "admin/client/time_parser.hpp"
#include "admin/history/history_files.hpp"
#include "admin/history/history_task.hpp"
#include "admin/history/summary_json.hpp"
#include "admin/history/wait_summary.hpp"
#include "cli/operator_support.hpp"

namespace interlock::cli {
namespace {

using namespace admin;
using namespace std::chrono_literals;

constexpr std::size_t kPrintedLabelCount = 5;

struct WaitsOptions : OperatorOptions {
  std::optional<std::string> since;
  std::string until = "now";
  HistoryQuery query;
  std::uint32_t limit = 20;
};

std::string format_unix_time(std::int64_t time_ms) { return format_time(WallTime(time_ms * 1ms)); }

std::string format_holder(const Json& wait) {
  const Json& holder = wait["holder"];
  if (holder.is_null()) {
    return "  holder unknown: the waits were short, or its node did not answer or had failed\n";
  }
  const std::uint64_t count = wait["holder_count"];
  return fmt::format("  blocked by {} held for {}{}: {}\n", format_field(holder, "mode"),
                     format_field(holder, "age_ms"),
                     count > 1 ? fmt::format(", the oldest of {}", count) : "",
                     format_owner(holder));
}

std::string format_wait(const Json& wait) {
  std::string text = fmt::format(
      "{}: about {} of waiting from {} to {}, longest wait {}, up to {}\n{}",
      wait["name"].is_null() ? "(other resources)"
                             : format_field(wait, "name") + format_lockspace_suffix(wait),
      format_field(wait, "wait_time_ms"), format_field(wait, "start_time"),
      format_field(wait, "end_time"), format_field(wait, "longest_wait_ms"),
      format_count(wait["waiting_count"], "request"), format_holder(wait));
  if (const Json& first = wait["first_request"]; !first.is_null() && wait["waiting_count"] > 1) {
    text += fmt::format("  first in the queue, for {}: {}\n", format_field(first, "mode"),
                        format_owner(first));
  }
  const Json& groups = wait["waiters"];
  for (std::size_t index = 0; index < std::min(groups.size(), kPrintedLabelCount); ++index) {
    const Json& request = groups[index]["oldest_request"];
    text += fmt::format("    about {} of waiting for {}: {}\n",
                        format_field(groups[index], "wait_time_ms"), format_field(request, "mode"),
                        format_owner(request));
  }
  return groups.size() > kPrintedLabelCount ? text + "    ... and more labels\n" : text;
}

std::string format_waits(const Json& report) {
  std::string text = fmt::format("{} from {} to {}.\n",
                                 report["waits"].empty() ? "No wait was sampled" : "Sampled waits",
                                 format_field(report, "since"), format_field(report, "until"));
  for (const Json& wait : report["waits"]) {
    text += "\n" + format_wait(wait);
  }
  if (report["is_truncated"] == true) {
    text += "\n... and more. Add a filter, or raise --limit.\n";
  }
  for (const Json& failure : report["file_errors"]) {
    text += fmt::format("The history of node {} is incomplete: {}\n", format_field(failure, "node"),
                        format_field(failure, "error"));
  }
  if (!report["nodes_read_from_files"].empty()) {
    text += fmt::format("Read the history of node {} from its files on this host.\n",
                        format_field(report, "nodes_read_from_files"));
  }
  return text;
}

Json make_wait_json(const WaitSummary& summary) {
  Json wait = summary;
  wait.erase("start_time_ms");
  wait.erase("end_time_ms");
  wait["start_time"] = format_unix_time(summary.start_time_ms);
  wait["end_time"] = format_unix_time(summary.end_time_ms);
  wait["name"] = summary.name.empty() ? Json() : Json(summary.name);
  return wait;
}

Result<HistoryQuery> make_query(const WaitsOptions& options) {
  const WallTime now = std::chrono::system_clock::now();
  std::optional<WallTime> since;
  if (options.since) {
    const Result<WallTime> time = parse_time(*options.since, now);
    if (!time.is_ok()) {
      return Status(StatusCode::invalid_argument, "--since: " + time.get_status().get_message());
    }
    since = *time;
  }
  const Result<WallTime> until = parse_time(options.until, now, since);
  if (!until.is_ok()) {
    return Status(StatusCode::invalid_argument, "--until: " + until.get_status().get_message());
  }
  HistoryQuery query = options.query;
  query.since_ms = std::max<std::int64_t>(since.value_or(*until - 24h).time_since_epoch() / 1ms, 0);
  query.until_ms = until->time_since_epoch() / 1ms;
  if (query.since_ms > query.until_ms) {
    return Status(StatusCode::invalid_argument,
                  fmt::format("--since {} is after --until {}", format_unix_time(query.since_ms),
                              format_unix_time(query.until_ms)));
  }
  return query;
}

// Adds the reports of the nodes that did not answer and have their files on this host.
std::vector<NodeId> read_local_histories(const ClusterConfig& config, const HistoryQuery& query,
                                         const LockspaceTable& lockspaces,
                                         std::map<NodeId, HistoryReport>& reports) {
  std::vector<NodeId> nodes;
  for (const NodeConfig& node : config.nodes) {
    std::error_code error;
    // A path that several hosts use does not tell whose file this is.
    if (reports.contains(node.id) || !std::filesystem::exists(get_history_file(node), error) ||
        std::ranges::count(config.nodes, get_history_file(node), get_history_file) > 1) {
      continue;
    }
    const std::unique_ptr<QueryTask> task = create_history_task(node, query, lockspaces);
    std::optional<std::string> answer;
    while (!answer) {
      answer = task->run_slice();
    }
    reports[node.id] = decode<HistoryReport>(*answer);
    nodes.push_back(node.id);
  }
  return nodes;
}

int show_waits(const WaitsOptions& options, ClusterClient& client) {
  const Result<HistoryQuery> query = make_query(options);
  if (!query.is_ok()) {
    return report_status(query.get_status());
  }
  client.survey_cluster();
  if (const Status status = check_lockspace_filter(client.get_survey(), query->lockspace.value);
      !status.is_ok()) {
    return report_status(status);
  }
  std::map<NodeId, HistoryReport> histories = client.query_nodes(*query);
  Json report{{"since", format_unix_time(query->since_ms)},
              {"until", format_unix_time(query->until_ms)},
              {"nodes_read_from_files",
               read_local_histories(client.get_config(), *query,
                                    get_lockspaces(client.get_survey()), histories)},
              {"file_errors", Json::array()},
              {"waits", Json::array()}};
  SummaryTable table;
  for (auto& [node, history] : histories) {
    for (WaitSummary& summary : history.summaries) {
      table.add_summary(std::move(summary), true);
    }
    if (!history.error.empty()) {
      report["file_errors"].push_back({{"node", node}, {"error", history.error}});
    }
  }
  std::vector<WaitSummary> summaries = table.take_summaries(options.limit + 1);
  report["is_truncated"] = summaries.size() > options.limit;
  summaries.resize(std::min<std::size_t>(summaries.size(), options.limit));
  for (const WaitSummary& summary : summaries) {
    report["waits"].push_back(make_wait_json(summary));
  }
  const int exit_status = print_node_report(options, client.get_survey(), report, format_waits);
  return report["file_errors"].empty() ? exit_status : kExitFailure;
}

CommandRunner define_waits_command(CLI::App& command) {
  auto options = std::make_shared<WaitsOptions>();
  CommandRunner runner = define_operator_command(
      command, *options, [options](ClusterClient& client) { return show_waits(*options, client); });
  command
      .add_option_function<std::string>(
          "--since", [&since = options->since](const std::string& text) { since = text; },
          fmt::format("The start, such as {}. The default is 24 hours before the end",
                      kTimeExamples))
      ->type_name("TIME");
  command.add_option("--until", options->until, "The end")
      ->type_name("TIME")
      ->capture_default_str();
  add_name_options(command, options->query.prefix, options->query.is_whole_name);
  add_lockspace_option(command, options->query.lockspace.value, "Only the waits of this lockspace");
  command
      .add_option(
          "--label", options->query.label_part,
          "Only samples in which a holder's or waiter's label, as it is printed, contains this")
      ->type_name("TEXT");
  add_limit_option(command, options->limit, kMaxSummaryCount, "The most entries to show");
  return runner;
}

const CommandRegistration kWaitsCommand("waits", "Show who waited for whom in the past",
                                        define_waits_command);

}  // namespace
}  // namespace interlock::cli
