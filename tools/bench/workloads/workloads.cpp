// The row workloads, and the composition of all.
#include "bench/workloads/workloads.hpp"

#include "bench/backends/backend.hpp"
#include "bench/clock.hpp"
#include "bench/workloads/contention.hpp"
#include "bench/workloads/distinct_indexes.hpp"
#include "bench/workloads/large_deadlocks.hpp"
#include "bench/workloads/name_encoding.hpp"
#include "bench/workloads/national.hpp"

namespace interlock::bench {
namespace {

constexpr std::uint64_t kWorkingSetSize = 5000;
constexpr std::size_t kAffinityRowCount = 4;
constexpr double kAffinityFraction = 0.9;
constexpr double kRowsZipfExponent = 0.99;
constexpr int kShardDrawCount = 1'000'000;
constexpr std::string_view kHotRowName = "row/hot";

std::unique_ptr<Source> make_affinity_source(const SourceContext& context) {
  const Plan& plan = context.plan;
  const MonotonicTime rotation_time = context.origin + (plan.window_start + plan.window_end) / 2;
  const auto generate = [node = context.node, node_count = plan.node_count, rotation_time](
                            Script& script, Random& random) {
    const NodeId own_set = node + (script.start_time >= rotation_time ? 1 : 0);
    const auto draw_row = [&] {
      const bool is_own = random.draw_fraction() < kAffinityFraction;
      const std::uint64_t set = own_set + (is_own ? 0 : 1 + random.draw_index(node_count - 1));
      return set % node_count * kWorkingSetSize + random.draw_index(kWorkingSetSize);
    };
    for (const std::uint64_t row : draw_distinct_indexes(kAffinityRowCount, draw_row)) {
      script.add_lock(Mode::EX, "row/", row);
    }
    script.add_think(1ms);
  };
  return make_open_loop(
      context, [](double request_rate) { return request_rate / kAffinityRowCount; },
      plan.session_count, generate);
}

std::unique_ptr<Source> make_thrashing_source(const SourceContext& context) {
  const auto generate = [row_count = context.plan.resource_count](Script& script, Random& random) {
    for (IndexSet rows; rows.size() < kThrashingRowCount;) {
      if (const std::uint64_t row = random.draw_index(row_count); rows.insert(row).second) {
        script.add_lock(Mode::EX, "row/", row);
      }
    }
    script.add_think(1ms);
  };
  return make_open_loop(
      context, [](double request_rate) { return request_rate / kThrashingRowCount; },
      context.plan.session_count, generate);
}

// Returns a sample of `rows` whose names are on the node's valkey_shard_count servers. It is drawn
// in advance, so that the rejected names cost the load nothing.
std::vector<std::uint32_t> draw_shard_rows(const SourceContext& context,
                                           const ZipfDistribution& rows) {
  const Plan& plan = context.plan;
  std::vector<std::uint32_t> sample;
  Random random = context.make_random(UINT64_MAX);
  for (int count = 0; count < kShardDrawCount; ++count) {
    const std::uint64_t row = rows.draw_index(random);
    const NodeId shard = get_name_shard("row/" + std::to_string(row), plan.node_count);
    if ((shard + plan.node_count - context.node) % plan.node_count <
        plan.options.valkey_shard_count) {
      sample.push_back(row);
    }
  }
  return sample;
}

std::unique_ptr<Source> make_rows_source(const SourceContext& context) {
  const Options& options = context.plan.options;
  const ZipfDistribution rows(context.plan.resource_count, kRowsZipfExponent);
  const bool is_sharded = options.backend == BackendKind::valkey && options.valkey_shard_count != 0;
  const auto generate = [rows,
                         sample = is_sharded ? draw_shard_rows(context, rows)
                                             : std::vector<std::uint32_t>(),
                         index = std::size_t{0}](Script& script, Random& random) mutable {
    script.ownership = Ownership::standalone;
    script.add_request(StepKind::try_lock, Mode::EX, "row/",
                       sample.empty() ? rows.draw_index(random) : sample[index++ % sample.size()]);
  };
  return make_closed_loop(context, context.plan.session_count, generate);
}

std::unique_ptr<Source> make_hot_row_source(const SourceContext& context) {
  return make_closed_loop(context, context.plan.session_count,
                          [](Script& script, Random&) { script.add_lock(Mode::EX, kHotRowName); });
}

std::unique_ptr<Source> make_main_source(const SourceContext& context) {
  switch (context.plan.options.workload) {
    case WorkloadKind::affinity:
      return make_affinity_source(context);
    case WorkloadKind::rows:
      return make_rows_source(context);
    case WorkloadKind::hot_row:
      return make_hot_row_source(context);
    case WorkloadKind::thrashing:
      return make_thrashing_source(context);
    case WorkloadKind::flash_sale:
      return make_inventory_source(context);
    case WorkloadKind::tpcc:
      return make_tpcc_source(context);
    case WorkloadKind::national:
      return make_national_source(context);
    case WorkloadKind::journeys:
    case WorkloadKind::journey_legs:
      return make_journey_source(context);
    case WorkloadKind::trace:
      return make_trace_source(context);
    default:
      return make_ticketing_source(context);
  }
}

SourceList make_text_sources(const SourceContext& context) {
  const Plan& plan = context.plan;
  SourceList sources;
  sources.push_back(make_main_source(context));
  if (plan.options.workload == WorkloadKind::hot_table) {
    sources.push_back(make_holder_source(context));
  }
  if (context.worker_index != 0) {
    return sources;
  }
  if (plan.options.workload == WorkloadKind::hot_table) {
    sources.push_back(make_group_source(context, make_hot_table_schedule(plan)));
  }
  if (plan.options.workload == WorkloadKind::deadlocks) {
    for (const Category category : {Category::cycle, Category::chain}) {
      sources.push_back(make_group_source(context, make_wait_group_schedule(plan, category)));
    }
  }
  if (is_large_deadlock(plan.options.workload)) {
    sources.push_back(make_group_source(context, make_large_deadlock_schedule(plan, context.node)));
  }
  if (plan.options.workload == WorkloadKind::flash_sale) {
    sources.push_back(make_group_source(context, make_flash_sale_schedule(plan)));
  }
  if (plan.options.workload == WorkloadKind::index_build) {
    sources.push_back(make_group_source(context, make_index_build_schedule(plan)));
  }
  if (has_unrelated_transactions(plan.options.workload)) {
    sources.push_back(make_unrelated_source(context));
  }
  return sources;
}

SourceList make_background_text_sources(const SourceContext& context) {
  const Plan& plan = context.plan;
  SourceList sources;
  if (plan.options.resident_mode == Mode::NL) {  // Otherwise the owner could not take them back.
    sources.push_back(make_resident_source(context, ResidentRole::takeover));
  }
  if (context.start_time > context.origin) {
    sources.push_back(make_resident_source(context, ResidentRole::rejoin));
  }
  if (!plan.faults.empty()) {
    sources.push_back(make_rebuild_probe_source(context));
  }
  return sources;
}

SourceList encode_all_names(const Plan& plan, SourceList sources) {
  for (std::unique_ptr<Source>& source : sources) {
    source = encode_source_names(plan.name_encoding, std::move(source));
  }
  return sources;
}

}  // namespace

bool has_seats(WorkloadKind workload) {
  return workload == WorkloadKind::ticketing || workload == WorkloadKind::hot_table ||
         workload == WorkloadKind::deadlocks || workload == WorkloadKind::index_build ||
         is_large_deadlock(workload);
}

std::string_view get_hot_name(WorkloadKind workload) {
  if (workload == WorkloadKind::hot_row) {
    return kHotRowName;
  }
  if (workload == WorkloadKind::hot_table) {
    return kHotTableName;
  }
  return has_seats(workload) ? kSeatTableName : "";
}

SourceList make_session_sources(const SourceContext& context) {
  return encode_all_names(context.plan, make_text_sources(context));
}

SourceList make_background_sources(const SourceContext& context) {
  return encode_all_names(context.plan, make_background_text_sources(context));
}

SourceList make_load_sources(const SourceContext& context) {
  SourceList sources = make_session_sources(context);
  if (context.worker_index == 0) {
    std::ranges::move(make_background_sources(context), std::back_inserter(sources));
  }
  return sources;
}

}  // namespace interlock::bench
