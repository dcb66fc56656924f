#include "cluster/local_cluster.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <csignal>
#include <fstream>

#include "base/status_macros.hpp"
#include "base/text.hpp"
#include "posix/files.hpp"

namespace interlock {
namespace {

using namespace std::chrono_literals;

constexpr Duration kServerStartTimeout = 60s;
constexpr Duration kPollInterval = 2ms;

Result<ClusterConfig> reopen_local_cluster(const std::filesystem::path& config_file,
                                           std::size_t node_count, std::size_t voter_count) {
  Result<ClusterConfig> config = load_config(config_file);
  if (!config.is_ok()) {
    return config;
  }
  const std::string name = escape_bytes(config_file.native());
  if (config->nodes.size() != node_count) {
    return Status(StatusCode::invalid_argument,
                  fmt::format("{} describes {} nodes, not {}; use that count or another directory",
                              name, config->nodes.size(), node_count));
  }
  if (config->has_voters() != (voter_count == kVoterCount)) {
    return Status(StatusCode::invalid_argument,
                  fmt::format("{} needs --voters {}; use that count or another directory", name,
                              config->has_voters() ? kVoterCount : 1));
  }
  if (const Status status = reserve_local_ports(*config); !status.is_ok()) {
    return Status(
        StatusCode::invalid_argument,
        fmt::format("{}: {}; is this cluster already running?", name, status.get_message()));
  }
  return config;
}

bool does_pid_file_name(const std::filesystem::path& pid_file, pid_t pid) {
  constexpr std::size_t kMaxPidFileSize = 32;
  const Result<std::string> content = posix::read_file(pid_file, kMaxPidFileSize);
  return content.is_ok() && *content == fmt::format("{}\n", pid);
}

Status make_exit_error(std::string_view name, int exit_status,
                       const std::filesystem::path& log_file) {
  constexpr int kConfigurationErrorStatus = 2;
  return {exit_status == kConfigurationErrorStatus ? StatusCode::invalid_argument
                                                   : StatusCode::io_error,
          describe_exit(name, exit_status, log_file)};
}

// Returns once the process has written `pid_file`.
Result<ChildProcess> start_server(std::string_view name, const SpawnOptions& options,
                                  const std::filesystem::path& pid_file) {
  Result<ChildProcess> server = ChildProcess::spawn(options);
  const auto deadline = std::chrono::steady_clock::now() + kServerStartTimeout;
  while (server.is_ok() && !does_pid_file_name(pid_file, server->get_pid())) {
    if (const std::optional<int> exit_status = server->wait_for_exit(kPollInterval)) {
      return make_exit_error(name, *exit_status, options.log_file);
    }
    if (std::chrono::steady_clock::now() > deadline) {
      return Status(StatusCode::timeout,
                    fmt::format("{} did not start within {} s", name, kServerStartTimeout / 1s));
    }
  }
  return server;
}

Status format_storage(const std::filesystem::path& config_file,
                      const std::filesystem::path& log_file) {
  Result<ChildProcess> command =
      ChildProcess::spawn({{get_interlock_program(), "format", "--config", config_file}, log_file});
  INTERLOCK_RETURN_IF_ERROR(command.get_status());
  const int exit_status = command->wait_for_exit(kServerStartTimeout).value_or(128 + SIGKILL);
  return exit_status == 0 ? Status() : make_exit_error("`interlock format`", exit_status, log_file);
}

}  // namespace

std::filesystem::path get_interlock_program() {
  return posix::get_executable_directory() / "interlock";
}

std::filesystem::path get_config_file(const std::filesystem::path& directory) {
  return directory / "cluster.toml";
}

Result<ClusterConfig> prepare_local_cluster(const std::filesystem::path& directory,
                                            std::size_t node_count, std::size_t voter_count,
                                            const std::filesystem::path& ceph_config_file) {
  const std::filesystem::path config_file = get_config_file(directory);
  if (std::error_code error; std::filesystem::exists(config_file, error)) {
    return reopen_local_cluster(config_file, node_count, voter_count);
  }
  Result<ClusterConfig> config = make_local_config(directory, node_count, voter_count);
  if (!config.is_ok()) {
    return config;
  }
  if (!ceph_config_file.empty()) {
    config->disk = {.backend = DiskBackend::rbd,
                    .rbd_pool = "interlock",
                    .rbd_image = config->cluster_id,
                    .ceph_config_file = absolute(ceph_config_file)};
  }
  if (const Status status = create_config_files(*config, config_file); !status.is_ok()) {
    return Status(StatusCode::invalid_argument, status.get_message());
  }
  return config;
}

Result<ChildProcess> start_disk(const std::filesystem::path& config_file,
                                const std::filesystem::path& log_file) {
  const Result<ClusterConfig> config = load_config(config_file);
  if (!config.is_ok()) {
    return config.get_status();
  }
  return start_server("the disk service",
                      {{get_interlock_program(), "disk", "--config", config_file}, log_file},
                      config->disk.pid_file);
}

Result<ChildProcess> start_voter(const std::filesystem::path& config_file, std::size_t voter_id,
                                 const std::filesystem::path& log_file) {
  const Result<ClusterConfig> config = load_config(config_file);
  INTERLOCK_RETURN_IF_ERROR(config.get_status());
  return start_server(fmt::format("voter {}", voter_id),
                      {{get_interlock_program(), "voter", "--config", config_file, "--id",
                        std::to_string(voter_id)},
                       log_file},
                      config->voters.at(voter_id).pid_file);
}

Result<std::vector<ChildProcess>> start_voters(const std::filesystem::path& config_file,
                                               const std::filesystem::path& log_directory) {
  const Result<ClusterConfig> config = load_config(config_file);
  INTERLOCK_RETURN_IF_ERROR(config.get_status());
  const bool is_new_cluster = std::ranges::none_of(
      config->voters, [](const VoterConfig& voter) { return exists(voter.state_file); });
  std::vector<ChildProcess> processes;
  for (const VoterConfig& voter : config->voters) {
    Result<ChildProcess> process =
        start_voter(config_file, voter.id, log_directory / fmt::format("voter-{}.log", voter.id));
    INTERLOCK_RETURN_IF_ERROR(process.get_status());
    processes.push_back(*std::move(process));
  }
  if (is_new_cluster) {
    INTERLOCK_RETURN_IF_ERROR(format_storage(config_file, log_directory / "format.log"));
  }
  return processes;
}

Result<ChildProcess> start_node(const std::filesystem::path& config_file, NodeId node,
                                const std::filesystem::path& log_file) {
  return ChildProcess::spawn(
      {{get_interlock_program(), "node", "--config", config_file, "--id", std::to_string(node)},
       log_file});
}

Result<ChildProcess> start_image_confirmation(const std::filesystem::path& config_file,
                                              const std::filesystem::path& log_file) {
  return ChildProcess::spawn(
      {{get_interlock_program(), "confirm-image", "--config", config_file, "--timeout", "60000"},
       log_file});
}

std::string describe_exit(std::string_view name, int exit_status,
                          const std::filesystem::path& log_file) {
  std::string last_line;
  std::ifstream log(log_file);
  for (std::string line; std::getline(log, line);) {
    last_line = std::move(line);
  }
  const std::string summary = fmt::format("{} exited with status {}", name, exit_status);
  return last_line.empty() ? summary
                           : fmt::format("{}; {} ends with: {}", summary,
                                         escape_bytes(log_file.native()), escape_bytes(last_line));
}

void stop_processes(std::vector<ChildProcess>& processes, Duration timeout) {
  for (ChildProcess& process : processes) {
    process.send_signal(SIGTERM);
    process.send_signal(SIGCONT);
  }
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  for (ChildProcess& process : processes) {
    if (!process.wait_for_exit(deadline - std::chrono::steady_clock::now())) {
      process.stop(Duration::zero());
    }
  }
}

}  // namespace interlock
