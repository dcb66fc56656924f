// Serves GET /metrics over HTTP.
#pragma once

#include <memory>

#include "admin/node_inspector.hpp"

namespace interlock::admin {

// Has its own thread, and holds at most kMaxConnectionCount connections; a new one displaces the
// oldest. A scrape uses the engine thread once, and at most one is answered per millisecond. Does
// nothing if the node has no metrics_address.
class MetricsEndpoint {
 public:
  static constexpr std::size_t kMaxConnectionCount = 32;

  // `inspector` outlives it. Throws std::system_error, or std::runtime_error if it cannot listen.
  explicit MetricsEndpoint(const NodeInspector& inspector);
  ~MetricsEndpoint();

  // Closes the port, and waits for the thread. Idempotent, for one caller at a time.
  void stop();

 private:
  class Server;
  std::unique_ptr<Server> server_;
};

}  // namespace interlock::admin
