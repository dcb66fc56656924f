// `interlock prepared` and `interlock end-prepared`.
#include <fmt/core.h>

#include "base/text.hpp"
#include "cli/operator_support.hpp"
#include "protocol/lockspace_access.hpp"

namespace interlock::cli {
namespace {

using namespace admin;

constexpr auto kPreparedTransactionColumns = std::to_array<Column>({
    kLockspaceColumn,
    {"GLOBAL ID", "global_id"},
    {"STATE", "state"},
    {"NODE", "node"},
    {"TRANSACTION", "transaction"},
    {"LABEL", "label"},
});

constexpr auto kPreparedLockColumns = std::to_array<Column>({
    kLockspaceColumn,
    {"NAME", "name"},
    kRangeColumn,
    {"HELD", "held_mode"},
    {"STATE", "state"},
    {"NODE", "node"},
    {"TRANSACTION", "transaction"},
    {"LABEL", "label"},
});

struct PreparedOptions : OperatorOptions {
  PreparedQuery query{.limit = 100};
  std::string
      lockspace;  // If it is empty, transactions are listed for all, and IDs are the default one's.
};

Result<PreparedReport> query_prepared_lockspace(PreparedQuery query, LockspaceId lockspace,
                                                ClusterClient& client) {
  query.global_id = get_lockspaces(client.get_survey()).qualify_name(lockspace, query.global_id);
  const PreparedReport report = query_any_member(client, query).value_or(PreparedReport());
  if (report.status == StatusCode::conflict) {
    return Status(StatusCode::conflict,
                  "a session holds the prepared transaction; `interlock terminate` ends a session");
  }
  if (report.status != StatusCode::ok) {
    return Status(RetryCause::recovery,
                  "no member could answer, or the transaction's node awaits its recovery; see "
                  "`interlock status`");
  }
  return report;
}

Result<PreparedReport> run_prepared_query(const PreparedOptions& options, ClusterClient& client) {
  client.survey_cluster();
  const LockspaceTable& table = get_lockspaces(client.get_survey());
  const Result<LockspaceId> lockspace = require_lockspace(
      table, options.lockspace.empty() ? kDefaultLockspaceName : options.lockspace);
  INTERLOCK_RETURN_IF_ERROR(lockspace.get_status());
  Result<PreparedReport> report = query_prepared_lockspace(options.query, *lockspace, client);
  const bool lists_all =
      options.lockspace.empty() && options.query.action == PreparedAction::list_transactions;
  for (LockspaceId other = 1; lists_all && report.is_ok() && other < table.get_lockspace_count();
       ++other) {
    PreparedQuery query = options.query;
    query.limit -= report->entries.size();
    const Result<PreparedReport> part = query_prepared_lockspace(query, other, client);
    INTERLOCK_RETURN_IF_ERROR(part.get_status());
    report->match_count += part->match_count;
    std::ranges::copy(part->entries, std::back_inserter(report->entries));
  }
  return report;
}

Json make_prepared_entry_json(const LockDetails& entry, RangeView range, bool is_lock) {
  const bool has_node = entry.is_retained || !entry.is_orphan;
  Json json{{is_lock ? "name" : "global_id", escape_bytes(entry.name)},
            {"state", entry.is_retained ? "retained" : (entry.is_orphan ? "orphan" : "held")},
            {"node", has_node ? Json(entry.owner.node) : Json()},
            {"transaction", format_transaction_id(entry.transaction)},
            {"label", escape_bytes(entry.label)}};
  if (is_lock) {
    json["held_mode"] = make_mode_json(entry.held_mode);
  }
  return add_range_json(std::move(json), range);
}

std::string format_prepared(const Json& report) {
  const std::uint64_t match_count = report["match_count"];
  if (match_count == 0) {
    return "No prepared transaction matches.\n";
  }
  const bool has_locks = report.contains("locks");
  const Json& rows = report[has_locks ? "locks" : "transactions"];
  std::string text = has_locks ? format_table(rows, kPreparedLockColumns)
                               : format_table(rows, kPreparedTransactionColumns);
  if (report["is_truncated"] == true) {
    text += fmt::format("Showing {} of {}. Add a filter, or raise --limit.\n", rows.size(),
                        match_count);
  }
  return text;
}

// One member answers for all, so a report is never partial.
int list_prepared(const PreparedOptions& options, ClusterClient& client) {
  const Result<PreparedReport> report = run_prepared_query(options, client);
  if (!report.is_ok()) {
    return report_status(report.get_status());
  }
  const bool has_locks = options.query.action == PreparedAction::list_locks;
  Json rows = Json::array();
  const std::vector<EncodedRange>& ranges = report->ranges.value;
  for (std::size_t index = 0; index < report->entries.size(); ++index) {
    const RangeView range = index < ranges.size() ? ranges[index].get_view() : RangeView();
    rows.push_back(make_prepared_entry_json(report->entries[index], range, has_locks));
  }
  split_qualified_names(get_lockspaces(client.get_survey()), rows);
  print_report(options,
               {{"match_count", report->match_count},
                {"is_truncated", rows.size() < report->match_count},
                {has_locks ? "locks" : "transactions", rows}},
               format_prepared);
  return kExitSuccess;
}

int end_prepared(const PreparedOptions& options, ClusterClient& client) {
  const Result<PreparedReport> report = run_prepared_query(options, client);
  if (!report.is_ok()) {
    return report_status(report.get_status());
  }
  const std::uint64_t count = report->match_count;
  print_report(options, {{"released_count", count}}, [count](const Json&) {
    return count == 0 ? "No prepared transaction has this global ID.\n"
                      : fmt::format("Released {}.\n", format_count(count, "lock"));
  });
  return count != 0 ? kExitSuccess : kExitFailure;
}

CLI::Option* add_global_id_option(CLI::App& command, const std::string& name, PreparedQuery& query,
                                  PreparedAction action, const std::string& description) {
  const auto set_global_id = [&query, name, action](const std::string& text) {
    query.global_id =
        parse_escaped_text(name, text, "a global ID",
                           /*may_be_empty=*/action == PreparedAction::list_transactions);
    query.action = action;
  };
  return command.add_option_function<std::string>(name, set_global_id, description);
}

CommandRunner define_prepared_command(CLI::App& command) {
  auto options = std::make_shared<PreparedOptions>();
  CLI::Option* id_option =
      add_global_id_option(command, "--id", options->query, PreparedAction::list_locks,
                           "List the locks of the transaction with this global ID");
  add_global_id_option(command, "--prefix", options->query, PreparedAction::list_transactions,
                       "Only the transactions whose global ID starts with this")
      ->excludes(id_option);
  add_lockspace_option(command, options->lockspace,
                       "Only this lockspace. Without it, --id is in the default one");
  add_limit_option(command, options->query.limit, kMaxEntryCount, "The most lines to list");
  return define_operator_command(command, *options, [options](ClusterClient& client) {
    return list_prepared(*options, client);
  });
}

CommandRunner define_end_prepared_command(CLI::App& command) {
  auto options = std::make_shared<PreparedOptions>();
  add_global_id_option(command, "global-id", options->query, PreparedAction::end_transaction,
                       R"(Its global ID, written as it is printed (\\ and \xNN))")
      ->required();
  add_lockspace_option(command, options->lockspace, "The lockspace, if it is not the default one");
  return define_operator_command(command, *options, [options](ClusterClient& client) {
    return end_prepared(*options, client);
  });
}

const CommandRegistration kPreparedCommand("prepared", "List prepared transactions",
                                           define_prepared_command);
const CommandRegistration kEndPreparedCommand("end-prepared",
                                              "Release the locks of a prepared transaction",
                                              define_end_prepared_command);

}  // namespace
}  // namespace interlock::cli
