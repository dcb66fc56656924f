// What the operator commands share: their options, and the printing of a report.
#pragma once

#include "admin/client/formatting.hpp"
#include "admin/client/lockspace_report.hpp"
#include "admin/client/text_table.hpp"
#include "cli/command.hpp"

namespace interlock::cli {

using admin::Json;

struct OperatorOptions {
  std::filesystem::path config_file;
  bool is_json = false;
  std::uint32_t timeout_ms = 1000;

  Duration get_timeout() const { return std::chrono::milliseconds(timeout_ms); }
};

struct RecordChangeOptions : OperatorOptions {
  // A change waits for the disk's durable write, and a fence for its I/O to drain.
  RecordChangeOptions() { timeout_ms = 10'000; }

  std::optional<NodeId> node;
};

// Adds --config, --json and --timeout. The returned runner loads the configuration and its keys,
// and then returns run(client). `options` must be owned by `run`.
CommandRunner define_operator_command(CLI::App& command, OperatorOptions& options,
                                      std::function<int(admin::ClusterClient& client)> run);
// Adds --limit COUNT.
void add_limit_option(CLI::App& command, std::uint32_t& limit, std::uint32_t max_limit,
                      const std::string& description);
// Adds the option or positional argument `name`, which takes a node ID.
CLI::Option* add_node_option(CLI::App& command, const std::string& name,
                             std::optional<NodeId>& node, const std::string& description);
// The same for a transaction ID.
CLI::Option* add_transaction_option(CLI::App& command, const std::string& name,
                                    std::optional<TransactionId>& transaction,
                                    const std::string& description);
// Returns the bytes of a name or a global ID. Throws CLI::ValidationError.
std::string parse_escaped_text(const std::string& option_name, const std::string& text,
                               std::string_view noun, bool may_be_empty);
// Adds --name and --prefix, which exclude each other.
void add_name_options(CLI::App& command, std::string& prefix, bool& is_whole_name);
// Adds --lockspace.
void add_lockspace_option(CLI::App& command, std::string& lockspace,
                          const std::string& description);
// Surveys the cluster, and returns `name` in `lockspace` as the nodes know it.
Result<std::string> survey_and_qualify_name(admin::ClusterClient& client,
                                            std::string_view lockspace, std::string_view name);
// Accepts an empty `lockspace`.
Status check_lockspace_filter(const admin::Survey& survey, std::string_view lockspace);

// Returns "TRANSACTION on node N (LABEL), pid P on HOST".
std::string format_owner(const Json& lock);
// Returns the lines that tell how to end the orphan locks of report["transaction"].
std::string format_orphan_advice(const Json& report);

using TextFormatter = std::function<std::string(const Json& report)>;

void print_report(const OperatorOptions& options, const Json& report,
                  const TextFormatter& format_text);
// Prints a report that was collected from the nodes, and marks it if one did not answer. Splits
// its qualified names. Returns get_coverage_exit_status().
int print_node_report(const OperatorOptions& options, const admin::Survey& survey, Json report,
                      const TextFormatter& format_text);
// Returns one line for each of the report's `unanswered_nodes`.
std::string format_coverage(const Json& report);
// Returns kExitFailure if no node answered, or if one that did not may be a member.
int get_coverage_exit_status(const admin::Survey& survey);

// Asks one member that has answered the survey. Returns nothing if that fails.
template <typename Query>
std::optional<typename Query::Report> query_any_member(admin::ClusterClient& client,
                                                       const Query& query) {
  for (const auto& [id, node] : client.get_survey().nodes) {
    if (node.error.empty() && client.get_survey().is_member(id)) {
      auto reports = client.query_nodes(query, get_node_bit(id));
      return reports.empty() ? std::nullopt : std::optional(std::move(reports.begin()->second));
    }
  }
  return std::nullopt;
}

// Returns null for a node that `survey` does not have.
Json get_node_host(const admin::Survey& survey, NodeId node);
std::uint64_t count_transaction_orphans(admin::ClusterClient& client, TransactionId transaction);
// Leaves its orphans out.
std::uint64_t count_transaction_locks(admin::ClusterClient& client, TransactionId transaction);

// Refuses a configuration with voters, for a command that needs the disk service or its image.
Status require_image_backend(const ClusterConfig& config);

// Runs RecordClient::update_record(), but returns invalid_argument for a `node` that neither the
// configuration nor the record names.
Result<MembershipRecord> change_node(
    admin::RecordClient& disk, const ClusterConfig& config, NodeId node,
    const std::function<bool(MembershipRecord&, WallTime)>& change);
// Returns whether a node of `record` answers as a member, or refuses the protocol version.
bool has_answering_member(const ClusterConfig& config, const MembershipRecord& record);
// Waits until the running nodes know `record`, which `disk` has last stored, since `restore` gets
// keep-outs and drains from them if the image is lost. If none has a copy after 2 s, returns false
// if each node is stopped or kept out, and otherwise fails. Reports call it `is_safely_stored`.
Result<bool> wait_for_record_copies(const ClusterConfig& config, const admin::RecordClient& disk,
                                    const MembershipRecord& record);
// Returns a line if `is_safely_stored` of `report` is false.
std::string format_storage_warning(const Json& report);

}  // namespace interlock::cli
