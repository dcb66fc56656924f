// `interlock deadlocks`: the cycles that were broken recently.
#include <fmt/core.h>

#include "admin/ranking.hpp"
#include "base/text.hpp"
#include "cli/operator_support.hpp"

namespace interlock::cli {
namespace {

using namespace admin;

constexpr auto kCycleColumns = std::to_array<Column>({
    {"TRANSACTION", "transaction"},
    {"NODE", "node"},
    kLockspaceColumn,
    {"WAITS ON", "name"},
    kRangeColumn,
    {"HELD", "held_mode"},
    {"REQUESTED", "requested_mode"},
    {"HOST", "host"},
    {"PID", "pid"},
    {"LABEL", "label"},
});

struct DeadlocksOptions : OperatorOptions {
  std::uint32_t limit = 10;
  bool is_graphviz = false;
};

Json make_deadlock_json(const DeadlockReport& deadlock, const Survey& survey) {
  Json cycle = Json::array();
  for (const DeadlockParticipant& participant : deadlock.cycle) {
    cycle.push_back({{"transaction", format_transaction_id(participant.transaction)},
                     {"node", participant.node},
                     {"host", get_node_host(survey, participant.node)},
                     {"pid", participant.process_id},
                     {"label", escape_bytes(participant.label)},
                     {"name", escape_bytes(participant.name)},
                     {"held_mode", make_mode_json(participant.held_mode)},
                     {"requested_mode", make_mode_json(participant.requested_mode)},
                     {"is_victim", cycle.empty()}});
    cycle.back() = add_range_json(cycle.back(), participant.range.value.get_view());
  }
  return {{"time", format_time(deadlock.time)},
          {"victim", cycle.at(0)["transaction"]},
          {"cycle", cycle}};
}

std::string format_deadlocks(const Json& report) {
  std::string text;
  for (const Json& deadlock : report["deadlocks"]) {
    text += fmt::format(
        "{}{}: a cycle of {}, victim {}. Each waits for the next.\n{}", text.empty() ? "" : "\n",
        format_field(deadlock, "time"), format_count(deadlock["cycle"].size(), "request"),
        format_field(deadlock, "victim"), format_table(deadlock["cycle"], kCycleColumns));
  }
  return text.empty() ? "No recent deadlock.\n" : text;
}

// Returns the field as the content of a quoted DOT label, in which Graphviz would interpret
// backslashes and HTML entities.
std::string format_dot_field(const Json& object, const char* key) {
  std::string text;
  for (const char character : object[key].get<std::string>()) {
    if (character == '"' || character == '\\') {
      text += '\\';
    }
    text += character == '&' ? "&amp;" : std::string(1, character);
  }
  return text;
}

std::string format_dot_cycle(const Json& deadlock, std::size_t cycle_index) {
  const Json& cycle = deadlock["cycle"];
  std::string text = fmt::format("  subgraph cluster_{} {{\n    label=\"{}\";\n", cycle_index,
                                 format_field(deadlock, "time"));
  for (std::size_t index = 0; index < cycle.size(); ++index) {
    const Json& request = cycle[index];
    const std::string vertex = fmt::format("r{}_{}", cycle_index, index);
    text += fmt::format("    {} [label=\"{}\\nnode {}{}\\n{}\"{}];\n", vertex,
                        format_field(request, "transaction"), format_field(request, "node"),
                        index == 0 ? ", victim" : "", format_dot_field(request, "label"),
                        index == 0 ? ", color=red" : "");
    text += fmt::format(
        "    {} -> r{}_{} [label=\"{}{} on {}\"];\n", vertex, cycle_index,
        (index + 1) % cycle.size(),
        request["held_mode"].is_null() ? "" : format_field(request, "held_mode") + " to ",
        format_field(request, "requested_mode"),
        format_dot_field(request, "name") + format_lockspace_suffix(request) +
            (request.contains("range") ? " " + format_dot_field(request, "range") : ""));
  }
  return text + "  }\n";
}

std::string format_graphviz(const Json& report) {
  std::string text = "digraph deadlocks {\n  node [shape=box];\n";
  if (report["is_partial"] == true) {
    text += fmt::format("  label=\"Partial result: {} did not answer\";\n",
                        format_count(report["unanswered_nodes"].size(), "node"));
  }
  for (std::size_t index = 0; index < report["deadlocks"].size(); ++index) {
    text += format_dot_cycle(report["deadlocks"][index], index);
  }
  return text + "}\n";
}

int show_deadlocks(const DeadlocksOptions& options, ClusterClient& client) {
  client.survey_cluster();
  std::vector<DeadlockReport> deadlocks;
  for (auto& [node, list] : client.query_nodes(DeadlocksQuery{options.limit})) {
    std::move(list.begin(), list.end(), std::back_inserter(deadlocks));
  }
  keep_first(deadlocks, options.limit,
             [](const auto& first, const auto& second) { return first.time > second.time; });
  Json report = make_coverage_json(client.get_survey());
  report["deadlocks"] = Json::array();
  for (const DeadlockReport& deadlock : deadlocks) {
    report["deadlocks"].push_back(make_deadlock_json(deadlock, client.get_survey()));
  }
  if (!options.is_graphviz) {
    return print_node_report(options, client.get_survey(), std::move(report), format_deadlocks);
  }
  split_qualified_names(get_lockspaces(client.get_survey()), report);
  fmt::print("{}", format_graphviz(report));
  fmt::print(stderr, "{}", format_coverage(report));
  return get_coverage_exit_status(client.get_survey());
}

CommandRunner define_deadlocks_command(CLI::App& command) {
  auto options = std::make_shared<DeadlocksOptions>();
  CommandRunner runner = define_operator_command(
      command, *options,
      [options](ClusterClient& client) { return show_deadlocks(*options, client); });
  add_limit_option(command, options->limit, kMaxRecentDeadlockCount, "The newest cycles to show");
  command
      .add_flag("--graphviz,--dot", options->is_graphviz, "Print the cycles in the DOT language")
      ->excludes("--json");
  return runner;
}

const CommandRegistration kDeadlocksCommand("deadlocks",
                                            "Show recent deadlock cycles and their victims",
                                            define_deadlocks_command);

}  // namespace
}  // namespace interlock::cli
