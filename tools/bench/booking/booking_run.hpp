// The workload durable-booking: buyers against the database of examples/ticketing.
#pragma once

#include <nlohmann/json.hpp>

#include "bench/plan.hpp"

namespace interlock::bench {

// The hidden subcommand that runs one server.
inline constexpr const char* kBookingServerCommand = "bench-booking-server";

// Sells through the plan's faults, kills and restarts every server, and audits the disk against the
// confirmations. Returns the report. Throws.
nlohmann::json run_durable_booking(const Plan& plan);

// The body of a server process.
Status run_booking_server(const std::filesystem::path& work_directory, NodeId node_id,
                          int state_descriptor, int socket);

}  // namespace interlock::bench
