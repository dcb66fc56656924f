// Pages and commit numbers under random faults. INTERLOCK_PAGE_SEED and INTERLOCK_PAGE_SEED_COUNT
// select other seeds.
#include <gtest/gtest.h>

#include "simulator/scenario/fault_injector.hpp"
#include "simulator/scenario/page_workload.hpp"

namespace interlock::simulator {
namespace {

class PageRun {
 public:
  explicit PageRun(std::uint64_t seed) : random_(seed), options_(draw_options()) {
    if (std::getenv("INTERLOCK_PAGE_TRACE") != nullptr) {
      scheduler_.enable_trace();
    }
  }

  Coverage run_and_verify() {
    start_all_nodes();
    for (int count = random_.draw_choice({1, 2, 3, 5}); count != 0; --count) {
      workload_.set_think_time(1ms);
      scheduler_.run_for(random_.draw_duration(30ms, 60ms));
      inject_fault(draw_node());
      if (random_.draw_chance(30)) {
        scheduler_.run_for(random_.draw_duration({}, random_.draw_choice({1ms, 20ms})));
        inject_fault(draw_node());
      }
      scheduler_.run_for(20ms);
      workload_.set_think_time(random_.draw_choice({30ms, 100ms, 900ms}));
      scheduler_.run_for(random_.draw_duration({}, random_.draw_choice({100ms, 1000ms, 3000ms})));
      injector_.start_node(draw_node());
    }
    workload_.set_think_time(100ms);
    scheduler_.run_for(4s);
    start_all_nodes();
    workload_.set_think_time(5ms);
    workload_.begin_checkpoint();
    scheduler_.run_for(50ms);
    if (options_.engine.membership.has_recovery_handler &&
        !scheduler_.run_until([this] { return !has_unwritten_page(); }, 10s)) {
      throw Violation("liveness", "a node keeps an unwritten page after the checkpoint");
    }
    return cluster_.get_coverage();
  }

 private:
  ClusterOptions draw_options() {
    const Duration delay = random_.draw_choice<Duration>({50us, 300us, 3ms});
    ClusterOptions options{.node_count = random_.draw_choice({2U, 3U, 3U, 4U, 5U}),
                           .seed = random_.draw_bits(),
                           .network = {delay / random_.draw_choice({2, 50}), delay, 20}};
    EngineConfig& engine = options.engine;
    engine.membership.has_recovery_handler = random_.draw_chance(80);
    engine.membership.demotes_automatically = random_.draw_chance(70);
    engine.log_layout = {.ring_size = 128 << 10, .slot_size = 1 << 20};
    engine.slice_size = random_.draw_choice({2, 7, 1024});
    engine.limits.max_page_memory_mib = random_.draw_choice({0, 256});  // With 0, one cached page.
    engine.policy.remaster_threshold = random_.draw_choice({1, 4});
    engine.policy.delegation_threshold = random_.draw_choice({1, 8});
    engine.policy.max_release_delay = random_.draw_choice({0ms, 1ms});
    engine.token_renewal_threshold = random_.draw_choice<std::uint64_t>({50'000, 1ULL << 36});
    return options;
  }

  NodeId draw_node() { return random_.draw_index(options_.node_count); }

  void start_all_nodes() {
    // A node that is evicted meanwhile exits, and is started again.
    do {
      visit_nodes(injector_.get_all_nodes(), [this](NodeId node) { injector_.start_node(node); });
      cluster_.wait_until_stable();
    } while (std::popcount(get_running_nodes()) != static_cast<int>(options_.node_count));
  }

  NodeMask get_running_nodes() const {
    NodeMask nodes = 0;
    visit_nodes(injector_.get_all_nodes(),
                [&](NodeId node) { nodes |= cluster_.is_running(node) ? get_node_bit(node) : 0; });
    return nodes;
  }

  bool has_unwritten_page() const {
    bool has_page = false;
    visit_nodes(get_running_nodes(),
                [&](NodeId node) { has_page |= cluster_.get_engine(node).has_unwritten_page(); });
    return has_page;
  }

  void inject_fault(NodeId node) {
    const Duration duration = random_.draw_duration({}, random_.draw_choice({20ms, 400ms, 2500ms}));
    switch (random_.draw_weighted_index(std::array{30U, 15U, 12U, 6U, 6U, 6U, 8U, 4U, 4U, 3U})) {
      case 0:
        return injector_.crash_node(node, random_.draw_chance(70));
      case 1:
        return injector_.pause_node(node, duration);
      case 2:
        return injector_.cut_links(get_node_bit(node),
                                   injector_.get_all_nodes() & random_.draw_bits(),
                                   random_.draw_chance(50), duration);
      case 3:
        return injector_.leave_cluster(node);
      case 4:
        return injector_.hand_over_and_leave(node);
      case 5:
        injector_.drain_node(node);
        return scheduler_.schedule_after(duration, [=, this] { injector_.promote_node(node); });
      case 6:
        injector_.demote_node(node);
        return scheduler_.schedule_after(duration, [=, this] { injector_.promote_node(node); });
      case 7:
        return injector_.delay_links(get_node_bit(node), 30ms, duration);
      case 8:
        return injector_.stop_disk(duration, random_.draw_chance(50));
      default:
        return visit_nodes(injector_.get_all_nodes(),
                           [this](NodeId crashed) { injector_.crash_node(crashed, true); });
    }
  }

  Random random_;
  const ClusterOptions options_;
  CheckedCluster cluster_{options_};
  Scheduler& scheduler_ = cluster_.get_scheduler();
  FaultInjector injector_{cluster_, random_};
  PageWorkload workload_{cluster_, random_, options_.engine.membership.has_recovery_handler};
};

std::uint64_t read_seed_variable(const char* name, std::uint64_t default_value) {
  const char* const text = std::getenv(name);
  return text != nullptr ? std::stoull(text) : default_value;
}

TEST(PageRandomTest, NoPageIsStaleAndCommitNumbersRise) {
  const std::uint64_t first_seed = read_seed_variable("INTERLOCK_PAGE_SEED", 0);
  const std::uint64_t seed_count =
      read_seed_variable("INTERLOCK_PAGE_SEED_COUNT", INTERLOCK_PAGE_SEED_COUNT);
  std::map<std::string_view, std::uint64_t> counts;
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    try {
      for (const auto& [key, count] : PageRun(seed).run_and_verify()) {
        counts[key.second] += key.first == "page" ? count : 0;
      }
    } catch (const Violation& violation) {
      ADD_FAILURE() << "seed=" << seed << ": " << violation.what();
    }
  }
  for (const std::string_view name :
       {"current", "on_disk", "copy_or_disk", "awaits_recovery", "repaired", "written"}) {
    fmt::print("{}={}\n", name, counts[name]);
    EXPECT_GT(counts[name], 0) << name;
  }
}

}  // namespace
}  // namespace interlock::simulator
