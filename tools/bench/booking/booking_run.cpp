#include "bench/booking/booking_run.hpp"

#include <fmt/core.h>
#include <poll.h>

#include <csignal>
#include <set>

#include "bench/booking/buyers.hpp"
#include "bench/clock.hpp"
#include "bench/failure.hpp"
#include "bench/interruption.hpp"
#include "bench/local_services.hpp"
#include "ticketing/demo/cluster_audit.hpp"

namespace interlock::bench {
namespace {

using ticketing::ReportType;
using ticketing::demo::ServerProcess;

constexpr Duration kServerTimeout = 120s;
constexpr Duration kDrainTimeout = 20s;
constexpr const char* kDiskSizeSetting = "disk.size=16GiB";  // The image is sparse.

class BookingRun {
 public:
  explicit BookingRun(const Plan& plan)
      : plan_(plan),
        storage_(plan, {kDiskSizeSetting}),
        faults_(plan, *state_, std::bind_front(&BookingRun::poll_until, this)),
        buyers_(plan),
        servers_(plan.node_count) {}

  nlohmann::json run_sale() {
    save_plan(plan_);
    restart_all_servers();
    const MonotonicTime origin = read_clock();
    buyers_.start_load(origin);
    for (const Fault& fault : plan_.faults) {
      poll_until([&] { return read_clock() >= origin + fault.offset; });
      inject_fault(fault);
    }
    poll_until([&] { return read_clock() >= origin + plan_.load_end; });
    faults_.await_operator_command();
    drain_orders();
    nlohmann::json report = make_load_report();
    // The servers' caches are lost, so the audit also depends on the logs and their recovery.
    const MonotonicTime crash_time = read_clock();
    restart_all_servers();
    report["cold_start_ms"] = 1000 * get_seconds(read_clock() - crash_time);
    stop_all_servers();
    add_audit(report);
    return report;
  }

 private:
  struct Server {
    std::optional<ServerProcess> process;
    bool is_paused = false;
    bool is_leaving = false;
    bool should_start = false;  // Once the previous process has ended.
    std::optional<ticketing::ServerStatistics> statistics;

    bool is_available() const {
      return process && process->is_ready() && !is_paused && !is_leaving && !should_start;
    }
  };

  void start_server(NodeId node) {
    state_->controls[node].send_delay = plan_.get_added_round_trip() / 2;
    const int descriptor = state_.get_descriptor();
    servers_[node] = {
        ServerProcess({{std::filesystem::read_symlink("/proc/self/exe"), kBookingServerCommand,
                        plan_.work_directory, std::to_string(node), std::to_string(descriptor)},
                       plan_.get_log_file(fmt::format("node-{}", node)),
                       {descriptor}})};
  }

  void run_iteration() {
    require_no_interruption();
    std::vector<ServerProcess*> available_servers;
    for (NodeId node = 0; node < plan_.node_count; ++node) {
      Server& server = servers_[node];
      if (server.process && server.process->has_ended()) {
        server.process.reset();
        faults_.end_starvation(node);
        state_->controls[node].incarnation_number = 0;
      }
      if (!server.process && server.should_start) {
        start_server(node);
      }
      available_servers.push_back(server.is_available() ? &*server.process : nullptr);
    }
    buyers_.add_orders(available_servers, read_clock());
    std::vector<pollfd> descriptors;
    for (Server& server : servers_) {
      descriptors.push_back({server.process ? server.process->get_socket() : -1, POLLIN});
      if (server.process) {
        server.process->send_orders();
      }
    }
    const Duration delay = buyers_.get_next_arrival_time() - read_clock();
    const timespec timeout = {0, std::clamp<Duration>(delay, 50us, 1ms).count()};
    ::ppoll(descriptors.data(), descriptors.size(), &timeout, nullptr);
    for (NodeId node = 0; node < plan_.node_count; ++node) {
      if (descriptors[node].revents != 0) {
        receive_reports(servers_[node]);
      }
    }
  }

  void receive_reports(Server& server) {
    const std::span<const ticketing::Report> reports = server.process->receive_reports();
    const MonotonicTime now = read_clock();
    for (const ticketing::Report& report : reports) {
      if (report.is_answer()) {
        buyers_.handle_answer(report, now);
      } else if (report.type == ReportType::server_fenced) {
        evicted_servers_.insert(report.incarnation);
      } else if (report.type == ReportType::statistics) {
        server.statistics = report.statistics;
      }
    }
  }

  void poll_until(const std::function<bool()>& is_done) {
    while (!is_done()) {
      run_iteration();
    }
  }

  // Returns false after `timeout`.
  bool wait_for_servers(Duration timeout, const std::function<bool(const Server&)>& is_done) {
    const MonotonicTime deadline = read_clock() + timeout;
    poll_until([&] { return std::ranges::all_of(servers_, is_done) || read_clock() > deadline; });
    return std::ranges::all_of(servers_, is_done);
  }

  void require_servers(std::string_view action, const std::function<bool(const Server&)>& is_done) {
    if (!wait_for_servers(kServerTimeout, is_done)) {
      const auto node = std::ranges::find_if_not(servers_, is_done) - servers_.begin();
      throw Failure(fmt::format("node {} did not {} within {} s; its log ends with:\n{}", node,
                                action, kServerTimeout / 1s,
                                read_log_tail(plan_.get_log_file(fmt::format("node-{}", node)))));
    }
  }

