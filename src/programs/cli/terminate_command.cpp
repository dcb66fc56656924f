// `interlock terminate`: ends the sessions of a transaction, and so releases their locks.
#include <fmt/core.h>

#include <thread>

#include "admin/connection_registry.hpp"
#include "cli/operator_support.hpp"

namespace interlock::cli {
namespace {

using namespace admin;

constexpr Duration kReleaseTimeout = std::chrono::seconds(5);
constexpr Duration kReleasePollInterval = std::chrono::milliseconds(20);
constexpr std::array kSessionTypeNames{"embedded", "socket", "attached"};  // By SessionType.

struct TerminateOptions : OperatorOptions {
  std::optional<TransactionId> transaction;
};

std::string format_session(const Json& session) {
  const std::string location =
      fmt::format("process {} on {}, node {}", format_field(session, "pid"),
                  format_field(session, "host"), format_field(session, "node"));
  if (session["is_terminated"] == true) {
    return fmt::format("Terminated the {} session of {}.\n", format_field(session, "session_type"),
                       location);
  }
  if (session["session_type"] != "embedded") {
    return fmt::format("Cannot terminate the session of {}: {}.\n", location, kTerminationRefusal);
  }
  return fmt::format(
      "Cannot terminate the session of {}: it is embedded in that process. End it in the "
      "application, or evict the node.\n",
      location);
}

std::string format_termination(const Json& report) {
  if (report["is_found"] == false && report["orphan_count"] != 0) {
    return format_orphan_advice(report);
  }
  if (report["is_found"] == false) {
    return fmt::format("No node that answered has a lock of transaction {}.\n",
                       format_field(report, "transaction"));
  }
  std::string text;
  for (const Json& session : report["sessions"]) {
    text += format_session(session);
  }
  const std::uint64_t lock_count = report["remaining_lock_count"];
  if (const std::uint64_t count = report["orphan_count"]; count != 0) {
    text += fmt::format("It leaves {} until an adoption or `interlock purge`.\n",
                        format_count(count, "orphan lock"));
  }
  if (lock_count == 0) {
    return text + "The transaction has no lock left.\n";
  }
  return text + fmt::format("The transaction still has {}.{}\n", format_count(lock_count, "lock"),
                            report["is_terminated"] == true
                                ? " A session's locks end once its disk writes have completed."
                                : "");
}

// Returns the number of locks that `transaction` has after at most `timeout`.
std::uint64_t wait_for_release(ClusterClient& client, TransactionId transaction, Duration timeout) {
  const MonotonicTime deadline = std::chrono::steady_clock::now() + timeout;
  while (true) {
    const std::uint64_t lock_count = count_transaction_locks(client, transaction);
    if (lock_count == 0 || std::chrono::steady_clock::now() >= deadline) {
      return lock_count;
    }
    std::this_thread::sleep_for(kReleasePollInterval);
  }
}

int terminate_transaction(const OperatorOptions& options, TransactionId transaction,
                          ClusterClient& client) {
  client.survey_cluster();
  Json sessions = Json::array();
  bool has_remaining_session = false;
  for (const auto& [node, report] : client.query_nodes(TerminateQuery{transaction})) {
    for (const SessionDescription& owner : report.owners) {
      const bool is_refused = report.has_fence_agent || owner.session_type == SessionType::embedded;
      has_remaining_session |= is_refused;
      sessions.push_back(
          {{"node", node},
           {"host", get_node_host(client.get_survey(), node)},
           {"pid", owner.process_id},
           {"session_type", kSessionTypeNames.at(static_cast<std::size_t>(owner.session_type))},
           {"is_terminated", !is_refused}});
    }
  }
  const bool is_terminated = !sessions.empty() && !has_remaining_session;
  // A session that has read the lease keeps its locks until that expires.
  const Duration timeout = kReleaseTimeout + client.get_config().timing.lease_period;
  const std::uint64_t lock_count =
      wait_for_release(client, transaction, is_terminated ? timeout : Duration::zero());
  const int exit_status =
      print_node_report(options, client.get_survey(),
                        {{"transaction", format_transaction_id(transaction)},
                         {"is_found", !sessions.empty()},
                         {"is_terminated", is_terminated},
                         {"sessions", sessions},
                         {"remaining_lock_count", lock_count},
                         {"orphan_count", count_transaction_orphans(client, transaction)}},
                        format_termination);
  return is_terminated && lock_count == 0 ? exit_status : kExitFailure;
}

CommandRunner define_terminate_command(CLI::App& command) {
  auto options = std::make_shared<TerminateOptions>();
  add_transaction_option(command, "transaction", options->transaction,
                         "The transaction, as `interlock blockers` prints it")
      ->required();
  return define_operator_command(command, *options, [options](ClusterClient& client) {
    return terminate_transaction(*options, options->transaction.value_or(TransactionId{}), client);
  });
}

const CommandRegistration kTerminateCommand(
    "terminate", "End the socket or attached session of a transaction, and release its locks",
    define_terminate_command);

}  // namespace
}  // namespace interlock::cli
