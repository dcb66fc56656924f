#include "cluster/local_cluster.hpp"

#include <fmt/core.h>

#include <csignal>
#include <fstream>

#include "base/text.hpp"
#include "posix/files.hpp"

namespace interlock {
namespace {

using namespace std::chrono_literals;

constexpr Duration kDiskStartTimeout = 60s;
constexpr Duration kPollInterval = 2ms;

Result<ClusterConfig> reopen_local_cluster(const std::filesystem::path& config_file,
                                           std::size_t node_count) {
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

}  // namespace

std::filesystem::path get_interlock_program() {
  return posix::get_executable_directory() / "interlock";
}

std::filesystem::path get_config_file(const std::filesystem::path& directory) {
  return directory / "cluster.toml";
}

Result<ClusterConfig> prepare_local_cluster(const std::filesystem::path& directory,
                                            std::size_t node_count) {
  const std::filesystem::path config_file = get_config_file(directory);
  if (std::error_code error; std::filesystem::exists(config_file, error)) {
    return reopen_local_cluster(config_file, node_count);
  }
  Result<ClusterConfig> config = make_local_config(directory, node_count);
  if (!config.is_ok()) {
    return config;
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
  Result<ChildProcess> disk =
      ChildProcess::spawn({{get_interlock_program(), "disk", "--config", config_file}, log_file});
  const auto deadline = std::chrono::steady_clock::now() + kDiskStartTimeout;
  while (disk.is_ok() && !does_pid_file_name(config->disk.pid_file, disk->get_pid())) {
    if (const std::optional<int> exit_status = disk->wait_for_exit(kPollInterval)) {
      constexpr int kConfigurationErrorStatus = 2;
      return Status(*exit_status == kConfigurationErrorStatus ? StatusCode::invalid_argument
                                                              : StatusCode::io_error,
                    describe_exit("the disk service", *exit_status, log_file));
    }
    if (std::chrono::steady_clock::now() > deadline) {
      return Status(StatusCode::timeout, fmt::format("the disk service did not start within {} s",
                                                     kDiskStartTimeout / 1s));
    }
  }
  return disk;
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
