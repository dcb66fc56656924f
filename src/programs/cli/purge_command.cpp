// `interlock purge`: releases orphan locks.
#include <fmt/core.h>

#include "cli/operator_support.hpp"

namespace interlock::cli {
namespace {

using namespace admin;

struct PurgeOptions : OperatorOptions {
  PurgeQuery query;
  std::string lockspace{kDefaultLockspaceName};
};

std::string format_purge(const Json& report) {
  return fmt::format("Purged {}.\n", format_count(report["purged_count"], "orphan lock"));
}

int purge_orphans(const PurgeOptions& options, ClusterClient& client) {
  if (options.query.prefix.empty() && !options.query.transaction) {
    return report_status(
        {StatusCode::invalid_argument, "purge needs --name, --prefix or --transaction"});
  }
  const Result<std::string> prefix =
      survey_and_qualify_name(client, options.lockspace, options.query.prefix);
  if (!prefix.is_ok()) {
    return report_status(prefix.get_status());
  }
  PurgeQuery query = options.query;
  query.prefix = *prefix;
  const PurgeReport purge = query_any_member(client, query).value_or(PurgeReport());
  const int exit_status = print_node_report(options, client.get_survey(),
                                            {{"purged_count", purge.purged_count}}, format_purge);
  if (!purge.is_complete) {
    return report_status({RetryCause::recovery,
                          "the purge is incomplete, since a member is silent or awaits recovery"});
  }
  return purge.purged_count != 0 ? exit_status : kExitFailure;
}

CommandRunner define_purge_command(CLI::App& command) {
  auto options = std::make_shared<PurgeOptions>();
  add_name_options(command, options->query.prefix, options->query.is_whole_name);
  add_lockspace_option(command, options->lockspace, "The lockspace, if it is not the default one");
  add_transaction_option(command, "--transaction,--txn", options->query.transaction,
                         "Only the orphans of this transaction");
  return define_operator_command(command, *options, [options](ClusterClient& client) {
    return purge_orphans(*options, client);
  });
}

const CommandRegistration kPurgeCommand("purge", "Release orphan locks", define_purge_command);

}  // namespace
}  // namespace interlock::cli
