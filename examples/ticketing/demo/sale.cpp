#include "ticketing/demo/sale.hpp"

#include <fmt/core.h>
#include <poll.h>

#include <algorithm>
#include <numeric>

namespace ticketing::demo {
namespace {

using namespace std::chrono_literals;
using interlock::StatusCode;
using Clock = std::chrono::steady_clock;

constexpr auto kPollInterval = 20ms;
constexpr auto kDdlInterval = 700ms;
constexpr auto kProgressInterval = 1s;
constexpr auto kConditionTimeout = 90s;
// A buyer chooses among this many seats. The range moves on by one seat with each order.
constexpr std::size_t kChoiceCount = 40;
constexpr std::size_t kSessionsPerServer = 4;
constexpr BookingId kMaxBookingCount = 400'000;

}  // namespace

Sale::Sale(ServerSettings settings, interlock::posix::TerminationSignals& signals,
           Printer print_line)
    : settings_(std::move(settings)),
      signals_(signals),
      print_line_(std::move(print_line)),
      next_progress_time_(Clock::now() + kProgressInterval) {
  for (interlock::NodeId node = 0; node < kServerCount; ++node) {
    servers_.push_back(start_server(settings_, node));
  }
}

void Sale::truncate_confirmations(std::size_t count) {
  // The sockets of the killed servers may still hold confirmations.
  is_stopping_ = true;
  run_until_all_ended();
  is_stopping_ = false;
  confirmed_bookings_.resize(count);
  statistics_.confirmed_count = count;
}

void Sale::run_for(interlock::Duration duration) {
  for (const auto end_time = Clock::now() + duration; Clock::now() < end_time;) {
    run_iteration();
  }
}

void Sale::run_until(std::string_view description, const std::function<bool()>& is_done) {
  const auto deadline = Clock::now() + kConditionTimeout;
  while (!is_done()) {
    if (Clock::now() > deadline) {
      throw StatusError({StatusCode::timeout, fmt::format("timeout after {} s while waiting for {}",
                                                          kConditionTimeout.count(), description)});
    }
    run_iteration();
  }
}

void Sale::run_until_all_ready() {
  run_until("every server to join", [&] {
    return std::all_of(servers_.begin(), servers_.end(), std::mem_fn(&ServerProcess::is_ready));
  });
}

void Sale::stop_servers() {
  is_stopping_ = true;
  std::for_each(servers_.begin(), servers_.end(), std::mem_fn(&ServerProcess::request_stop));
  run_until_all_ended();
}

void Sale::run_until_all_ended() {
  run_until("every server to end", [&] {
    return std::all_of(servers_.begin(), servers_.end(), std::mem_fn(&ServerProcess::has_ended));
  });
}

void Sale::run_iteration() {
  if (signals_.wait_for_signal(0s)) {
    throw StatusError({StatusCode::cancelled, "interrupted by a signal"});
  }
  std::array<pollfd, kServerCount> descriptors{};
  for (interlock::NodeId node = 0; node < kServerCount; ++node) {
    ServerProcess& server = servers_[node];
    if (server.has_ended() && !is_stopping_) {
      server = start_server(settings_, node);
    }
    send_orders(server);
    descriptors[node] = {.fd = server.get_socket(), .events = POLLIN};
  }
  poll(descriptors.data(), descriptors.size(), kPollInterval.count());
  for (interlock::NodeId node = 0; node < kServerCount; ++node) {
    for (const Report& report : servers_[node].receive_reports()) {
      handle_report(node, report);
    }
  }
  print_progress();
}

void Sale::send_orders(ServerProcess& server) {
  while (!is_stopping_ && server.is_ready() && server.get_unanswered_count() < kSessionsPerServer &&
         next_booking_ < kMaxBookingCount) {
    if (Clock::now() >= next_ddl_time_) {
      next_ddl_time_ = Clock::now() + kDdlInterval;
      server.add_order({.type = OrderType::alter_schema});
    } else {
      server.add_order({.type = OrderType::sell_seats, .booking = make_booking()});
    }
  }
  server.send_orders();
}

// The seats are in random order, so that deadlocks also span several seats.
Booking Sale::make_booking() {
  Booking booking = {.id = next_booking_++,
                     .seat_count = std::uniform_int_distribution<std::uint32_t>(1, 3)(random_)};
  std::array<SeatId, kChoiceCount> choices{};
  std::iota(choices.begin(), choices.end(), booking.id);
  std::shuffle(choices.begin(), choices.end(), random_);
  std::copy_n(choices.begin(), booking.seat_count, booking.seats.begin());
  return booking;
}

void Sale::handle_report(interlock::NodeId node, const Report& report) {
  statistics_.deadlock_count += report.deadlock_count;
  switch (report.type) {
    case ReportType::confirmed:
      return handle_confirmation(report.order);
    case ReportType::sold_out:
      ++statistics_.sold_out_count;
      return;
    case ReportType::failed:
    case ReportType::statistics:
      return;
    case ReportType::ready:
      if (!joined_nodes_.insert(node).second) {
        ++statistics_.rejoin_count;
        print_line_(fmt::format("server {} has rejoined", node));
      }
      return;
    case ReportType::server_fenced:
      if (statistics_.evicted_servers.insert(report.incarnation).second) {
        print_line_(fmt::format("server {} is evicted and fenced", report.incarnation.node));
      }
      return;
    case ReportType::server_recovered:
      statistics_.replayed_record_count += report.recovery.replayed_record_count;
      statistics_.rebuilt_page_count += report.recovery.rebuilt_page_count;
      return print_line_(
          fmt::format("server {} recovered server {}: {} log records replayed, {} pages rebuilt",
                      node, report.incarnation.node, report.recovery.replayed_record_count,
                      report.recovery.rebuilt_page_count));
    case ReportType::fault_injected:
      ++statistics_.fault_count;
      return servers_[node].mark_unavailable();
  }
}

void Sale::handle_confirmation(const Order& order) {
  if (order.type == OrderType::alter_schema) {
    ++statistics_.ddl_count;
  } else {
    ++statistics_.confirmed_count;
    confirmed_bookings_.push_back(order.booking);
  }
}

void Sale::print_progress() {
  if (Clock::now() < next_progress_time_) {
    return;
  }
  next_progress_time_ = Clock::now() + kProgressInterval;
  print_line_(fmt::format(
      "  {} servers up, {:>6} bookings, {:>6} sold out, {:>5} deadlocks retried, {:>2} DDL",
      std::count_if(servers_.begin(), servers_.end(), std::mem_fn(&ServerProcess::is_ready)),
      statistics_.confirmed_count, statistics_.sold_out_count, statistics_.deadlock_count,
      statistics_.ddl_count));
}

}  // namespace ticketing::demo
