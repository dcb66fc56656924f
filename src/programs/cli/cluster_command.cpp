// `interlock cluster`: runs a local cluster in the foreground.
#include <fmt/core.h>
#include <hiredis/hiredis.h>

#include <csignal>
#include <cstdio>
#include <span>

#include "base/status_macros.hpp"
#include "cli/command.hpp"
#include "cli/decimal_option.hpp"
#include "cluster/local_cluster.hpp"
#include "posix/signals.hpp"

namespace interlock::cli {
namespace {

using namespace std::chrono_literals;
using posix::TerminationSignals;

constexpr Duration kJoinTimeout = 120s;
// Beside another node's state file, the first node cannot join until the others run.
constexpr Duration kFirstJoinTimeout = 5s;
constexpr Duration kJoinPollInterval = 5ms;
constexpr Duration kExitPollInterval = 500ms;
// A graceful leave needs the disk. With the disk down, the nodes are killed after this long.
constexpr Duration kNodeStopTimeout = 4s;

struct ClusterOptions {
  std::size_t node_count = 0;
  std::size_t voter_count = 1;
  std::string directory;
  std::filesystem::path ceph_config_file;
};

// Returns whether the node's socket answers INFO with member_count members and no rebuild.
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
  if (!reply || reply->type != REDIS_REPLY_STRING) {
    return false;
  }
  const std::string_view info(reply->str, reply->len);
  return info.find(fmt::format("\nmembers:{}\r\n", member_count)) != std::string_view::npos &&
         info.find("\nrebuilding:0\r\n") != std::string_view::npos;
}

// Starts the processes of one local cluster, and stops them on destruction.
class ClusterSupervisor {
 public:
  ClusterSupervisor(std::filesystem::path directory, ClusterConfig config)
      : directory_(std::move(directory)), config_(std::move(config)) {}

  ~ClusterSupervisor() {
    stop_processes(nodes_, kNodeStopTimeout);
    stop_processes(servers_);
  }

  // In a new cluster the first node joins alone, so that it is the oldest member. The others start
  // together. Returns ok also after a termination signal.
  Status start_processes(TerminationSignals& signals) {
    const bool is_new_cluster =
        !exists(config_.has_voters() ? config_.voters.front().state_file : config_.disk.image_file);
    INTERLOCK_RETURN_IF_ERROR(start_servers());
    nodes_.reserve(config_.nodes.size());  // running_ points into nodes_.
    for (const NodeConfig& node : config_.nodes) {
      const std::string name = fmt::format("node-{}", node.id);
      Result<ChildProcess> process =
          start_node(get_config_file(directory_), node.id, directory_ / (name + ".log"));
      if (!process.is_ok()) {
        return process.get_status();
      }
      running_[name] = &nodes_.emplace_back(*std::move(process));
      const bool is_last = nodes_.size() == config_.nodes.size();
      if (!is_last && !(is_new_cluster && nodes_.size() == 1)) {
        continue;
      }
      Status status = wait_until_joined(signals, is_last ? kJoinTimeout : kFirstJoinTimeout);
      if (!is_last && status.get_code() == StatusCode::timeout) {
        continue;
      }
      if (!status.is_ok() || signals.wait_for_signal(0s)) {
        return status;
      }
    }
    return {};
  }

  // Describes a process that has exited. Each one is described once.
  std::optional<std::string> collect_exit() {
    for (auto entry = running_.begin(); entry != running_.end(); ++entry) {
      if (const std::optional<int> exit_status = entry->second->wait_for_exit(0s)) {
        const std::string name = running_.extract(entry).key();
        return describe_exit(name, *exit_status, directory_ / (name + ".log"));
      }
    }
    return std::nullopt;
  }

