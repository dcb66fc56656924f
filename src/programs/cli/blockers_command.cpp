// `interlock blockers`: the cluster-wide tree of who blocks whom.
#include <fmt/format.h>

#include "admin/client/blocker_tree.hpp"
#include "cli/operator_support.hpp"

namespace interlock::cli {
namespace {

using namespace admin;

// A younger request without an answer is most likely in flight.
constexpr Duration kUnansweredAge = std::chrono::milliseconds(100);
constexpr std::uint32_t kMaxLimit = 1000;

constexpr auto kRootColumns = std::to_array<Column>({
    {"ROOT BLOCKER", "transaction"},
    {"NODE", "node"},
    {"BLOCKS", "blocked_request_count"},
    {"HOLDS", "held_mode"},
    {"FOR", "hold_age_ms"},
    kLockspaceColumn,
    {"ON", "name"},
    kRangeColumn,
    {"HOST", "host"},
    {"PID", "pid"},
    {"LABEL", "label"},
});

struct BlockersOptions : OperatorOptions {
  std::uint32_t limit = 5;
};

// Returns text such as "2001 waiters (2000 CW, 1 EX)".
std::string format_summary(const Json& resource, const std::string& role) {
  std::vector<std::string> modes;
  for (const auto& entry : resource[role + "_modes"].items()) {
    modes.push_back(fmt::format("{} {}", entry.value().dump(), entry.key()));
  }
  const std::string count = format_count(resource[role + "_count"], role);
  return modes.empty() ? count : fmt::format("{} ({})", count, fmt::join(modes, ", "));
}

std::string format_omitted(const Json& resource, const std::string& role,
                           const std::string& indent) {
  const std::uint64_t count = resource[role + "_count"];
  const std::size_t shown_count = resource[role + "s"].size();
  return count > shown_count ? fmt::format("{}... and {}\n", indent,
                                           format_count(count - shown_count, "more " + role))
                             : "";
}

std::string format_holders(const Json& resource, const std::string& indent) {
  if (resource["holder_count"] == 0) {
    return indent +
           "no holder reported: it has just released, its node did not answer, or its node has "
           "failed and awaits recovery\n";
  }
  std::string text;
  for (const Json& holder : resource["holders"]) {
    text += fmt::format("{}{}, holding {} for {}: {}\n", indent,
                        holder["is_root"] == true ? "root" : "blocked",
                        format_field(holder, "held_mode") + format_range_suffix(holder),
                        format_field(holder, "hold_age_ms"), format_owner(holder));
  }
  return text + format_omitted(resource, "holder", indent);
}

std::string format_waiter(const Json& waiter) {
  const Json& position = waiter["queue_position"];
  const std::string action = waiter["held_mode"].is_null()
                                 ? "for"
                                 : "to convert " + format_field(waiter, "held_mode") + " to";
  return fmt::format("{} waiting {} {} {}: {}",
                     position.is_null() ? "(no answer from the master)" : "#" + position.dump(),
                     format_field(waiter, "wait_age_ms"), action,
                     format_field(waiter, "requested_mode") + format_range_suffix(waiter),
                     format_owner(waiter));
}

std::string format_resource(const Json& resource, const std::string& indent) {
  const std::string title = (indent.empty() ? "" : indent + "blocks ") +
                            format_field(resource, "name") + format_lockspace_suffix(resource);
  if (!resource.contains("waiters")) {
    return fmt::format("{}: {}, not expanded here\n", title,
                       format_count(resource["waiter_count"], "waiter"));
  }
  std::string text =
      fmt::format("{}: {}, {}\n{}", title, format_summary(resource, "holder"),
                  format_summary(resource, "waiter"), format_holders(resource, indent + "  "));
  for (const Json& waiter : resource["waiters"]) {
    text += fmt::format("{}    {}\n", indent, format_waiter(waiter));
    for (const Json& blocked : waiter["blocks"]) {
      text += format_resource(blocked, indent + "      ");
    }
  }
  return text + format_omitted(resource, "waiter", indent + "    ");
}

std::string format_blockers(const Json& report) {
  if (report["waiting_count"] == 0) {
    return "No request is waiting.\n";
  }
  std::string text =
      fmt::format("{} waiting on {}.\n", format_count(report["waiting_count"], "request"),
                  format_count(report["resource_count"], "resource"));
  if (!report["root_blockers"].empty()) {
    text += "\n" + format_table(report["root_blockers"], kRootColumns);
  }
  for (const Json& root : report["root_blockers"]) {
    text += root["state"] == "orphan" ? "\n" + format_orphan_advice(root) : "";
  }
  for (const Json& resource : report["resources"]) {
    text += "\n" + format_resource(resource, "");
  }
  if (const std::uint64_t count = report["omitted_resource_count"]; count != 0) {
    text += fmt::format("\n... and {}. Raise --limit.\n", format_count(count, "more resource"));
  }
  if (report["is_truncated"] == true) {
    text += fmt::format(
        "The tree is incomplete: a node reports at most {} waiters, the oldest, "
        "and as many holders.\n",
        kMaxEntryCount);
  }
  return text;
}

int show_blockers(const BlockersOptions& options, ClusterClient& client) {
  client.survey_cluster();
  LockList waits;
  for (auto& [node, list] : client.query_nodes(WaitsQuery{kUnansweredAge})) {
    waits.match_count += list.match_count;
    std::move(list.locks.begin(), list.locks.end(), std::back_inserter(waits.locks));
  }
  bool is_truncated = waits.locks.size() < waits.match_count;
  BlockerGraph graph(std::move(waits.locks));
  std::vector<HolderList> holders;
  if (waits.match_count != 0) {
    for (auto& [node, list] : client.query_nodes(graph.make_holders_query(options.limit))) {
      is_truncated = is_truncated || list.is_truncated;
      holders.push_back(std::move(list));
    }
  }
  graph.set_holders(std::move(holders));
  Json report = make_blocker_tree(graph, options.limit);
  report["waiting_count"] = waits.match_count;
  report["is_truncated"] = is_truncated || graph.exceeds_query_bound();
  return print_node_report(options, client.get_survey(), std::move(report), format_blockers);
}

CommandRunner define_blockers_command(CLI::App& command) {
  auto options = std::make_shared<BlockersOptions>();
  CommandRunner runner = define_operator_command(
      command, *options,
      [options](ClusterClient& client) { return show_blockers(*options, client); });
  add_limit_option(command, options->limit, kMaxLimit,
                   "The root blockers, and each resource's holders and waiters, to list");
  return runner;
}

const CommandRegistration kBlockersCommand("blockers", "Show who blocks whom, root blockers first",
                                           define_blockers_command);

}  // namespace
}  // namespace interlock::cli
