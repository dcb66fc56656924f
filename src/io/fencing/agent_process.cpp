#include "fencing/agent_process.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <thread>
#include <vector>

#include "base/text.hpp"
#include "membership/host_fence.hpp"
#include "posix/system_call.hpp"

// glibc's other name of clone(). ThreadSanitizer replaces clone() with code that treats the child
// as a fork, and corrupts its own state if the two share memory.
extern "C" int clone_without_interceptor(int (*function)(void*), void* stack, int flags,
                                         void* argument, ...) __asm__("__clone");

namespace interlock::fencing {
namespace {

// Reports that it runs, waits for a line, runs the agent, and reports its exit status. It then
// kills what the agent has left in the background, and itself.
constexpr const char* kSupervisorScript =
    R"(trap '' PIPE; echo; read -r _ && { (trap - PIPE; exec "$0" >&2); echo $?; }; kill -KILL 0)";

// Leads the session as a child subreaper, and runs its arguments. When they end, or at SIGTERM, it
// kills its descendants, which may have their own process groups or sessions, until it has no
// child. A subreaper without a child has no descendant, so it also waits for those of another user.
//
// Neither the scan of /proc nor the list of children is complete while processes fork or exit, so
// they only select what to kill. proc(5) makes the list reliable if no child exits during the read,
// and has_no_child tests that with SIGCHLD.
constexpr const char* kSessionLeaderScript = R"sh(
kill_descendants() {
  killed=$$ previous= children= status=0
  while [ "$killed" != "$previous" ]; do
    previous=$killed
    files=$(cd /proc && echo [0-9]*/stat |
            LC_ALL=C xargs grep -lsE "\) . ($killed|[0-9]+ [0-9]+ $$) [^)]*\$")
    read -r children < /proc/$$/task/$$/children
    for file in $children $files; do
      id=${file%/stat}
      case "|$killed|" in *"|$id|"*) continue ;; esac
      if kill -KILL "$id"; then killed="$killed|$id"; elif [ -e "/proc/$id" ]; then status=1; fi
    done
  done
  return $status
}
has_no_child() {
  has_child_exited=
  children=
  read -r children < /proc/$$/task/$$/children
  [ -z "$children$has_child_exited" ]
}
kill_session() {
  trap '' TERM
  trap has_child_exited=1 CHLD
  delay=0.01
  until kill_descendants && has_no_child; do sleep $delay; delay=0.2; done
  exit
}
trap kill_session TERM
exec 3<&0
"$@" <&3 3<&- &
exec </dev/null >/dev/null 3<&-
wait
kill_session)sh";

std::pair<posix::FileDescriptor, posix::FileDescriptor> create_sockets(Duration timeout) {
  std::array<int, 2> sockets{};
  posix::check_result(::socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()),
                      "socketpair");
  const timeval limit{std::chrono::ceil<std::chrono::seconds>(timeout).count() + 1};
  ::setsockopt(sockets[0], SOL_SOCKET, SO_RCVTIMEO, &limit, sizeof(limit));
  return {posix::FileDescriptor(sockets[0]), posix::FileDescriptor(sockets[1])};
}

struct SpawnRequest {
  const char* const* arguments = nullptr;
  int socket = -1;
  int error = 0;  // Set by the child.
};

// Runs in the memory of the parent, with all signals blocked. So it is not instrumented, and calls
// no function that a sanitizer replaces. Returns only after an error.
[[gnu::no_sanitize("address", "thread", "undefined")]] int execute_session_leader(void* argument) {
  auto& request = *static_cast<SpawnRequest*>(argument);
  // request.socket may itself be a standard descriptor, which must not keep FD_CLOEXEC.
  const long socket = ::syscall(SYS_fcntl, request.socket, F_DUPFD, STDERR_FILENO + 1);
  if (socket >= 0 && ::syscall(SYS_setsid) >= 0 &&
      ::syscall(SYS_prctl, PR_SET_CHILD_SUBREAPER, 1L) == 0 &&
      ::syscall(SYS_dup3, socket, STDIN_FILENO, 0) >= 0 &&
      ::syscall(SYS_dup3, socket, STDOUT_FILENO, 0) >= 0) {
    ::closefrom(STDERR_FILENO);
    // Zeros are both the kernel's sigaction for SIG_DFL, and its empty signal set.
    static constexpr struct sigaction kZeros {};
    for (int signal_number = 1; signal_number < NSIG; ++signal_number) {
      ::syscall(SYS_rt_sigaction, signal_number, &kZeros, nullptr, sizeof(std::uint64_t));
    }
    ::syscall(SYS_rt_sigprocmask, SIG_SETMASK, &kZeros, nullptr, sizeof(std::uint64_t));
    if (::syscall(SYS_openat, AT_FDCWD, "/dev/null", O_WRONLY) >= 0) {
      ::syscall(SYS_execve, request.arguments[0], request.arguments, environ);
    }
  }
  request.error = errno;
  return EXIT_FAILURE;
}

