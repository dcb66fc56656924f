// A database server: embeds a node, serves orders, and rejoins after an eviction.
#pragma once

#include <filesystem>

#include "ticketing/options.hpp"

namespace ticketing {

struct ServerOptions {
  std::filesystem::path config_file;
  interlock::NodeId node = 0;
  int socket = -1;  // See messages.hpp.
  DatabaseOptions database;
};

// Returns when the buyers have shut down the socket, or when the server cannot join.
interlock::Status run_server(const ServerOptions& options);

}  // namespace ticketing
