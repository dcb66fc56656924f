// The bookings, queries and fare updates of `ticketing`.
#include "bench/clock.hpp"
#include "bench/workloads/distinct_indexes.hpp"
#include "bench/workloads/workloads.hpp"

namespace interlock::bench {
namespace {

constexpr double kTrainZipfExponent = 0.9;
constexpr double kFareUpdatesPerRegion = 10;  // Per second.
// The mean of a booking's 4 + 2 * 2 requests and a query's 4.
constexpr double kRequestsPerTransaction = 6;
// A booking that requests its locks together takes its seats in EX at once.
constexpr double kRequestsPerGroupedTransaction = 5;

double get_fare_update_rate(const Plan& plan, double request_rate) {
  return std::min(kFareUpdatesPerRegion * plan.options.region_count, request_rate / 2);
}

double get_transaction_rate(const Plan& plan, double request_rate) {
  const double fare_update_rate = get_fare_update_rate(plan, request_rate);
  const double request_count =
      plan.options.acquires_all ? kRequestsPerGroupedTransaction : kRequestsPerTransaction;
  return (request_rate - fare_update_rate) / request_count + fare_update_rate;
}

class TicketingGenerator {
 public:
  explicit TicketingGenerator(const SourceContext& context)
      : context_(context),
        layout_(context.plan.resource_count),
        trains_per_region_(layout_.train_count / context.plan.options.region_count),
        trains_(trains_per_region_, kTrainZipfExponent),
        booking_id_(context.get_first_unique_number()) {}

  void operator()(Script& script, Random& random) {
    const Plan& plan = context_.plan;
    const std::uint32_t region_count = plan.options.region_count;
    const std::uint64_t region = region_count > 1 ? random.draw_index(region_count) : 0;
    const std::uint64_t train = region * trains_per_region_ + trains_.draw_index(random);
    const double rate = plan.get_offered_rate(script.start_time - context_.origin);
    if (random.draw_fraction() <
        get_fare_update_rate(plan, rate) / get_transaction_rate(plan, rate)) {
      script.add_lock(Mode::EX, "fare/", train);
      script.add_think(1ms);
    } else if (random.draw_index(2) == 0) {
      add_booking(script, train, draw_seats(1 + random.draw_index(3), random));
    } else {
      add_query(script, train, draw_seats(2, random));
    }
    if (plan.options.acquires_all) {
      script.grouped_step_count = script.steps.size() - 1;  // All but the think step.
      script.conflict_free_step_count = 0;
    }
  }

 private:
  IndexSet draw_seats(std::size_t count, Random& random) const {
    return draw_distinct_indexes(count, [&] { return random.draw_index(layout_.seats_per_train); });
  }

  void add_booking(Script& script, std::uint64_t train, const IndexSet& seats) {
    script.add_lock(Mode::EX, "tx/", booking_id_ += kMaxNodeCount);
    script.add_lock(Mode::CW, kSeatTableName);
    script.add_lock(Mode::CW, "table/ticket");
    const bool has_ddl = context_.plan.options.workload == WorkloadKind::index_build;
    script.conflict_free_step_count = has_ddl ? 1 : script.steps.size();
    script.add_lock(Mode::PR, "fare/", train);
    for (const std::uint64_t seat : seats) {
      if (context_.plan.options.acquires_all) {
        script.add_lock(Mode::EX, "seat/", train, "/", seat);
      } else {
        script.add_conversion(script.add_lock(Mode::PR, "seat/", train, "/", seat), Mode::EX);
      }
    }
    script.add_think(2ms);
  }

  static void add_query(Script& script, std::uint64_t train, const IndexSet& seats) {
    script.add_lock(Mode::CR, kSeatTableName);
    script.conflict_free_step_count = script.steps.size();
    script.add_lock(Mode::PR, "fare/", train);
    for (const std::uint64_t seat : seats) {
      script.add_lock(Mode::PR, "seat/", train, "/", seat);
    }
    script.add_think(500us);
  }

  SourceContext context_;
  SeatLayout layout_;
  std::uint64_t trains_per_region_;
  ZipfDistribution trains_;
  std::uint64_t booking_id_;
};

}  // namespace

std::unique_ptr<Source> make_ticketing_source(const SourceContext& context) {
  return make_open_loop(context, std::bind_front(get_transaction_rate, std::cref(context.plan)),
                        context.plan.session_count, TicketingGenerator(context));
}

}  // namespace interlock::bench