 private:
  Status start_servers() {
    if (!config_.has_voters()) {
      Result<ChildProcess> disk = start_disk(get_config_file(directory_), directory_ / "disk.log");
      INTERLOCK_RETURN_IF_ERROR(disk.get_status());
      running_["disk"] = &servers_.emplace_back(*std::move(disk));
      return {};
    }
    Result<std::vector<ChildProcess>> voters =
        start_voters(get_config_file(directory_), directory_);
    INTERLOCK_RETURN_IF_ERROR(voters.get_status());
    servers_ = *std::move(voters);
    for (std::size_t id = 0; id < servers_.size(); ++id) {
      running_[fmt::format("voter-{}", id)] = &servers_[id];
    }
    return {};
  }

  // Waits for the nodes that were started, or for a termination signal.
  Status wait_until_joined(TerminationSignals& signals, Duration timeout) {
    const auto deadline = std::chrono::steady_clock::now() + timeout;
    for (const NodeConfig& node : std::span(config_.nodes).first(nodes_.size())) {
      while (!signals.wait_for_signal(0s) && !has_joined(node, nodes_.size())) {
        if (const std::optional<std::string> description = collect_exit()) {
          return {StatusCode::io_error, "the cluster did not start: " + *description};
        }
        if (std::chrono::steady_clock::now() > deadline) {
          return {StatusCode::timeout, fmt::format("node {} did not see {} members within {} s",
                                                   node.id, nodes_.size(), timeout / 1s)};
        }
        signals.wait_for_signal(kJoinPollInterval);
      }
    }
    return {};
  }

  std::filesystem::path directory_;
  ClusterConfig config_;
  std::vector<ChildProcess> servers_;  // The disk service or the voters.
  std::vector<ChildProcess> nodes_;
  std::map<std::string, ChildProcess*> running_;  // By the stem of the log file's name.
};

Status run_cluster(const ClusterOptions& options) {
  TerminationSignals signals;
  std::signal(SIGPIPE, SIG_IGN);
  const std::filesystem::path directory = std::filesystem::current_path() / options.directory;
  Result<ClusterConfig> config =
      prepare_local_cluster(directory, options.node_count,
                            options.ceph_config_file.empty() ? options.voter_count : kVoterCount,
                            options.ceph_config_file);
  if (!config.is_ok()) {
    return config.get_status();
  }
  ClusterSupervisor supervisor(directory, *std::move(config));
  Status status = supervisor.start_processes(signals);
  if (!status.is_ok() || signals.wait_for_signal(0s)) {
    return status;
  }
  std::puts("ready");
  std::fflush(stdout);
  while (!signals.wait_for_signal(kExitPollInterval)) {
    while (const std::optional<std::string> description = supervisor.collect_exit()) {
      // Unlike fmt::print, this does not throw when standard error is closed.
      std::fprintf(stderr, "interlock: %s\n", description->c_str());
    }
  }
  return {};
}

CommandRunner define_cluster_command(CLI::App& command) {
  auto options = std::make_shared<ClusterOptions>();
  command.add_option("--nodes", options->node_count, "The number of nodes")
      ->transform(remove_leading_zeros)
      ->type_name("N")
      ->check(CLI::Range(std::size_t{1}, kMaxNodeCount))
      ->required();
  command
      .add_option("--voters", options->voter_count,
                  "1 for the disk service, or 3 for voters and a file that the nodes open directly")
      ->transform(remove_leading_zeros)
      ->type_name("COUNT")
      ->check(CLI::IsMember({std::size_t{1}, kVoterCount}))
      ->capture_default_str();
  command
      .add_option("--directory", options->directory,
                  "Holds the configuration, disk image, sockets, PID files and logs. A "
                  "directory that was used before restarts the same cluster")
      ->type_name("DIR")
      ->required();
  add_ceph_config_option(command, options->ceph_config_file);
  return [options] { return report_status(run_cluster(*options)); };
}

const CommandRegistration kClusterCommand("cluster",
                                          "Run the disk or the voters, and N nodes, on this host",
                                          define_cluster_command);

}  // namespace
}  // namespace interlock::cli
