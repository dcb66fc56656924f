#include "cluster/child_process.hpp"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <condition_variable>
#include <mutex>

#include "posix/file_descriptor.hpp"
#include "posix/files.hpp"
#include "posix/signals.hpp"

namespace interlock {
namespace {

constexpr int kExecFailureStatus = 127;
constexpr int kSignalStatusBase = 128;

// Runs between fork() and exec(), so it calls only async-signal-safe functions.
[[noreturn]] void execute_child(const SpawnOptions& options, char* const* arguments,
                                int output_descriptor, pid_t parent_pid) {
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (::getppid() != parent_pid) {
    ::_exit(kExecFailureStatus);
  }
  ::setpgid(0, 0);
  if (!options.is_user_command) {
    ::dup2(output_descriptor, STDOUT_FILENO);
    ::dup2(output_descriptor, STDERR_FILENO);
  }
  for (const int descriptor : options.inherited_descriptors) {
    ::fcntl(descriptor, F_SETFD, 0);
  }
  sigset_t no_signals;
  sigemptyset(&no_signals);
  ::sigprocmask(SIG_SETMASK, &no_signals, nullptr);
  ::execvp(arguments[0], arguments);
  ::_exit(kExecFailureStatus);
}

}  // namespace

// PR_SET_PDEATHSIG fires when the forking thread ends, so each child is forked by a thread that
// lives as long as the child does.
class ChildProcess::Monitor {
 public:
  Monitor(const SpawnOptions& options, int output_descriptor)
      : signals_group_(options.is_user_command),
        thread_(posix::start_thread_without_signals([this, &options, output_descriptor] {
          if (fork_child(options, output_descriptor)) {
            reap_child();
          }
        })) {
    std::unique_lock lock(mutex_);
    state_changed_.wait(lock, [this] { return pid_ != 0; });
  }

  ~Monitor() {
    send_signal(SIGKILL);
    thread_.join();
  }

  pid_t get_pid() const { return pid_; }
  int get_fork_error() const { return fork_error_; }

  void send_signal(int signal_number) {
    const std::lock_guard lock(mutex_);
    if (pid_ > 0 && !exit_status_) {
      ::kill(signals_group_ ? -pid_ : pid_, signal_number);
    }
  }

  std::optional<int> wait_for_exit(Duration timeout) {
    std::unique_lock lock(mutex_);
    state_changed_.wait_for(lock, timeout, [this] { return exit_status_.has_value(); });
    return exit_status_;
  }

 private:
  bool fork_child(const SpawnOptions& options, int output_descriptor) {
    std::vector<char*> arguments;
    arguments.reserve(options.arguments.size() + 1);
    for (const std::string& argument : options.arguments) {
      arguments.push_back(const_cast<char*>(argument.c_str()));
    }
    arguments.push_back(nullptr);
    const pid_t parent_pid = ::getpid();
    const pid_t pid = ::fork();
    if (pid == 0) {
      execute_child(options, arguments.data(), output_descriptor, parent_pid);
    }
    const std::lock_guard lock(mutex_);
    fork_error_ = pid < 0 ? errno : 0;
    if (pid > 0 && signals_group_) {
      ::setpgid(pid, pid);  // A signal may precede the child's own call.
    }
    pid_ = pid;
    state_changed_.notify_all();
    return pid > 0;
  }

  // The PID is released under mutex_, so send_signal() never reaches a process that reuses it.
  void reap_child() {
    siginfo_t child{};
    while (::waitid(P_PID, pid_, &child, WEXITED | WNOWAIT) != 0 && errno == EINTR) {
    }
    const std::lock_guard lock(mutex_);
    if (signals_group_) {
      ::kill(-pid_, SIGKILL);
    }
    ::waitpid(pid_, nullptr, 0);
    exit_status_ = child.si_status + (child.si_code == CLD_EXITED ? 0 : kSignalStatusBase);
    state_changed_.notify_all();
  }

  const bool signals_group_;
  std::mutex mutex_;
  std::condition_variable state_changed_;
  pid_t pid_ = 0;
  int fork_error_ = 0;
  std::optional<int> exit_status_;
  std::thread thread_;
};

Result<ChildProcess> ChildProcess::spawn(const SpawnOptions& options) {
  const std::string& program = options.arguments.at(0);
  if (!options.is_user_command && ::access(program.c_str(), X_OK) != 0) {
    return posix::make_file_error("execute", program);
  }
  posix::FileDescriptor log;
  if (!options.log_file.empty()) {
    log = posix::FileDescriptor(
        ::open(options.log_file.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
    if (!log.is_open()) {
      return posix::make_file_error("open", options.log_file);
    }
  }
  auto monitor = std::make_unique<Monitor>(options, log.is_open() ? log.get() : STDERR_FILENO);
  if (monitor->get_fork_error() != 0) {
    return posix::make_file_error("fork a process for", program, monitor->get_fork_error());
  }
  return ChildProcess(std::move(monitor));
}

ChildProcess::ChildProcess(std::unique_ptr<Monitor> monitor) : monitor_(std::move(monitor)) {}
ChildProcess::ChildProcess(ChildProcess&& other) noexcept = default;
ChildProcess& ChildProcess::operator=(ChildProcess&& other) noexcept = default;
ChildProcess::~ChildProcess() = default;

pid_t ChildProcess::get_pid() const { return monitor_->get_pid(); }

void ChildProcess::send_signal(int signal_number) { monitor_->send_signal(signal_number); }

std::optional<int> ChildProcess::wait_for_exit(Duration timeout) {
  return monitor_->wait_for_exit(timeout);
}

int ChildProcess::stop(Duration timeout) {
  send_signal(SIGTERM);
  send_signal(SIGCONT);
  std::optional<int> exit_status = wait_for_exit(timeout);
  while (!exit_status) {
    send_signal(SIGKILL);
    exit_status = wait_for_exit(kDefaultStopTimeout);
  }
  return *exit_status;
}

}  // namespace interlock
