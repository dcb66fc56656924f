// The workloads of docs/benchmarks.md, as sources for one node.
#pragma once

#include "bench/workloads/arrivals.hpp"

namespace interlock::bench {

inline constexpr std::string_view kSeatTableName = "table/seat";
inline constexpr std::string_view kHotTableName = "table/hot";
inline constexpr std::string_view kHotRowPrefix = "row/hot/";
inline constexpr std::string_view kCyclePrefix = "cycle/";
inline constexpr std::uint32_t kThrashingRowCount = 3;

// Whether `workload` includes the transactions of `ticketing`.
bool has_seats(WorkloadKind workload);
// The name that `workload` requests most often, or an empty one if it has no hot table or row.
std::string_view get_hot_name(WorkloadKind workload);

// Returns every source of the plan's workload or trace, except the preload.
SourceList make_load_sources(const SourceContext& context);
// Its two parts: the transactions, and the resident locks and probes that follow a fault.
SourceList make_session_sources(const SourceContext& context);
SourceList make_background_sources(const SourceContext& context);

std::unique_ptr<Source> make_ticketing_source(const SourceContext& context);
std::unique_ptr<Source> make_journey_source(const SourceContext& context);
std::unique_ptr<Source> make_trace_source(const SourceContext& context);

struct SeatLayout {
  explicit SeatLayout(std::uint64_t resource_count)
      : seats_per_train(std::clamp<std::uint64_t>(resource_count, 3, 1000)),
        train_count(std::max<std::uint64_t>(resource_count / seats_per_train, 1)) {}

  std::uint64_t seats_per_train;
  std::uint64_t train_count;
};

// Which of the resident locks a node takes.
enum class ResidentRole : std::uint8_t {
  preload,   // Its own share, as fast as it can.
  rejoin,    // Its own share, at a limited rate.
  takeover,  // Its part of the shares of inactive nodes, after a delay and at a limited rate.
};
// The source has nothing to do in a workload without resident locks, or with a PageCache.
std::unique_ptr<Source> make_resident_source(const SourceContext& context, ResidentRole role);

// One group per DDL request: the DDL transaction, and two sets of kUpgraderCount upgraders.
inline constexpr std::uint32_t kUpgraderCount = 8;
GroupSchedule make_hot_table_schedule(const Plan& plan);
std::unique_ptr<Source> make_holder_source(const SourceContext& context);

// `category` is cycle or chain.
GroupSchedule make_wait_group_schedule(const Plan& plan, Category category);

// On node 0: one request at a time, each of which takes one round trip to another node.
std::unique_ptr<Source> make_idle_probe_source(const SourceContext& context);
// During a recovery: requests that never queue, and whose directory and master are survivors.
std::unique_ptr<Source> make_rebuild_probe_source(const SourceContext& context);

}  // namespace interlock::bench
