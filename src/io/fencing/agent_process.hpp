// One run of a fence agent, which ends at its timeout even if this process is paused or dead.
#pragma once

#include <sys/types.h>

#include <stop_token>
#include <string>

#include "base/time.hpp"
#include "posix/file_descriptor.hpp"

namespace interlock::fencing {

// The agent's output is discarded, because agents print the options that they reject. Its exit
// status arrives through a socket, because the host application may reap every child.
class AgentProcess {
 public:
  // Starts the timeout, but not yet `program`. Throws std::runtime_error.
  AgentProcess(const std::string& program, Duration timeout, const std::stop_token& stop_token);
  AgentProcess(const AgentProcess&) = delete;
  AgentProcess& operator=(const AgentProcess&) = delete;
  // Kills the agent's descendants. Waits for those of another user, until a stop request.
  ~AgentProcess();

  // The ID of a process that lives as long as the agent.
  pid_t get_process_id() const { return process_id_; }
  // Runs `program` with `input` as its standard input. Returns its exit status, or kAgentTimeout,
  // also after a stop request.
  std::uint32_t run_agent(std::string_view input);

 private:
  struct SocketShutdown {
    int socket;
    void operator()() const;
  };

  std::string read_line() const;

  std::pair<posix::FileDescriptor, posix::FileDescriptor> sockets_;  // Ours, and the child's.
  std::stop_token stop_token_;
  std::stop_callback<SocketShutdown> stop_callback_;
  pid_t process_id_ = 0;
};

}  // namespace interlock::fencing
