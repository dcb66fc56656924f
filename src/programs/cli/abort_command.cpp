// `interlock abort`: cancels a transaction's pending requests, and asks its owner to roll back.
#include <fmt/core.h>

#include "cli/operator_support.hpp"

namespace interlock::cli {
namespace {

using namespace admin;

struct AbortOptions : OperatorOptions {
  std::optional<TransactionId> transaction;
};

std::string format_abort(const Json& report) {
  const std::string transaction = format_field(report, "transaction");
  if (report["is_found"] == false && report["orphan_count"] != 0) {
    return format_orphan_advice(report);
  }
  if (report["is_found"] == false) {
    return fmt::format("No node that answered has transaction {}.\n", transaction);
  }
  std::string text =
      fmt::format("Cancelled {} of transaction {}.\n",
                  format_count(report["cancelled_request_count"], "pending request"), transaction);
  if (!report["notified_nodes"].empty()) {
    text += fmt::format("Asked its owner on node {} to roll back.\n",
                        format_field(report, "notified_nodes"));
  }
  if (const std::uint64_t count = report["remaining_lock_count"]; count != 0) {
    text +=
        fmt::format("It still holds {}. If its owner does not react, run `interlock terminate`.\n",
                    format_count(count, "lock"));
  }
  return text;
}

int abort_transaction(const OperatorOptions& options, TransactionId transaction,
                      ClusterClient& client) {
  client.survey_cluster();
  NodeMask notified_nodes = 0;
  std::uint64_t cancelled_count = 0;
  for (const auto& [node, result] : client.query_nodes(AbortQuery{transaction})) {
    notified_nodes |= result.part_count != 0 ? get_node_bit(node) : 0;
    cancelled_count += result.cancelled_count;
  }
  const std::uint64_t lock_count = count_transaction_locks(client, transaction);
  const bool is_found = notified_nodes != 0 || cancelled_count != 0 || lock_count != 0;
  const int exit_status =
      print_node_report(options, client.get_survey(),
                        {{"transaction", format_transaction_id(transaction)},
                         {"is_found", is_found},
                         {"orphan_count", count_transaction_orphans(client, transaction)},
                         {"notified_nodes", list_nodes(notified_nodes)},
                         {"cancelled_request_count", cancelled_count},
                         {"remaining_lock_count", lock_count}},
                        format_abort);
  return is_found ? exit_status : kExitFailure;
}

CommandRunner define_abort_command(CLI::App& command) {
  auto options = std::make_shared<AbortOptions>();
  add_transaction_option(command, "transaction", options->transaction,
                         "The transaction, as `interlock blockers` prints it")
      ->required();
  return define_operator_command(command, *options, [options](ClusterClient& client) {
    return abort_transaction(*options, options->transaction.value_or(TransactionId{}), client);
  });
}

const CommandRegistration kAbortCommand(
    "abort", "Cancel a transaction's pending requests, and ask its owner to roll back",
    define_abort_command);

}  // namespace
}  // namespace interlock::cli
