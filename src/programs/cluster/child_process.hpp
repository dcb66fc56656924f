// A child process that cannot outlive its parent.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <interlock/types.hpp>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/time.hpp"

namespace interlock {

struct SpawnOptions {
  // arguments[0] is the path of the program.
  std::vector<std::string> arguments;
  // Standard output and standard error are appended to this file. If it is empty, both go to the
  // parent's standard error.
  std::filesystem::path log_file;
  // Descriptors that stay open in the child, under the same numbers, despite FD_CLOEXEC.
  std::vector<int> inherited_descriptors;
  // For a user's command line: arguments[0] is searched in PATH, the standard descriptors are the
  // parent's, and the child's whole process group gets its signals and is killed when it exits.
  bool is_user_command = false;
};

// The child has its own process group, so a terminal's SIGINT reaches only the parent, which can
// then stop its children in order. It receives SIGKILL when the parent process ends, and when this
// object is destroyed. Thread-safe; costs one sleeping thread, which reaps the child.
class ChildProcess {
 public:
  static constexpr Duration kDefaultStopTimeout = std::chrono::seconds(10);

  static Result<ChildProcess> spawn(const SpawnOptions& options);

  ChildProcess(ChildProcess&& other) noexcept;
  ChildProcess& operator=(ChildProcess&& other) noexcept;
  ~ChildProcess();

  pid_t get_pid() const;
  // Does nothing once the child has ended.
  void send_signal(int signal_number);
  // Returns the exit status, 128 + the number of a fatal signal, or nothing after `timeout`.
  std::optional<int> wait_for_exit(Duration timeout);
  bool is_running() { return !wait_for_exit(Duration::zero()); }
  // Sends SIGTERM and SIGCONT, then SIGKILL after `timeout`. Returns the exit status.
  int stop(Duration timeout = kDefaultStopTimeout);

 private:
  class Monitor;
  explicit ChildProcess(std::unique_ptr<Monitor> monitor);

  std::unique_ptr<Monitor> monitor_;
};

}  // namespace interlock
