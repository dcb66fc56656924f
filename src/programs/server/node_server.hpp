// The host process of one node: joins the cluster, and serves the node socket.
#pragma once

#include <filesystem>
#include <interlock/types.hpp>

#include "config/session_config.hpp"

namespace interlock::server {

struct NodeServerOptions {
  std::filesystem::path config_file;
  NodeId node_id = 0;
  std::filesystem::path socket_file;
  std::filesystem::path pid_file;
  SessionConfig sessions;
  bool has_fence_agent = false;
  // Becomes readable to request a graceful leave.
  int stop_descriptor = -1;
};

// Runs on the calling thread until a stop request, or until the node fails in a way that no rejoin
// can cure. The socket and the PID file are written after the first join. Raises the process's
// limit on open files.
Status run_node_server(const NodeServerOptions& options);

}  // namespace interlock::server
