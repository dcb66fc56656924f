// A server of the demo, which signals itself at chosen points.
#pragma once

#include "ticketing/demo/server_process.hpp"

namespace ticketing::demo {

// The hidden subcommand of `interlock` that runs a server.
inline constexpr const char* kServerCommand = "demo-server";

// A server sends itself `signal_number` when it reaches `point` with `booking` from the log of the
// node `owner`.
struct Fault {
  FaultPoint point = FaultPoint::after_seat;
  BookingId booking = kNoBooking;
  interlock::NodeId owner = 0;
  int signal_number = 0;
};

struct ServerSettings {
  std::filesystem::path directory;  // Of the local cluster.
  bool skips_row_locks = false;
  bool skips_recovery = false;
  std::vector<Fault> faults;
  bool injects_faults_once = false;  // Each in the first server that reaches it.
};

ServerProcess start_server(const ServerSettings& settings, interlock::NodeId node);

// The body of the child process. Its arguments are those that start_server() passes.
interlock::Status run_server_process(const ServerSettings& settings, interlock::NodeId node,
                                     int socket);

}  // namespace ticketing::demo
