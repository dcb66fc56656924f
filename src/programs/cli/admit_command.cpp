// `interlock admit`: lets a node join that was kept out, or that waits after a partition.
#include <fmt/core.h>

#include "cli/operator_support.hpp"
#include "membership/record_changes.hpp"

namespace interlock::cli {
namespace {

std::string format_admission(const Json& report) {
  return fmt::format("Node {} {}.\n", report["node"].dump(),
                     report["is_changed"] == true ? "may join again" : "was not kept out") +
         format_storage_warning(report);
}

int run_admission(const RecordChangeOptions& options, const ClusterConfig& config) {
  const NodeId node = options.node.value_or(0);
  admin::RecordClient disk(config, options.get_timeout());
  bool is_changed = false;
  const Result<MembershipRecord> record =
      change_node(disk, config, node, [&](MembershipRecord& current, WallTime time) {
        is_changed = admit_node(current, node, time);
        return is_changed;
      });
  const Result<bool> has_copy =
      record.is_ok() ? wait_for_record_copies(config, disk, *record) : record.get_status();
  if (has_copy.is_ok()) {
    print_report(options,
                 {{"node", node}, {"is_changed", is_changed}, {"is_safely_stored", *has_copy}},
                 format_admission);
  }
  return report_status(has_copy.get_status());
}

CommandRunner define_admit_command(CLI::App& command) {
  auto options = std::make_shared<RecordChangeOptions>();
  add_node_option(command, "node", options->node, "The node")->required();
  return define_operator_command(command, *options, [options](admin::ClusterClient& client) {
    return run_admission(*options, client.get_config());
  });
}

const CommandRegistration kAdmitCommand("admit", "Let a node join that was kept out",
                                        define_admit_command);

}  // namespace
}  // namespace interlock::cli
