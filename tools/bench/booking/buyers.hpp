// The clients of durable-booking: they order, time the answers, and keep the confirmations. Each
// session belongs to one server, and has one order at a time. Not thread-safe.
#pragma once

#include <deque>
#include <nlohmann/json.hpp>
#include <unordered_map>

#include "bench/booking/order_generator.hpp"
#include "bench/plan.hpp"
#include "history/histogram.hpp"
#include "ticketing/demo/server_process.hpp"

namespace interlock::bench {

class Buyers {
 public:
  explicit Buyers(const Plan& plan);

  // The plan's offsets count from `origin`.
  void start_load(MonotonicTime origin) { origin_ = next_arrival_time_ = origin; }
  // kNever in a closed loop.
  MonotonicTime get_next_arrival_time() const;
  // Gives orders to the idle sessions of `servers`, which is null for each unavailable node.
  void add_orders(std::span<ticketing::demo::ServerProcess* const> servers, MonotonicTime now);
  void handle_answer(const ticketing::Report& report, MonotonicTime now);

  std::span<const ticketing::Booking> get_confirmed_bookings() const { return confirmed_bookings_; }
  ticketing::PageId get_end_page() const { return generator_.get_end_page(); }
  void add_results(nlohmann::json& report) const;

 private:
  bool is_in_window(MonotonicTime time) const {
    return time >= origin_ + plan_.window_start && time < origin_ + plan_.window_end;
  }
  std::optional<MonotonicTime> take_arrival(MonotonicTime now);

  const Plan& plan_;
  OrderGenerator generator_;
  Random random_;
  MonotonicTime origin_ = kNever;
  MonotonicTime next_arrival_time_ = kNever;
  NodeId next_server_ = 0;
  std::unordered_map<ticketing::BookingId, MonotonicTime> start_times_;  // Of unanswered orders.
  std::vector<ticketing::Booking> confirmed_bookings_;

  // Of the orders that started in the measured window.
  Histogram latencies_;
  std::uint64_t order_count_ = 0;
  std::uint64_t sold_out_count_ = 0;
  std::uint64_t deadlock_count_ = 0;
  // Of the confirmations that arrived in it.
  std::vector<std::uint64_t> confirmed_counts_by_second_;
  MonotonicTime last_confirmation_time_;
  Duration max_confirmation_gap_{};
};

}  // namespace interlock::bench
