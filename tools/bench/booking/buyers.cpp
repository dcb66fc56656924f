#include "bench/booking/buyers.hpp"

#include <numeric>

#include "bench/clock.hpp"
#include "bench/report.hpp"

namespace interlock::bench {

using ticketing::ReportType;

Buyers::Buyers(const Plan& plan)
    : plan_(plan),
      generator_(plan.resource_count, plan.options.seed),
      random_({plan.options.seed, 1}),
      confirmed_counts_by_second_(std::ceil(get_seconds(plan.window_end - plan.window_start))) {}

MonotonicTime Buyers::get_next_arrival_time() const {
  return plan_.offered_rate > 0 ? next_arrival_time_ : kNever;
}

// Returns the intended start of the next order, if that is due.
std::optional<MonotonicTime> Buyers::take_arrival(MonotonicTime now) {
  const MonotonicTime start_time = plan_.offered_rate > 0 ? next_arrival_time_ : now;
  if (now < origin_ || start_time > now || now >= origin_ + plan_.load_end) {
    return std::nullopt;
  }
  if (plan_.offered_rate > 0) {
    next_arrival_time_ += make_duration(random_.draw_exponential() / plan_.offered_rate);
  }
  return start_time;
}

void Buyers::add_orders(std::span<ticketing::demo::ServerProcess* const> servers,
                        MonotonicTime now) {
  const std::size_t session_count = plan_.get_sessions_per_node(plan_.node_count);
  for (std::size_t skipped_count = 0; skipped_count < servers.size();
       next_server_ = (next_server_ + 1) % servers.size()) {
    ticketing::demo::ServerProcess* server = servers[next_server_];
    if (server == nullptr || server->get_unanswered_count() >= session_count) {
      ++skipped_count;
      continue;
    }
    const std::optional<MonotonicTime> start_time = take_arrival(now);
    if (!start_time) {
      return;
    }
    const ticketing::Booking booking = generator_.make_booking(next_server_);
    server->add_order({.booking = booking});
    start_times_.emplace(booking.id, *start_time);
    order_count_ += is_in_window(*start_time);
    skipped_count = 0;
  }
}

void Buyers::handle_answer(const ticketing::Report& report, MonotonicTime now) {
  const MonotonicTime start_time = start_times_.at(report.order.booking.id);
  start_times_.erase(report.order.booking.id);
  if (is_in_window(start_time) && report.type != ReportType::failed) {
    latencies_.record_duration(now - start_time);
    sold_out_count_ += report.type == ReportType::sold_out;
    deadlock_count_ += report.deadlock_count;
  }
  if (report.type != ReportType::confirmed) {
    return;
  }
  confirmed_bookings_.push_back(report.order.booking);
  if (is_in_window(now)) {
    const MonotonicTime window_start = origin_ + plan_.window_start;
    ++confirmed_counts_by_second_.at((now - window_start) / 1s);
    max_confirmation_gap_ =
        std::max(max_confirmation_gap_, now - std::max(last_confirmation_time_, window_start));
    last_confirmation_time_ = now;
  }
}

void Buyers::add_results(nlohmann::json& report) const {
  const Duration duration = plan_.window_end - plan_.window_start;
  const std::uint64_t confirmed_count =
      std::reduce(confirmed_counts_by_second_.begin(), confirmed_counts_by_second_.end());
  const Duration last_gap =
      std::min(duration, origin_ + plan_.window_end - last_confirmation_time_);
  report["duration_s"] = get_seconds(duration);
  report["bookings_per_s"] = static_cast<double>(confirmed_count) / get_seconds(duration);
  report["bookings_by_second"] = confirmed_counts_by_second_;
  report["booking_latency_ms"] = summarize_histogram(latencies_, 1ms);
  report["max_confirmation_gap_ms"] = 1000 * get_seconds(std::max(max_confirmation_gap_, last_gap));
  report["sold_out_count"] = sold_out_count_;
  report["deadlock_count"] = deadlock_count_;
  report["failed_count"] = order_count_ - latencies_.get_sample_count();
}

}  // namespace interlock::bench
