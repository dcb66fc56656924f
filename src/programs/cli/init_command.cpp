// `interlock init`: writes the configuration and key for a cluster of real hosts.
#include <fmt/core.h>

#include "base/status_macros.hpp"
#include "base/text.hpp"
#include "cli/command.hpp"
#include "cli/decimal_option.hpp"
#include "config/cluster_config.hpp"

namespace interlock::cli {
namespace {

constexpr std::uint16_t kDefaultDiskPort = 10809;  // Registered for NBD.
constexpr std::uint16_t kDefaultNodePort = 7400;
constexpr std::uint16_t kDefaultVoterPort = 7401;

struct InitOptions {
  std::string config_file = "cluster.toml";
  std::string disk_address;
  std::vector<std::string> voter_addresses;
  std::string rbd_image;
  std::string san_device;
  std::string fence_agent;
  std::vector<std::string> node_addresses;
  std::uint64_t disk_size = DiskConfig{}.size;
  std::string state_directory;
  std::uint16_t metrics_port = 0;
};

Result<Address> parse_host(const std::string& text, std::uint16_t default_port) {
  const bool has_port = text.find(':') != std::string::npos && !text.ends_with(']');
  return parse_address(has_port ? text : fmt::format("{}:{}", text, default_port));
}

// The host of the disk service or of a voter may also run a node.
Address get_server_metrics_address(const InitOptions& options, const Address& address) {
  return options.metrics_port == 0
             ? Address()
             : Address{address.host, static_cast<std::uint16_t>(options.metrics_port + 1)};
}

Result<std::vector<Address>> parse_hosts(const std::vector<std::string>& texts,
                                         std::uint16_t default_port) {
  std::vector<Address> addresses;
  for (const std::string& text : texts) {
    const Result<Address> address = parse_host(text, default_port);
    INTERLOCK_RETURN_IF_ERROR(address.get_status());
    addresses.push_back(*address);
  }
  return addresses;
}

Status configure_voters(const InitOptions& options, const std::vector<Address>& addresses,
                        const std::filesystem::path& directory, ClusterConfig& config) {
  const std::filesystem::path state_directory = config.disk.pid_file.parent_path();
  const bool is_san = !options.san_device.empty();
  const std::size_t slash_index = options.rbd_image.find('/');
  if (!is_san && slash_index == std::string::npos) {
    return {StatusCode::invalid_argument, "--voter needs --rbd POOL/IMAGE or --san-device FILE"};
  }
  set_voters(config, is_san ? DiskBackend::san : DiskBackend::rbd, state_directory, addresses);
  for (VoterConfig& voter : config.voters) {
    voter.metrics_address = get_server_metrics_address(options, voter.address);
  }
  if (!is_san) {
    config.disk.rbd_pool = options.rbd_image.substr(0, slash_index);
    config.disk.rbd_image = options.rbd_image.substr(slash_index + 1);
    return {};
  }
  config.disk.device_file = std::filesystem::absolute(options.san_device);
  for (NodeConfig& node : config.nodes) {
    const bool is_name = options.fence_agent.find('/') == std::string::npos;
    node.fence_agent = is_name ? std::filesystem::path("/usr/sbin") / options.fence_agent
                               : std::filesystem::absolute(options.fence_agent);
    node.fence_options_file = directory / fmt::format("node-{}.fence", node.id);
  }
  return {};
}

void print_next_steps(const ClusterConfig& config, const std::filesystem::path& config_file) {
  fmt::print("Wrote {} and {}.\n", escape_bytes(config_file.native()),
             escape_bytes(config.key_file.native()));
  if (config.disk.backend == DiskBackend::san) {
    fmt::print("Write each node's agent options to node-I.fence beside them, for every host.\n");
  }
  fmt::print(
      "Copy both to every host, keeping the key's mode 600. Then run:\n{}"
      "  interlock node --config FILE --id I  on the host of node I, from 0 to {}\n",
      config.has_voters()
          ? "  interlock voter --config FILE --id I on the host of voter I, from 0 to 2\n"
            "  interlock format --config FILE       once, on the host of a node\n"
          : "  interlock disk --config FILE         on the disk's host\n",
      config.nodes.size() - 1);
}

Status initialize_cluster(const InitOptions& options) {
  const bool has_voters = !options.voter_addresses.empty();
  if (!has_voters && options.disk_address.empty()) {
    return {StatusCode::invalid_argument, "--disk is required, unless the cluster has --voter"};
  }
  const Result<std::vector<Address>> server_addresses =
      has_voters ? parse_hosts(options.voter_addresses, kDefaultVoterPort)
                 : parse_hosts({options.disk_address}, kDefaultDiskPort);
  INTERLOCK_RETURN_IF_ERROR(server_addresses.get_status());
  const Result<std::vector<Address>> node_addresses =
      parse_hosts(options.node_addresses, kDefaultNodePort);
  INTERLOCK_RETURN_IF_ERROR(node_addresses.get_status());
  const std::filesystem::path config_file = std::filesystem::current_path() / options.config_file;
  const std::filesystem::path directory =
      std::filesystem::weakly_canonical(config_file.parent_path());
  Result<ClusterConfig> config =
      make_config(directory / options.state_directory, server_addresses->front(), *node_addresses);
  INTERLOCK_RETURN_IF_ERROR(config.get_status());
  config->key_file = directory / config->key_file.filename();
  config->disk.size = options.disk_size;
  config->disk.metrics_address = get_server_metrics_address(options, config->disk.address);
  for (NodeConfig& node : config->nodes) {
    node.metrics_address = {node.address.host, options.metrics_port};
  }
  if (has_voters) {
    INTERLOCK_RETURN_IF_ERROR(configure_voters(options, *server_addresses, directory, *config));
  }
  INTERLOCK_RETURN_IF_ERROR(create_config_files(*config, config_file));
  print_next_steps(*config, config_file);
  return {};
}

CommandRunner define_init_command(CLI::App& command) {
  auto options = std::make_shared<InitOptions>();
  command
      .add_option("--config", options->config_file, "The file to create; the key goes beside it")
      ->type_name("FILE")
      ->capture_default_str();
  CLI::Option* disk = command
                          .add_option("--disk", options->disk_address,
                                      fmt::format("The block-file service; the default port is {}",
                                                  kDefaultDiskPort))
                          ->type_name("HOST[:PORT]");
  CLI::Option* voters =
      command
          .add_option(
              "--voter", options->voter_addresses,
              fmt::format("Three voters in ID order, instead of --disk; the default port is {}",
                          kDefaultVoterPort))
          ->type_name("HOST[:PORT]")
          ->delimiter(',')
          ->excludes(disk);
  CLI::Option* rbd =
      command
          .add_option("--rbd", options->rbd_image, "The Ceph image for the data and the lock log")
          ->type_name("POOL/IMAGE")
          ->needs(voters);
  CLI::Option* san =
      command
          .add_option("--san-device", options->san_device,
                      "The block device for the lock log, beside the database's own storage")
          ->type_name("FILE")
          ->needs(voters)
          ->excludes(rbd);
  san->needs(command
                 .add_option("--fence-agent", options->fence_agent,
                             "Every node's agent, such as fence_scsi")
                 ->type_name("NAME")
                 ->needs(san));
  command
      .add_option("--node", options->node_addresses,
                  fmt::format("The nodes in ID order; the default port is {}", kDefaultNodePort))
      ->type_name("HOST[:PORT]")
      ->delimiter(',')
      ->required();
  command.add_option("--disk-size", options->disk_size, "Bytes of user data, such as 10GiB")
      ->transform(CLI::AsSizeValue(true))
      ->transform(remove_leading_zeros)
      ->check(CLI::Range(kMinDiskSize, kMaxDiskSize))
      ->excludes(san)
      ->capture_default_str();
  command
      .add_option("--state-directory", options->state_directory,
                  "Where the disk image, sockets and PID files go; by default beside the file")
      ->type_name("DIR");
  command
      .add_option("--metrics-port", options->metrics_port,
                  "Serve Prometheus metrics on this port of each node, and the next port of the "
                  "disk or of each voter")
      ->transform(remove_leading_zeros)
      ->type_name("PORT");
  return [options] { return report_status(initialize_cluster(*options)); };
}

const CommandRegistration kInitCommand("init",
                                       "Write the configuration and key for a cluster of hosts",
                                       define_init_command);

}  // namespace
}  // namespace interlock::cli
