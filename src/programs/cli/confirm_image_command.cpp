// `interlock confirm-image`: an operator's statement in place of the answers of absent nodes.
#include <fmt/core.h>

#include <thread>

#include "cli/operator_support.hpp"
#include "config/key_file.hpp"

namespace interlock::cli {
namespace {

// A silent node delays each round of queries by this much.
constexpr Duration kConfirmationQueryTimeout = std::chrono::seconds(1);
constexpr Duration kConfirmationPollInterval = std::chrono::milliseconds(50);

std::string format_image_confirmation(const Json& report) {
  if (report["confirmed_nodes"].empty()) {
    return "No confirmation is needed: a running member vouches for the image.\n";
  }
  return fmt::format("Confirmed the image to nodes {}, which no longer wait for nodes {}.\n",
                     admin::format_field(report, "confirmed_nodes"),
                     admin::format_field(report, "absent_nodes"));
}

// Nothing stores the confirmation, so it cannot apply to a later start, or return with a snapshot.
int run_image_confirmation(const OperatorOptions& options, const ClusterConfig& config) {
  if (const Status status = require_image_backend(config); !status.is_ok()) {
    return report_status(status);
  }
  const MonotonicTime deadline = std::chrono::steady_clock::now() + options.get_timeout();
  admin::RecordClient disk(config, options.get_timeout());
  admin::ClusterClient client(config, load_current_keys(config.key_file).keys,
                              kConfirmationQueryTimeout);
  Status status;
  do {
    if (status = disk.read_record().get_status(); status.is_ok()) {
      NodeMask confirmed_nodes = 0;
      NodeMask absent_nodes = 0;
      bool has_voucher = false;
      client.select_configured_nodes();
      for (const auto& [node, report] : client.query_nodes(admin::StatusQuery{
               .includes_keys = false, .confirmed_disk_run_id = disk.get_run_id()})) {
        if (report.image_wait && report.image_wait->is_confirmed) {
          confirmed_nodes |= get_node_bit(node);
          absent_nodes |= report.image_wait->awaited_nodes;
        }
        has_voucher |= report.is_member() && report.disk_run_id == disk.get_run_id();
      }
      if (confirmed_nodes != 0 || has_voucher) {
        print_report(options,
                     {{"confirmed_nodes", admin::list_nodes(confirmed_nodes)},
                      {"absent_nodes", admin::list_nodes(absent_nodes)}},
                     format_image_confirmation);
        return kExitSuccess;
      }
      status = {StatusCode::timeout,
                fmt::format("no node waits for other nodes at the disk {}. Start one, and repeat "
                            "the command",
                            format_address(config.disk.address))};
    }
    std::this_thread::sleep_for(kConfirmationPollInterval);
  } while (std::chrono::steady_clock::now() < deadline);
  return report_status(status);
}

CommandRunner define_confirm_image_command(CLI::App& command) {
  auto options = std::make_shared<OperatorOptions>(OperatorOptions{.timeout_ms = 10'000});
  return define_operator_command(command, *options, [options](admin::ClusterClient& client) {
    return run_image_confirmation(*options, client.get_config());
  });
}

const CommandRegistration kConfirmImageCommand(
    "confirm-image",
    "State that the absent nodes are stopped and the served image is the newest, so that the "
    "waiting nodes start",
    define_confirm_image_command);

}  // namespace
}  // namespace interlock::cli
