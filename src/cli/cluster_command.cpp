// `interlock cluster`: runs the disk and the nodes of a local cluster in the foreground.
#include <fmt/core.h>
#include <hiredis/hiredis.h>

#include <csignal>
#include <cstdio>

#include "cli/command.hpp"
#include "cluster/local_cluster.hpp"

namespace interlock::cli {
namespace {

using namespace std::chrono_literals;

constexpr Duration kJoinTimeout = 120s;
constexpr Duration kJoinPollInterval = 10ms;
constexpr Duration kExitPollInterval = 500ms;
// A graceful leave needs the disk. With the disk down, the nodes are killed after this long.
constexpr Duration kNodeStopTimeout = 4s;

struct ClusterOptions {
  std::size_t node_count = 0;
  std::string directory;
};

// Blocks the termination signals, so that they are received only by wait_for_signal().
class TerminationSignals {
 public:
  TerminationSignals() {
    sigemptyset(&signals_);
    sigaddset(&signals_, SIGTERM);
    sigaddset(&signals_, SIGINT);
    pthread_sigmask(SIG_BLOCK, &signals_, nullptr);
  }

  // Returns whether a termination signal has arrived, in this call or an earlier one.
  bool wait_for_signal(Duration timeout) {
    const timespec interval{timeout / 1s, (timeout % 1s).count()};
    has_arrived_ = has_arrived_ || sigtimedwait(&signals_, nullptr, &interval) > 0;
    return has_arrived_;
  }

 private:
  sigset_t signals_{};
  bool has_arrived_ = false;
};

// Returns whether the node's socket answers INFO with `member_count` members.
bool has_joined(const NodeConfig& node, std::size_t member_count) {
  constexpr timeval kTimeout{1, 0};
  const std::unique_ptr<redisContext, decltype(&redisFree)> connection(
      redisConnectUnixWithTimeout(node.socket_file.c_str(), kTimeout), redisFree);
  if (!connection || connection->err != 0 ||
      redisSetTimeout(connection.get(), kTimeout) != REDIS_OK) {
    return false;
  }
  const std::unique_ptr<redisReply, decltype(&freeReplyObject)> reply(
      static_cast<redisReply*>(redisCommand(connection.get(), "INFO")), freeReplyObject);
  return reply && reply->type == REDIS_REPLY_STRING &&
         std::string_view(reply->str, reply->len)
                 .find(fmt::format("\nmembers:{}\r\n", member_count)) != std::string_view::npos;
}

// processes[i] runs config.nodes[i]. Returns ok also when a termination signal ends the wait.
Status wait_until_joined(const ClusterConfig& config, std::vector<ChildProcess>& processes,
                         TerminationSignals& signals) {
  const auto deadline = std::chrono::steady_clock::now() + kJoinTimeout;
  for (const NodeConfig& node : config.nodes) {
    while (!has_joined(node, config.nodes.size())) {
      if (signals.wait_for_signal(kJoinPollInterval)) {
        return {};
      }
      for (std::size_t index = 0; index < processes.size(); ++index) {
        if (const auto exit_status = processes[index].wait_for_exit(0s)) {
          return {
              StatusCode::io_error,
              fmt::format(
                  "node {0} exited with status {1} before the cluster was ready; see node-{0}.log",
                  config.nodes[index].id, *exit_status)};
        }
      }
      if (std::chrono::steady_clock::now() > deadline) {
        return {StatusCode::timeout, fmt::format("node {} did not see {} members within {} s",
                                                 node.id, config.nodes.size(), kJoinTimeout / 1s)};
      }
    }
  }
  return {};
}

// Reports each process that ends, until a termination signal arrives.
void monitor_processes(const ClusterConfig& config, ChildProcess& disk,
                       std::vector<ChildProcess>& nodes, TerminationSignals& signals) {
  std::map<std::string, ChildProcess*> running{{"the disk service", &disk}};
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    running[fmt::format("node {}", config.nodes[index].id)] = &nodes[index];
  }
  while (!signals.wait_for_signal(kExitPollInterval)) {
    std::erase_if(running, [](const auto& entry) {
      const std::optional<int> exit_status = entry.second->wait_for_exit(0s);
      if (exit_status) {
        std::fprintf(stderr, "interlock: %s exited with status %d, and is not restarted\n",
                     entry.first.c_str(), *exit_status);
      }
      return exit_status.has_value();
    });
  }
}

Status run_cluster(const ClusterOptions& options) {
  TerminationSignals signals;
  std::signal(SIGPIPE, SIG_IGN);
  const std::filesystem::path directory = std::filesystem::current_path() / options.directory;
  const std::filesystem::path config_file = get_config_file(directory);
  const Result<ClusterConfig> config = prepare_local_cluster(directory, options.node_count);
  if (!config.is_ok()) {
    return config.get_status();
  }
  Result<ChildProcess> disk = start_disk(config_file);
  if (!disk.is_ok()) {
    return disk.get_status();
  }
  std::vector<ChildProcess> nodes;
  for (const NodeConfig& node : config->nodes) {
    Result<ChildProcess> process =
        start_node(config_file, node.id, directory / fmt::format("node-{}.log", node.id));
    if (!process.is_ok()) {
      return process.get_status();
    }
    nodes.push_back(*std::move(process));
  }
  Status status = wait_until_joined(*config, nodes, signals);
  if (status.is_ok() && !signals.wait_for_signal(0s)) {
    std::puts("ready");
    std::fflush(stdout);
    monitor_processes(*config, *disk, nodes, signals);
  }
  stop_processes(nodes, kNodeStopTimeout);
  disk->stop();
  return status;
}

CommandRunner define_cluster_command(CLI::App& command) {
  auto options = std::make_shared<ClusterOptions>();
  command.add_option("--nodes", options->node_count, "The number of nodes")
      ->type_name("N")
      ->check(CLI::Range(std::size_t{1}, kMaxNodeCount))
      ->required();
  command
      .add_option("--directory", options->directory,
                  "Holds the configuration, disk image, sockets, PID files and node logs. A "
                  "directory that was used before restarts the same cluster")
      ->type_name("DIR")
      ->required();
  return [options] { return report_status(run_cluster(*options)); };
}

const CommandRegistration kRegistration("cluster", "Run the disk and N nodes on this host",
                                        define_cluster_command);

}  // namespace
}  // namespace interlock::cli
