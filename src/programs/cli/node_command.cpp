// `interlock node`: runs one node, and serves its socket.
#include "cli/command.hpp"
#include "cli/decimal_option.hpp"
#include "server/node_server.hpp"

namespace interlock::cli {
namespace {

CommandRunner define_node_command(CLI::App& command) {
  struct Options {
    std::filesystem::path config_file;
    NodeId node_id = 0;
  };
  auto options = std::make_shared<Options>();
  add_config_option(command, options->config_file);
  command.add_option("--id", options->node_id, "The node's ID in the configuration file")
      ->transform(remove_leading_zeros)
      ->type_name("I")
      ->check(CLI::Range(std::size_t{0}, kMaxNodeCount - 1))
      ->required();
  return [options] {
    return report_status(server::run_node_server(options->config_file, options->node_id));
  };
}

const CommandRegistration kNodeCommand("node",
                                       "Run one node, and serve local programs on its Unix socket",
                                       define_node_command);

}  // namespace
}  // namespace interlock::cli
