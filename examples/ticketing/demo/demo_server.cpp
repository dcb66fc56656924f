#include "ticketing/demo/demo_server.hpp"

#include <fmt/core.h>

#include <csignal>

#include "cluster/local_cluster.hpp"
#include "posix/files.hpp"
#include "ticketing/server.hpp"

namespace ticketing::demo {
namespace {

// Small enough that evictions and checkpoints run throughout the demo's faults.
constexpr std::size_t kCachedPageCount = 8;
constexpr std::size_t kCheckpointRecordCount = 32;

std::string format_fault(const Fault& fault) {
  return fmt::format("{},{},{},{}", static_cast<int>(fault.point), fault.booking, fault.owner,
                     fault.signal_number);
}

// Of the servers that call it for one fault, only the first gets true.
bool claim_fault(const ServerSettings& settings, const Fault& fault) {
  return create_directory(settings.directory / ("fault-" + format_fault(fault)));
}

}  // namespace

ServerProcess start_server(const ServerSettings& settings, interlock::NodeId node) {
  std::vector<std::string> arguments = {
      interlock::posix::get_executable_directory() / "interlock-demo",
      kServerCommand,
      "--directory=" + settings.directory.string(),
      fmt::format("--id={}", node),
      fmt::format("--skip-row-locks={}", settings.skips_row_locks),
      fmt::format("--skip-recovery={}", settings.skips_recovery),
      fmt::format("--inject-faults-once={}", settings.injects_faults_once)};
  for (const Fault& fault : settings.faults) {
    arguments.push_back("--fault=" + format_fault(fault));
  }
  return ServerProcess({arguments, settings.directory / fmt::format("server-{}.log", node)});
}

interlock::Status run_server_process(const ServerSettings& settings, interlock::NodeId node,
                                     int socket) {
  const auto inject_fault = [&](FaultPoint point, const Booking& booking, interlock::NodeId owner) {
    for (const Fault& fault : settings.faults) {
      if (fault.point == point && fault.booking == booking.id && fault.owner == owner &&
          (!settings.injects_faults_once || claim_fault(settings, fault))) {
        send_report(socket, {.type = ReportType::fault_injected});
        std::raise(fault.signal_number);
      }
    }
  };
  return run_server({interlock::get_config_file(settings.directory),
                     node,
                     socket,
                     {.cache = {.capacity = kCachedPageCount},
                      .checkpoint_record_count = kCheckpointRecordCount,
                      .test = {settings.skips_row_locks, settings.skips_recovery, inject_fault}}});
}

}  // namespace ticketing::demo
