// `interlock top`: a live view of rates, latency, waits and the hottest resources.
#include <fmt/core.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <sstream>

#include "admin/client/activity_report.hpp"
#include "admin/client/diagnosis.hpp"
#include "cli/decimal_option.hpp"
#include "cli/operator_support.hpp"
#include "posix/signals.hpp"

namespace interlock::cli {
namespace {

using namespace admin;

constexpr std::uint32_t kMaxTopLimit = 1000;
// Each node reports this many times more resources than are shown, so that the sums are complete.
constexpr std::uint32_t kCandidateFactor = 10;

constexpr auto kTopNodeColumns = std::to_array<Column>({
    {"NODE", "node"},
    {"REQ/S", "requests_per_s"},
    {"MSG/S", "messages_per_s"},
    {"P50", "latency_p50_ms"},
    {"P99", "latency_p99_ms"},
    {"LOCKS", "lock_count"},
    {"WAITING", "waiting_count"},
    {"OLDEST", "max_wait_age_ms"},
    {"QUEUED/S", "queued_per_s"},
    {"DEADLOCK/S", "deadlocks_per_s"},
    {"TIMEOUT/S", "timeouts_per_s"},
    {"RETRY/S", "retryable_per_s"},
});
constexpr auto kResourceColumns = std::to_array<Column>({
    {"REQ/S", "requests_per_s"},
    {"WAITING", "waiting_count"},
    {"OLDEST", "max_wait_age_ms"},
    kLockspaceColumn,
    {"RESOURCE", "name"},
    {"OLDEST WAITS FOR", "range", true},
});
constexpr auto kTopLockspaceColumns = std::to_array<Column>({
    kLockspaceColumn,
    {"REQ/S", "requests_per_s"},
    {"LOCKS", "lock_count"},
    {"TRANSACTIONS", "transaction_count"},
    {"PENDING", "pending_request_count"},
    {"DEADLOCK/S", "deadlocks_per_s"},
    {"TIMEOUT/S", "timeouts_per_s"},
    {"RETRY/S", "retryable_per_s"},
});

struct TopOptions : OperatorOptions {
  std::uint32_t limit = 10;
  std::uint32_t interval_ms = 1000;
  std::optional<std::uint32_t> sample_count;
};

Json take_sample(const TopOptions& options, ClusterClient& client) {
  const Survey earlier = client.get_survey();
  client.survey_cluster();
  const auto activity = client.query_nodes(ActivityQuery{
      std::chrono::milliseconds(options.interval_ms), kCandidateFactor * options.limit});
  const Survey& survey = client.get_survey();
  Json sample = make_activity_json(earlier, survey, activity, options.limit);
  if (const LockspaceTable& table = get_lockspaces(survey); !table.is_empty()) {
    split_qualified_names(table, sample);
    sample["lockspaces"] = make_lockspaces_json(&earlier, survey);
  }
  sample.update(make_coverage_json(survey));
  sample["time"] = format_time(std::chrono::system_clock::now());
  sample["is_healthy"] = diagnose_cluster(survey).problems.empty();
  return sample;
}

std::string format_sample(const Json& sample) {
  Json rows = sample["nodes"];
  rows.push_back(sample["total"]);
  rows.back()["node"] = "all";
  return fmt::format("{}  {}\n{}\n{}\n{}{}", format_field(sample, "time"),
                     sample["is_healthy"] == true ? "healthy" : "UNHEALTHY: run `interlock status`",
                     format_coverage(sample), format_table(rows, kTopNodeColumns),
                     sample.contains("lockspaces")
                         ? format_table(sample["lockspaces"], kTopLockspaceColumns) + "\n"
                         : "",
                     format_table(sample["resources"], kResourceColumns));
}

// Redraws the screen in place, and cuts `text` to its size. Sets no terminal mode, so nothing has
// to be restored at the end.
void draw_screen(const std::string& text) {
  winsize size{};
  ioctl(STDOUT_FILENO, TIOCGWINSZ, &size);
  std::string screen = "\x1b[H";
  std::istringstream lines(text);
  std::string line;
  for (int row = 1; row != size.ws_row && std::getline(lines, line); ++row) {
    screen += "\x1b[K" + line.substr(0, size.ws_col != 0 ? size.ws_col : line.size()) + "\n";
  }
  fmt::print("{}\x1b[J", screen);
}

int run_top(const TopOptions& options, ClusterClient& client) {
  posix::TerminationSignals signals;
  const bool is_live = isatty(STDOUT_FILENO) == 1 && !options.is_json;
  const std::uint32_t sample_count = options.sample_count.value_or(is_live ? 0 : 1);
  client.survey_cluster();
  for (std::uint32_t index = 0; sample_count == 0 || index < sample_count; ++index) {
    if (signals.wait_for_signal(std::chrono::milliseconds(options.interval_ms))) {
      return kExitSuccess;
    }
    const Json sample = take_sample(options, client);
    if (is_live) {
      draw_screen(format_sample(sample));
    } else if (options.is_json) {
      fmt::print("{}\n", sample.dump(-1, ' ', false, Json::error_handler_t::replace));
    } else {
      fmt::print("{}{}", index == 0 ? "" : "\n", format_sample(sample));
    }
    std::fflush(stdout);
  }
  return get_coverage_exit_status(client.get_survey());
}

CommandRunner define_top_command(CLI::App& command) {
  auto options = std::make_shared<TopOptions>();
  CommandRunner runner = define_operator_command(
      command, *options, [options](ClusterClient& client) { return run_top(*options, client); });
  command.add_option("--interval", options->interval_ms, "The time between samples")
      ->transform(remove_leading_zeros)
      ->type_name("MS")
      ->check(CLI::Range(100, 3'600'000))
      ->capture_default_str();
  command
      .add_option("--count", options->sample_count,
                  "The samples to show, or 0 for no end; by default 0 on a terminal, and else 1")
      ->transform(remove_leading_zeros)
      ->type_name("COUNT");
  add_limit_option(command, options->limit, kMaxTopLimit,
                   "The most requested resources, and the longest queues, to list");
  return runner;
}

const CommandRegistration kTopCommand("top",
                                      "Watch rates, latency, waits and the hottest resources",
                                      define_top_command);

}  // namespace
}  // namespace interlock::cli