  void inject_fault(const Fault& fault) {
    visit_nodes(fault.voters,
                [&](NodeId voter) { storage_.inject_voter_fault(fault.action, voter); });
    visit_nodes(fault.nodes, [&](NodeId node) {
      Server& server = servers_[node];
      faults_.inject_fault(fault, node, server.process ? server.process->get_pid() : 0);
      if (fault.action == FaultAction::kill || fault.action == FaultAction::restart) {
        server.should_start = fault.action == FaultAction::restart;
      }
      if (server.process) {
        inject_process_fault(fault.action, server);
      }
    });
  }

  // A restart of a running server is a crash, unless the server is already leaving.
  static void inject_process_fault(FaultAction action, Server& server) {
    if (action == FaultAction::kill || (action == FaultAction::restart && !server.is_leaving)) {
      server.process->send_signal(SIGKILL);
    } else if (action == FaultAction::pause || action == FaultAction::resume) {
      server.is_paused = action == FaultAction::pause;
      server.process->send_signal(server.is_paused ? SIGSTOP : SIGCONT);
    } else if (action == FaultAction::leave) {
      server.is_leaving = true;
      server.process->request_stop();
    }
  }

  void drain_orders() {
    inject_fault({FaultAction::heal, get_all_nodes(plan_.node_count)});
    wait_for_servers(kDrainTimeout, [](const Server& server) {
      return !server.is_available() || server.process->get_unanswered_count() == 0;
    });
    NodeMask asked_nodes = 0;
    for (NodeId node = 0; node < plan_.node_count; ++node) {
      if (servers_[node].is_available()) {
        servers_[node].process->add_order({.type = ticketing::OrderType::get_statistics});
        asked_nodes |= get_node_bit(node);
      }
    }
    wait_for_servers(kDrainTimeout, [&](const Server& server) {
      return (asked_nodes & get_node_bit(&server - servers_.data())) == 0 || server.statistics;
    });
  }

  void restart_all_servers() {
    const NodeMask nodes = get_all_nodes(plan_.node_count);
    inject_fault({FaultAction::kill, nodes});
    require_servers("exit", [](const Server& server) { return !server.process; });
    inject_fault({FaultAction::restart, nodes});
    require_servers("become ready", &Server::is_available);
  }

  void stop_all_servers() {
    inject_fault({FaultAction::leave, get_all_nodes(plan_.node_count)});
    require_servers("leave", [](const Server& server) { return !server.process; });
  }

  nlohmann::json make_load_report() const {
    const Options& options = plan_.options;
    nlohmann::json report = {
        {"workload", kWorkloadNames.at(static_cast<std::size_t>(options.workload))},
        {"backend", kBackendNames.at(static_cast<std::size_t>(options.backend))},
        {"nodes", plan_.node_count},
        {"sessions", plan_.get_sessions_per_node(plan_.node_count) * plan_.node_count},
        {"trains", plan_.resource_count},
        {"pages_through_disk", options.moves_pages_through_disk},
        {"seed", options.seed},
        {"settings", options.config_settings},
        {"eviction_count", evicted_servers_.size()}};
    buyers_.add_results(report);
    const auto add_count = [&](const char* key, std::uint64_t count) {
      report[key] = report.value(key, std::uint64_t{0}) + count;
    };
    for (const Server& server : servers_) {
      const auto statistics = server.statistics.value_or(ticketing::ServerStatistics());
      add_count("page_received_count", statistics.cache.received_count);
      add_count("page_read_count", statistics.cache.read_count);
      add_count("page_write_count", statistics.cache.write_count);
      add_count("checkpoint_count", statistics.checkpoint_count);
    }
    return report;
  }

  void add_audit(nlohmann::json& report) const {
    setenv("INTERLOCK_LOG_LEVEL", "error", /*replace=*/0);  // The audit joins from this process.
    const ticketing::AuditResult audit =
        ticketing::demo::audit_cluster(plan_.work_directory, plan_.options.voter_count != 1,
                                       buyers_.get_confirmed_bookings(), buyers_.get_end_page());
    report["audit"] = {{"confirmed_count", buyers_.get_confirmed_bookings().size()},
                       {"unconfirmed_ticket_count", audit.unconfirmed_ticket_count},
                       {"damaged_confirmed_count", audit.damaged_confirmed_count},
                       {"double_sold_seat_count", audit.double_sold_seat_count},
                       {"partial_unconfirmed_count", audit.partial_unconfirmed_count}};
    report["violation_count"] = audit.count_errors();
  }

  const Plan& plan_;
  LocalStorage storage_;
  SharedRunState state_;
  EnvironmentFaults faults_;
  Buyers buyers_;
  std::vector<Server> servers_;
  std::set<Incarnation> evicted_servers_;
};

}  // namespace

nlohmann::json run_durable_booking(const Plan& plan) {
  return std::make_unique<BookingRun>(plan)->run_sale();
}

}  // namespace interlock::bench
