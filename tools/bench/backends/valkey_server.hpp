// Starts a Valkey or Redis server, and connects to one. Functions throw on failure.
#pragma once

#include "bench/backends/sockets.hpp"
#include "bench/plan.hpp"
#include "cluster/child_process.hpp"

namespace interlock::bench {

// Returns the path of `program` or, if that is empty, of valkey-server or redis-server on PATH.
std::filesystem::path find_valkey_program(const std::filesystem::path& program);

// A server with no persistence, a free port and a random password. The destructor kills it.
class ValkeyServer {
 public:
  // Returns once the server accepts connections.
  ValkeyServer(const Plan& plan, NodeId node, const std::string& host);

  std::string get_endpoint() const;
  pid_t get_pid() const { return process_.get_pid(); }

 private:
  BoundSocket port_reservation_;
  std::string password_;
  ChildProcess process_;
};

struct ValkeyConnection {
  posix::FileDescriptor socket;
  // The RESP bytes of a checked delete, up to its last two arguments: the key and its value.
  std::string release_prefix;
};

ValkeyConnection connect_valkey(std::string_view endpoint);

}  // namespace interlock::bench
