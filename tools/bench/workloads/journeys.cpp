// Bookings of one seat between two stations, as one range lock or as one lock for each leg.
#include "bench/clock.hpp"
#include "bench/workloads/distinct_indexes.hpp"
#include "bench/workloads/workloads.hpp"

namespace interlock::bench {
namespace {

constexpr std::uint64_t kStationCount = 12;
constexpr double kJourneyZipfExponent = 0.9;

}  // namespace

std::unique_ptr<Source> make_journey_source(const SourceContext& context) {
  const SeatLayout layout(context.plan.resource_count);
  const auto generate = [layout,
                         trains = ZipfDistribution(layout.train_count, kJourneyZipfExponent),
                         has_ranges = context.plan.options.workload == WorkloadKind::journeys](
                            Script& script, Random& random) {
    const std::uint64_t train = trains.draw_index(random);
    const std::uint64_t seat = random.draw_index(layout.seats_per_train);
    const auto stations =
        draw_distinct_indexes(2, [&random] { return random.draw_index(kStationCount); });
    const auto [origin, destination] = std::ranges::minmax(stations);
    if (has_ranges) {
      script.range_begin = origin;
      script.range_end = destination;
      script.add_lock(Mode::EX, "seat/", train, "/", seat);
    } else {
      for (std::uint64_t leg = origin; leg < destination; ++leg) {
        script.add_lock(Mode::EX, "seat/", train, "/", seat, "/", leg);
      }
    }
    script.add_think(2ms);
  };
  return make_closed_loop(context, context.plan.session_count, generate);
}

}  // namespace interlock::bench
