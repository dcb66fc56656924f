// `interlock confirm-fence`: an operator's statement in place of a fence agent's success.
#include <fmt/core.h>

#include "cli/operator_support.hpp"
#include "membership/host_fence.hpp"

namespace interlock::cli {
namespace {

std::string format_confirmation(const Json& report) {
  return fmt::format("Node {} counts as fenced.\n", report["node"].dump());
}

int run_confirmation(const RecordChangeOptions& options, const ClusterConfig& config) {
  const NodeId node = options.node.value_or(0);
  admin::RecordClient disk(config, options.get_timeout());
  const Result<MembershipRecord> record =
      change_node(disk, config, node, [node](MembershipRecord& current, WallTime /*time*/) {
        return confirm_host_fence(current, node);
      });
  if (!record.is_ok()) {
    return report_status(record.get_status());
  }
  if (is_exempt_from_host_fence(*record, node) ||
      find_host_fence(*record, node)->state != HostFenceState::fenced) {
    return report_status(
        {StatusCode::conflict, fmt::format("node {} does not await a fence agent", node)});
  }
  print_report(options, {{"node", node}}, format_confirmation);
  return kExitSuccess;
}

CommandRunner define_confirm_fence_command(CLI::App& command) {
  auto options = std::make_shared<RecordChangeOptions>();
  add_node_option(command, "node", options->node, "The evicted node")->required();
  return define_operator_command(command, *options, [options](admin::ClusterClient& client) {
    return run_confirmation(*options, client.get_config());
  });
}

const CommandRegistration kConfirmFenceCommand(
    "confirm-fence", "State that an evicted node's host cannot write, in place of its fence agent",
    define_confirm_fence_command);

}  // namespace
}  // namespace interlock::cli