// Starts `arguments` as a child subreaper in a session of its own, with default signal handling,
// and with `socket` as its standard input and output. posix_spawn() cannot make a subreaper, and
// fork() would stall a large process. The calling thread blocks all signals.
pid_t spawn_session(const char* const* arguments, int socket) {
  constexpr std::size_t kStackSize = 256 << 10;
  std::vector<char> stack(kStackSize);
  SpawnRequest request{arguments, socket};
  const pid_t process_id =
      clone_without_interceptor(execute_session_leader, stack.data() + kStackSize,
                                CLONE_VM | CLONE_VFORK | SIGCHLD, &request);
  posix::check_result(process_id, arguments[0]);
  if (request.error != 0) {
    TEMP_FAILURE_RETRY(::waitpid(process_id, nullptr, 0));
    throw std::system_error(request.error, std::generic_category(), arguments[0]);
  }
  return process_id;
}

}  // namespace

void AgentProcess::SocketShutdown::operator()() const { ::shutdown(socket, SHUT_RD); }

AgentProcess::AgentProcess(const std::string& program, Duration timeout,
                           const std::stop_token& stop_token)
    : sockets_(create_sockets(timeout)),
      stop_token_(stop_token),
      stop_callback_(stop_token, SocketShutdown{sockets_.first.get()}) {
  // timeout(1) takes 0 as no limit.
  const std::string seconds =
      fmt::format("{}e-3", std::max<std::int64_t>(timeout / std::chrono::milliseconds(1), 1));
  const std::array<const char*, 12> arguments{"/bin/sh",
                                              "-c",
                                              kSessionLeaderScript,
                                              "sh",
                                              "timeout",
                                              "--signal=KILL",
                                              seconds.c_str(),
                                              "sh",
                                              "-c",
                                              kSupervisorScript,
                                              program.c_str()};
  process_id_ = spawn_session(arguments.data(), sockets_.second.get());
  sockets_.second = {};
  read_line();
}

AgentProcess::~AgentProcess() {
  // The ID of a child that the host application has reaped may name another process.
  siginfo_t information{};
  if (::waitid(P_PID, process_id_, &information, WEXITED | WNOHANG | WNOWAIT) == 0) {
    ::kill(process_id_, SIGTERM);
    ::kill(-process_id_, SIGCONT);
    // The leader may wait for a process of another user, which must not block the node's stop.
    const MonotonicTime deadline = std::chrono::steady_clock::now() + kMaxAgentOverrun;
    while (::waitpid(process_id_, nullptr, WNOHANG) == 0 &&
           (!stop_token_.stop_requested() || std::chrono::steady_clock::now() < deadline)) {
      std::this_thread::sleep_for(std::chrono::milliseconds(2));
    }
  }
}

std::uint32_t AgentProcess::run_agent(std::string_view input) {
  // One message, so that the agent gets all of its options or never starts.
  const std::string message = fmt::format("\n{}", input);
  ::send(sockets_.first.get(), message.data(), message.size(), MSG_NOSIGNAL);
  ::shutdown(sockets_.first.get(), SHUT_WR);
  return parse_number(read_line(), kAgentTimeout).value_or(kAgentTimeout);
}

std::string AgentProcess::read_line() const {
  std::string line;
  for (char byte = 0;
       TEMP_FAILURE_RETRY(::recv(sockets_.first.get(), &byte, 1, 0)) == 1 && byte != '\n';) {
    line += byte;
  }
  return line;
}

}  // namespace interlock::fencing
