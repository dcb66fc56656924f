#include "fencing/agent_process.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <spawn.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <array>
#include <csignal>

#include "base/text.hpp"
#include "membership/host_fence.hpp"
#include "posix/system_call.hpp"

namespace interlock::fencing {
namespace {

// Reports that it runs, waits for a line, runs the agent, and reports its exit status. It then
// kills what the agent has left in the background, and itself.
constexpr const char* kSupervisorScript =
    R"(trap '' PIPE; echo; read -r _ && { (trap - PIPE; exec "$0" >&2); echo $?; }; kill -KILL 0)";

// Leads the session, and runs its arguments. When they end, or at SIGTERM, it kills the rest of the
// session, since an agent's children may have their own process groups, as under timeout(1). It
// repeats the scan until that finds no new process.
constexpr const char* kSessionLeaderScript = R"sh(
kill_session() {
  trap '' TERM
  killed=" $$ " previous=
  while [ "$killed" != "$previous" ]; do
    previous=$killed
    for file in $(cd /proc && echo [0-9]*/stat |
                  LC_ALL=C xargs grep -lsE "\) . [0-9]+ [0-9]+ $$ [^)]*\$"); do
      id=${file%/stat}
      case $killed in *" $id "*) ;; *) kill -KILL "$id" && killed="$killed$id " ;; esac
    done
  done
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

// Starts `arguments` in a session of its own, with default signal handling, and with `socket` as
// its standard input and output.
pid_t spawn_session(const char* const* arguments, int socket) {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  int error = posix_spawn_file_actions_adddup2(&actions, socket, STDIN_FILENO);
  error |= posix_spawn_file_actions_adddup2(&actions, socket, STDOUT_FILENO);
  error |= posix_spawn_file_actions_addopen(&actions, STDERR_FILENO, "/dev/null", O_WRONLY, 0);
  error |= posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes,
                           POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);
  pid_t process_id = 0;
  if (error == 0) {
    error = ::posix_spawnp(&process_id, arguments[0], &actions, &attributes,
                           const_cast<char* const*>(arguments), environ);
  }
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) {
    throw std::system_error(error, std::generic_category(), arguments[0]);
  }
  return process_id;
}

}  // namespace

void AgentProcess::SocketShutdown::operator()() const { ::shutdown(socket, SHUT_RD); }

AgentProcess::AgentProcess(const std::string& program, Duration timeout,
                           const std::stop_token& stop_token)
    : sockets_(create_sockets(timeout)),
      stop_callback_(stop_token, SocketShutdown{sockets_.first.get()}) {
  // timeout(1) takes 0 as no limit.
  const std::string seconds =
      fmt::format("{}e-3", std::max<std::int64_t>(timeout / std::chrono::milliseconds(1), 1));
  const std::array<const char*, 12> arguments{
      "sh", "-c", kSessionLeaderScript, "sh",           "timeout", "--signal=KILL", seconds.c_str(),
      "sh", "-c", kSupervisorScript,    program.c_str()};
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
    TEMP_FAILURE_RETRY(::waitpid(process_id_, nullptr, 0));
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
