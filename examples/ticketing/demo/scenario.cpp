#include "ticketing/demo/scenario.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <csignal>

#include "cluster/local_cluster.hpp"
#include "posix/temporary_directory.hpp"
#include "ticketing/demo/cluster_audit.hpp"

namespace ticketing::demo {
namespace {

constexpr interlock::NodeId kKilledServer = 2;
constexpr interlock::NodeId kPausedServer = 5;
// No buyer competes for these seats, so each booking is certain to reach its fault.
constexpr Booking kKilledBooking = {1, 3, {0, 1, 2}};
constexpr Booking kPausedBooking = {2, 3, {3, 4, 5}};
constexpr std::uint32_t kCachedBookingBase = 8;

std::vector<Fault> list_faults(Scenario scenario) {
  const auto make_fault = [](FaultPoint point, int signal_number) {
    return Fault{point, kKilledBooking.id, kKilledServer, signal_number};
  };
  const Fault kill = make_fault(FaultPoint::after_seat, SIGKILL);
  switch (scenario) {
    case Scenario::kill_and_pause:
      return {kill, {FaultPoint::before_ticket, kPausedBooking.id, kPausedServer, SIGSTOP}};
    case Scenario::kill_during_recovery:
      return {kill, make_fault(FaultPoint::before_recovery_completion, SIGKILL)};
    case Scenario::kill_during_repair:
      return {kill, make_fault(FaultPoint::after_page_rebuild, SIGKILL)};
    case Scenario::cold_start:
    case Scenario::restore:
      break;
  }
  return {make_fault(FaultPoint::after_seat, SIGSTOP)};
}

void require_success(interlock::ChildProcess& process, std::string_view command) {
  if (process.wait_for_exit(std::chrono::seconds(90)) != 0) {
    throw StatusError(
        {interlock::StatusCode::io_error, fmt::format("`interlock {}` failed", command)});
  }
}

class Demo {
 public:
  Demo(const DemoOptions& options, const Sale::Printer& print_line)
      : options_(options),
        print_line_(print_line),
        config_(require_value(interlock::prepare_local_cluster(
            directory_.get_path(), kServerCount,
            options.ceph_config_file.empty() ? 1 : interlock::kVoterCount,
            options.ceph_config_file))),
        services_(start_services()),
        sale_({directory_.get_path(), options.skips_row_locks, options.skips_recovery,
               list_faults(options.scenario), /*injects_faults_once=*/true},
              signals_, print_line) {}

  DemoResult run_scenario() {
    sale_.run_until_all_ready();
    print_line_(fmt::format("{} servers share one disk, and sell seats", kServerCount));
    sale_.run_for(options_.duration / 3);
    if (options_.scenario == Scenario::cold_start) {
      trigger_fault(kKilledServer, kKilledBooking);
      kill_everything();
      restart_everything();
    } else if (options_.scenario == Scenario::restore) {
      back_up_and_restore();
    } else {
      kill_server();
    }
    sale_.run_for(options_.duration / 3);
    if (options_.scenario == Scenario::kill_and_pause) {
      pause_server();
    }
    sale_.run_for(options_.duration / 3);
    sale_.stop_servers();
    print_line_("the servers have left; auditing the disk against the buyers' confirmations");
    const AuditResult audit =
        audit_cluster(directory_.get_path(), config_.has_voters(), sale_.get_confirmed_bookings());
    const std::size_t finished_count = std::ranges::count_if(
        audit.complete_booking_ids, [](BookingId id) { return id < kCachedBookingBase; });
    return {sale_.get_statistics(), audit, finished_count};
  }

 private:
  std::filesystem::path get_config_file() const {
    return interlock::get_config_file(directory_.get_path());
  }

  std::vector<interlock::ChildProcess> start_services() const {
    if (config_.has_voters()) {
      return require_value(interlock::start_voters(get_config_file(), directory_.get_path()));
    }
    std::vector<interlock::ChildProcess> services;
    services.push_back(require_value(
        interlock::start_disk(get_config_file(), directory_.get_path() / "disk.log")));
    return services;
  }

