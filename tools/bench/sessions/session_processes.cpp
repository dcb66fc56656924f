// The parent of a node's session processes. It has one thread, so it can fork them.
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "bench/benchmark.hpp"
#include "bench/clock.hpp"
#include "bench/failure.hpp"
#include "bench/process_usage.hpp"
#include "bench/sessions/blocking_session.hpp"
#include "bench/shared_memory.hpp"

namespace interlock::bench {
namespace {

// Stays below the listen backlog of the node's socket.
constexpr std::uint32_t kMaxConnectingCount = 64;

void run_session(const SessionProcessOptions& options, SessionMemory& memory, std::uint32_t index) {
  std::optional<Node> node;
  if (options.model == SessionModel::processes) {
    node = take_value(Node::attach(options.socket_file));
  }
  BlockingSession session(memory, index,
                          node ? make_api_client(*node) : make_socket_client(options.socket_file));
  for (Duration reported_time = read_own_cpu_time(); session.run_next_script();) {
    const Duration cpu_time = read_own_cpu_time();
    memory.process_cpu_time += (cpu_time - std::exchange(reported_time, cpu_time)).count();
  }
}

}  // namespace

Status run_session_processes(const SessionProcessOptions& options) try {
  const SharedMemory<SessionMemory> memory(options.memory_descriptor);
  const pid_t parent = ::getpid();
  for (std::uint32_t index = 0;
       index < options.session_count && ::waitpid(-1, nullptr, WNOHANG) <= 0;) {
    if (index >= memory->connected_count + kMaxConnectingCount) {
      std::this_thread::sleep_for(1ms);
    } else if (posix::check_result(::fork(), "fork a session") == 0) {
      ::prctl(PR_SET_PDEATHSIG, SIGKILL);
      if (::getppid() == parent) {
        run_session(options, *memory, index);
      }
      return {};
    } else if (++index == options.session_count) {
      ::wait(nullptr);
    }
  }
  return {StatusCode::io_error, "a session process has ended"};
} catch (const std::exception& error) {
  return {StatusCode::io_error, error.what()};
}

}  // namespace interlock::bench
