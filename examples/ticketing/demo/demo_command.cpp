// `interlock demo`: runs the ticketing example through faults, then audits the disk.
#include <fmt/core.h>

#include <csignal>
#include <cstdlib>
#include <nlohmann/json.hpp>

#include "cli/command.hpp"
#include "ticketing/demo/scenario.hpp"

namespace interlock::cli {
namespace {

namespace demo = ticketing::demo;

struct DemoCommandOptions {
  demo::DemoOptions demo;
  std::string scenario = "kill-and-pause";
  double duration_s = std::chrono::duration<double>(demo.duration).count();
  bool is_json = false;
};

struct ServerCommandOptions {
  demo::ServerSettings settings;
  NodeId node = 0;
  int socket = -1;
  std::vector<std::tuple<int, ticketing::BookingId, NodeId, int>> faults;
};

std::map<std::string, demo::Scenario> list_scenarios() {
  return {{"kill-and-pause", demo::Scenario::kill_and_pause},
          {"kill-during-recovery", demo::Scenario::kill_during_recovery},
          {"kill-during-repair", demo::Scenario::kill_during_repair},
          {"cold-start", demo::Scenario::cold_start},
          {"restore", demo::Scenario::restore}};
}

nlohmann::json format_result(const demo::DemoResult& result) {
  const auto& [statistics, audit, finished_fault_booking_count] = result;
  return {{"passed", audit.has_passed()},
          {"server_count", demo::kServerCount},
          {"confirmed_count", statistics.confirmed_count},
          {"sold_out_count", statistics.sold_out_count},
          {"deadlock_count", statistics.deadlock_count},
          {"ddl_count", statistics.ddl_count},
          {"fault_count", statistics.fault_count},
          {"eviction_count", statistics.evicted_servers.size()},
          {"rejoin_count", statistics.rejoin_count},
          {"replayed_record_count", statistics.replayed_record_count},
          {"rebuilt_page_count", statistics.rebuilt_page_count},
          {"finished_fault_booking_count", finished_fault_booking_count},
          {"ticket_count", audit.ticket_count},
          {"sold_seat_count", audit.sold_seat_count},
          {"unconfirmed_ticket_count", audit.unconfirmed_ticket_count},
          {"double_sold_seat_count", audit.double_sold_seat_count},
          {"damaged_confirmed_count", audit.damaged_confirmed_count},
          {"partial_unconfirmed_count", audit.partial_unconfirmed_count}};
}

void print_result(const demo::DemoResult& result) {
  const auto& [statistics, audit, finished_fault_booking_count] = result;
  fmt::print(
      "\nThe disk has {} tickets for {} seats: {} confirmed, and {} whose server failed first.\n"
      "  seats sold twice                       {}\n"
      "  confirmed bookings missing or partial  {}\n"
      "  unconfirmed partial bookings           {}\n"
      "Audit {}.\n",
      audit.ticket_count, audit.sold_seat_count, statistics.confirmed_count,
      audit.unconfirmed_ticket_count, audit.double_sold_seat_count, audit.damaged_confirmed_count,
      audit.partial_unconfirmed_count, audit.has_passed() ? "passed" : "FAILED");
}

int run_demo_command(DemoCommandOptions options) {
  // A closed pipe on standard output must not prevent the cleanup.
  std::signal(SIGPIPE, SIG_IGN);
  // The audit joins the cluster from this process, and would log among the progress lines.
  setenv("INTERLOCK_LOG_LEVEL", "warning", /*replace=*/0);
  options.demo.scenario = list_scenarios().at(options.scenario);
  options.demo.duration =
      std::chrono::duration_cast<Duration>(std::chrono::duration<double>(options.duration_s));
  const auto start_time = std::chrono::steady_clock::now();
  std::FILE* const progress_file = options.is_json ? stderr : stdout;
  const Result<demo::DemoResult> result = demo::run_demo(options.demo, [&](std::string_view line) {
    const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start_time;
    fmt::print(progress_file, "{:5.1f} s  {}\n", elapsed.count(), line);
    std::fflush(progress_file);
  });
  if (!result.is_ok()) {
    return report_status(result.get_status());
  }
  if (options.is_json) {
    print_json(format_result(*result));
  } else {
    print_result(*result);
  }
  return result->audit.has_passed() ? kExitSuccess : kExitFailure;
}

void add_skip_flags(CLI::App& command, bool& skips_row_locks, bool& skips_recovery) {
  command.add_flag("--skip-row-locks", skips_row_locks, "Take no seat locks, so the audit fails");
  command.add_flag("--skip-recovery", skips_recovery,
                   "Replay no log after a failure, so the audit fails");
}

CommandRunner define_demo_command(CLI::App& command) {
  auto options = std::make_shared<DemoCommandOptions>();
  command.add_option("--duration", options->duration_s, "Seconds of selling between the faults")
      ->check(CLI::Range(0.1, 600.0))
      ->capture_default_str();
  command.add_option("--scenario", options->scenario, "The faults to inject")
      ->check(CLI::IsMember(list_scenarios()))
      ->capture_default_str();
  add_skip_flags(command, options->demo.skips_row_locks, options->demo.skips_recovery);
  add_ceph_config_option(command, options->demo.ceph_config_file);
  add_json_flag(command, options->is_json);
  return [options] { return run_demo_command(*options); };
}

CommandRunner define_server_command(CLI::App& command) {
  auto options = std::make_shared<ServerCommandOptions>();
  command.group("");  // Hides it from the list of subcommands.
  command.add_option("--directory", options->settings.directory)->required();
  command.add_option("--id", options->node)->required();
  command.add_option("--socket", options->socket)->required();
  command.add_option("--fault", options->faults)->delimiter(',');
  command.add_flag("--inject-faults-once", options->settings.injects_faults_once);
  add_skip_flags(command, options->settings.skips_row_locks, options->settings.skips_recovery);
  return [options] {
    for (const auto& [point, booking, owner, signal_number] : options->faults) {
      options->settings.faults.push_back(
          {static_cast<ticketing::FaultPoint>(point), booking, owner, signal_number});
    }
    return report_status(
        demo::run_server_process(options->settings, options->node, options->socket));
  };
}

const CommandRegistration kDemoRegistration("demo", kDemoDescription, define_demo_command);
const CommandRegistration kServerRegistration(demo::kServerCommand,
                                              "Run one server of `interlock demo`",
                                              define_server_command);

}  // namespace
}  // namespace interlock::cli