  // The server first confirms a booking whose pages only its cache has, so that a missing recovery
  // is certain to lose one.
  void trigger_fault(interlock::NodeId node, const Booking& booking) {
    const Booking cached_booking = {kCachedBookingBase + node, 1, {kCachedBookingBase + node}};
    sale_.get_server(node).add_order({OrderType::sell_seats, cached_booking});
    sale_.run_until("a confirmation", [&] {
      return std::ranges::count(sale_.get_confirmed_bookings(), cached_booking) > 0;
    });
    const std::size_t fault_count = sale_.get_statistics().fault_count;
    sale_.get_server(node).add_order({OrderType::sell_seats, booking});
    sale_.run_until("the fault", [&] { return sale_.get_statistics().fault_count > fault_count; });
  }

  // A server is ready only when it holds its log's lock, so by then its bookings are repaired.
  void kill_server() {
    trigger_fault(kKilledServer, kKilledBooking);
    print_line_(fmt::format("FAULT: server {} is killed after writing 1 of a booking's 3 seats",
                            kKilledServer));
    sale_.run_until_all_ready();
  }

  void pause_server() {
    const auto count_evictions = [&] {
      const auto& evicted = sale_.get_statistics().evicted_servers;
      return std::count_if(evicted.begin(), evicted.end(), [](interlock::Incarnation server) {
        return server.node == kPausedServer;
      });
    };
    const auto eviction_count = count_evictions();
    trigger_fault(kPausedServer, kPausedBooking);
    print_line_(fmt::format("FAULT: server {} is paused between a booking's seats and its ticket",
                            kPausedServer));
    sale_.run_until("the eviction", [&] { return count_evictions() > eviction_count; });
    sale_.run_for(options_.duration / 6);
    print_line_(fmt::format("server {} resumes; the disk refuses its writes", kPausedServer));
    sale_.get_server(kPausedServer).send_signal(SIGCONT);
    sale_.run_until_all_ready();
  }

  void kill_everything() {
    for (interlock::NodeId node = 0; node < kServerCount; ++node) {
      sale_.get_server(node).send_signal(SIGKILL);
      sale_.get_server(node).mark_unavailable();
    }
    for (interlock::ChildProcess& service : services_) {
      service.send_signal(SIGKILL);
      service.stop();
    }
    print_line_(fmt::format("FAULT: every server and {} are killed",
                            config_.has_voters() ? "every voter" : "the disk service"));
  }

  void restart_everything() {
    services_ = start_services();
    sale_.run_until_all_ready();
  }

  void back_up_and_restore() {
    trigger_fault(kKilledServer, kKilledBooking);
    print_line_(fmt::format("a backup starts while server {} has written 1 of a booking's 3 seats",
                            kKilledServer));
    const std::size_t confirmed_count = sale_.get_confirmed_bookings().size();
    interlock::ChildProcess backup = start_backup_command("backup");
    sale_.run_until("the backup", [&] { return !backup.is_running(); });
    require_success(backup, "backup");
    sale_.run_for(options_.duration / 6);
    kill_everything();
    interlock::ChildProcess restore = start_backup_command("restore");
    require_success(restore, "restore");
    sale_.truncate_confirmations(confirmed_count);
    restart_everything();
  }

  interlock::ChildProcess start_backup_command(const char* command) const {
    return require_value(interlock::ChildProcess::spawn(
        {{interlock::get_interlock_program(), command, "--config", get_config_file(),
          directory_.get_path() / "backup.img"}}));
  }

  const DemoOptions& options_;
  const Sale::Printer& print_line_;
  interlock::posix::TerminationSignals signals_;
  // Declared before the processes, so that it is removed after they have ended.
  const interlock::posix::TemporaryDirectory directory_;
  const interlock::ClusterConfig config_;
  std::vector<interlock::ChildProcess> services_;
  Sale sale_;
};

}  // namespace

interlock::Result<DemoResult> run_demo(const DemoOptions& options,
                                       const Sale::Printer& print_line) {
  if (options.scenario == Scenario::restore && !options.ceph_config_file.empty()) {
    return interlock::Status(
        interlock::StatusCode::invalid_argument,
        "--scenario restore needs an image file, and so excludes --ceph-config");
  }
  try {
    return Demo(options, print_line).run_scenario();
  } catch (const StatusError& error) {
    return interlock::Status(error.get_code(), error.what());
  }
}

}  // namespace ticketing::demo
