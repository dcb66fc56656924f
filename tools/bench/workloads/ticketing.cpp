// The ticketing transactions, and the NL locks that keep the seats live.
#include <deque>

#include "bench/clock.hpp"
#include "bench/workloads/distinct_indexes.hpp"
#include "bench/workloads/workloads.hpp"

namespace interlock::bench {
namespace {

constexpr double kTrainZipfExponent = 0.9;
constexpr double kFareUpdateRate = 10;
// The mean of a booking's 4 + 2 * 2 requests and a query's 4.
constexpr double kRequestsPerTransaction = 6;

struct SeatLayout {
  explicit SeatLayout(std::uint64_t resource_count)
      : seats_per_train(std::clamp<std::uint64_t>(resource_count, 3, 1000)),
        train_count(std::max<std::uint64_t>(resource_count / seats_per_train, 1)) {}

  std::uint64_t seats_per_train;
  std::uint64_t train_count;
};

class TicketingGenerator {
 public:
  TicketingGenerator(const SourceContext& context, double fare_update_fraction)
      : layout_(context.plan.options.resource_count),
        trains_(layout_.train_count, kTrainZipfExponent),
        fare_update_fraction_(fare_update_fraction),
        booking_id_(context.get_first_unique_number()) {}

  void operator()(Script& script, Random& random) {
    const std::uint64_t train = trains_.draw_index(random);
    if (random.draw_fraction() < fare_update_fraction_) {
      script.add_lock(Mode::EX, "fare/", train);
      script.add_think(1ms);
    } else if (random.draw_index(2) == 0) {
      add_booking(script, train, draw_seats(1 + random.draw_index(3), random));
    } else {
      add_query(script, train, draw_seats(2, random));
    }
  }

 private:
  IndexSet draw_seats(std::size_t count, Random& random) const {
    return draw_distinct_indexes(count, [&] { return random.draw_index(layout_.seats_per_train); });
  }

  void add_booking(Script& script, std::uint64_t train, const IndexSet& seats) {
    script.add_lock(Mode::EX, "tx/", booking_id_ += kMaxNodeCount);
    script.add_lock(Mode::CW, "table/seat");
    script.add_lock(Mode::CW, "table/ticket");
    script.add_lock(Mode::PR, "fare/", train);
    for (const std::uint64_t seat : seats) {
      script.add_conversion(script.add_lock(Mode::PR, "seat/", train, "/", seat), Mode::EX);
    }
    script.add_think(2ms);
  }

  static void add_query(Script& script, std::uint64_t train, const IndexSet& seats) {
    script.add_lock(Mode::CR, "table/seat");
    script.add_lock(Mode::PR, "fare/", train);
    for (const std::uint64_t seat : seats) {
      script.add_lock(Mode::PR, "seat/", train, "/", seat);
    }
    script.add_think(500us);
  }

  SeatLayout layout_;
  ZipfDistribution trains_;
  double fare_update_fraction_;
  std::uint64_t booking_id_;
};

// Sweeps the seats, and requests those that this node should hold and does not.
class ResidentSource final : public Source {
 public:
  ResidentSource(const SourceContext& context, bool is_preload)
      : context_(context), layout_(context.plan.options.resource_count), is_preload_(is_preload) {
    const WorkloadKind workload = context.plan.options.workload;
    if (workload == WorkloadKind::ticketing || workload == WorkloadKind::hot_table ||
        workload == WorkloadKind::deadlocks) {
      seat_count_ = layout_.seats_per_train * layout_.train_count;
    }
    cursor_ = seat_count_;
    needs_own_seats_ = is_preload || context.start_time > context.origin;
    if (!is_preload) {
      active_nodes_ = needs_own_seats_ ? 0 : get_all_nodes(context.plan.node_count);
    }
  }

  MonotonicTime get_next_start() const override {
    const bool has_work = cursor_ < seat_count_ || !failed_seats_.empty();
    return has_work && pending_count_ < kMaxPendingCount && next_start_ < context_.end_time
               ? next_start_
               : kNever;
  }

  bool fill_script(Script& script, MonotonicTime now) override {
    const std::optional<std::uint64_t> seat = find_next_seat();
    next_start_ = is_preload_ ? now : std::max(next_start_, now - 1ms) + kTakeoverInterval;
    if (!seat) {
      return false;
    }
    ++pending_count_;
    script.start_time = now;
    script.category = Category::setup;
    script.ownership = Ownership::resident;
    script.tag = *seat;
    script.add_lock(Mode::NL, "seat/", *seat / layout_.seats_per_train, "/",
                    *seat % layout_.seats_per_train);
    return true;
  }

  void end_script(const Script& script, bool is_committed) override {
    --pending_count_;
    if (!is_committed) {
      failed_seats_.push_back(script.tag);
    }
  }

  void update_cluster_state(const ClusterState& state, MonotonicTime now) override {
    if (std::exchange(active_nodes_, state.active_nodes) != state.active_nodes) {
      cursor_ = (active_nodes_ & get_node_bit(context_.node)) != 0 ? 0 : seat_count_;
      next_start_ = is_preload_ ? now : now + kTakeoverDelay;
      is_requested_.resize(seat_count_);
    }
  }

 private:
  static constexpr std::uint32_t kMaxPendingCount = 256;
  static constexpr std::uint64_t kMaxScanCount = 1024;
  // A takeover starts after the usual end of a recovery, at 20,000 seats a second per node.
  static constexpr Duration kTakeoverDelay = 2s;
  static constexpr Duration kTakeoverInterval = 50us;

  bool is_missing(std::uint64_t seat) const {
    Random random{context_.plan.options.seed, seat};
    const auto owner = static_cast<NodeId>(random.draw_index(context_.plan.node_count));
    if (owner == context_.node) {
      return needs_own_seats_ && !is_requested_[seat];
    }
    return (active_nodes_ & get_node_bit(owner)) == 0 &&
           select_node(active_nodes_, random.draw_bits()) == context_.node && !is_requested_[seat];
  }

  std::optional<std::uint64_t> find_next_seat() {
    for (const auto end = std::min(cursor_ + kMaxScanCount, seat_count_); cursor_ < end;) {
      if (const std::uint64_t seat = cursor_++; is_missing(seat)) {
        is_requested_[seat] = true;
        return seat;
      }
    }
    if (failed_seats_.empty()) {
      return std::nullopt;
    }
    const std::uint64_t seat = failed_seats_.front();
    failed_seats_.pop_front();
    return seat;
  }

  SourceContext context_;
  SeatLayout layout_;
  bool is_preload_;
  bool needs_own_seats_ = false;
  std::uint64_t seat_count_ = 0;
  NodeMask active_nodes_ = 0;
  std::uint64_t cursor_ = 0;
  std::vector<bool> is_requested_;
  std::deque<std::uint64_t> failed_seats_;
  std::uint32_t pending_count_ = 0;
  MonotonicTime next_start_ = kNever;
};

}  // namespace

std::unique_ptr<Source> make_ticketing_source(const SourceContext& context) {
  const double request_rate = context.plan.offered_rate;
  const double fare_update_rate = std::min(kFareUpdateRate, request_rate / 2);
  const double rate =
      (request_rate - fare_update_rate) / kRequestsPerTransaction + fare_update_rate;
  return make_open_loop(context, rate, context.plan.session_count,
                        TicketingGenerator(context, fare_update_rate / rate));
}

std::unique_ptr<Source> make_resident_source(const SourceContext& context, bool is_preload) {
  return std::make_unique<ResidentSource>(context, is_preload);
}

}  // namespace interlock::bench
