// The buyers. Keeps every ready server busy with orders for nearly the same seats, sends DDL now
// and then, restarts killed servers, and collects the confirmations.
//
// Not thread-safe. The methods throw StatusError, with `cancelled` after SIGINT or SIGTERM.
#pragma once

#include <functional>
#include <random>
#include <set>

#include "posix/signals.hpp"
#include "ticketing/demo/demo_server.hpp"

namespace ticketing::demo {

inline constexpr interlock::NodeId kServerCount = 8;
// The buyers use neither the booking IDs nor the seats below this number, and so not their pages.
inline constexpr std::uint32_t kReservedCount = 8 * kTickets.kRowsPerPage;
static_assert(kReservedCount >= kSeats.kRowsPerPage);

struct SaleStatistics {
  std::size_t confirmed_count = 0;
  std::size_t sold_out_count = 0;
  std::size_t deadlock_count = 0;
  std::size_t ddl_count = 0;
  std::size_t fault_count = 0;
  std::size_t rejoin_count = 0;
  std::set<interlock::Incarnation> evicted_servers;
  std::size_t replayed_record_count = 0;
  std::size_t rebuilt_page_count = 0;
};

class Sale {
 public:
  using Printer = std::function<void(std::string_view line)>;

  // Starts the servers.
  Sale(ServerSettings settings, interlock::posix::TerminationSignals& signals, Printer print_line);

  ServerProcess& get_server(interlock::NodeId node) { return servers_[node]; }
  const SaleStatistics& get_statistics() const { return statistics_; }
  const std::vector<Booking>& get_confirmed_bookings() const { return confirmed_bookings_; }
  // Keeps the first `count` confirmations, since a restore may have undone the later ones. Every
  // server must have been killed.
  void truncate_confirmations(std::size_t count);

  void run_for(interlock::Duration duration);
  // `description` names the condition in the error after a timeout.
  void run_until(std::string_view description, const std::function<bool()>& is_done);
  void run_until_all_ready();
  // Takes no more orders, and waits until the servers have left the cluster.
  void stop_servers();

 private:
  void run_until_all_ended();
  void run_iteration();
  void send_orders(ServerProcess& server);
  Booking make_booking();
  void handle_report(interlock::NodeId node, const Report& report);
  void handle_confirmation(const Order& order);
  void print_progress();

  const ServerSettings settings_;
  interlock::posix::TerminationSignals& signals_;
  const Printer print_line_;
  std::vector<ServerProcess> servers_;
  std::set<interlock::NodeId> joined_nodes_;
  bool is_stopping_ = false;

  std::mt19937 random_;
  BookingId next_booking_ = kReservedCount;
  interlock::MonotonicTime next_ddl_time_;
  interlock::MonotonicTime next_progress_time_;
  SaleStatistics statistics_;
  std::vector<Booking> confirmed_bookings_;
};

}  // namespace ticketing::demo
