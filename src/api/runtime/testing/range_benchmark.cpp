// The CPU time of one lock and its release, summed over three nodes in this process, while another
// node holds many plain locks, or many ranges of one resource. See docs/performance.md.
#include <benchmark/benchmark.h>
#include <fmt/core.h>

#include <interlock/interlock.hpp>

#include "cluster/local_cluster.hpp"
#include "posix/temporary_directory.hpp"

namespace interlock {
namespace {

constexpr std::int64_t kWindowSize = 512;

enum class LockKind : std::uint8_t { plain, integer_range, text_range };

struct RangeCluster {
  explicit RangeCluster(LockKind lock_kind) : kind(lock_kind) {}

  // Locks with different indexes do not conflict. Node 0 is their master.
  bool request_lock(CompletionQueue& queue, std::int64_t index) const {
    const auto make_text_key = [](std::int64_t key) { return fmt::format("customer/{:012}", key); };
    if (kind == LockKind::plain) {
      return queue.request_lock(nullptr, fmt::format("@0/{}", index), Mode::EX, {}, nullptr)
          .is_ok();
    }
    const KeyRange range = kind == LockKind::integer_range
                               ? make_integer_range(4 * index, 4 * index + 3)
                               : KeyRange{make_text_key(4 * index), make_text_key(4 * index + 3)};
    return queue.request_range(nullptr, "@0/table", range, Mode::EX, {}, nullptr).is_ok();
  }

  // Requests kWindowSize locks, and waits for their grants.
  bool run_window(CompletionQueue& queue, bool is_released, const auto& get_index) const {
    for (std::int64_t count = 0; count < kWindowSize; ++count) {
      if (!request_lock(queue, get_index())) {
        return false;
      }
    }
    std::array<Event, kWindowSize> events;
    for (std::int64_t granted_count = 0; granted_count < kWindowSize;) {
      for (const Event& event :
           std::span(events).first(queue.poll(events, std::chrono::seconds(1)))) {
        if (event.type == EventType::failed) {
          return false;
        }
        granted_count += event.type == EventType::granted ? 1 : 0;
        if (event.type == EventType::granted && is_released &&
            !queue.release(event.lock, {}, nullptr).is_ok()) {
          return false;
        }
      }
    }
    return true;
  }

  LockKind kind;
  posix::TemporaryDirectory directory;
  std::filesystem::path config_file = get_config_file(directory.get_path());
  ClusterConfig config = *prepare_local_cluster(directory.get_path(), 3);
  ChildProcess disk = *start_disk(config_file, directory.get_path() / "disk.log");
  std::array<Node, 3> nodes{*Node::open(config_file, 0), *Node::open(config_file, 1),
                            *Node::open(config_file, 2)};
};

// The arguments are the requesting node and the number of held locks. Each request lies in a random
// gap between two of those.
void measure_requests(benchmark::State& state, LockKind kind) {
  RangeCluster cluster(kind);
  const std::int64_t held_count = state.range(1);
  CompletionQueue holder_queue = *cluster.nodes[0].create_queue();
  CompletionQueue queue = *cluster.nodes[state.range(0)].create_queue();
  bool is_ok = true;
  // An odd multiplier visits each index of a power of two once.
  std::int64_t step = 0;
  const auto draw_index = [&] { return ++step * 0x9e3779b1 % (std::int64_t{1} << 20); };
  for (std::int64_t count = 0; is_ok && count < held_count; count += kWindowSize) {
    is_ok = cluster.run_window(holder_queue, false, [&] { return 2 * draw_index(); });
  }
  while (is_ok && state.KeepRunningBatch(kWindowSize)) {
    is_ok = cluster.run_window(queue, true, [&] { return 2 * draw_index() + 1; });
  }
  if (!is_ok) {
    state.SkipWithError("a request failed");
  }
}

void configure_runs(benchmark::internal::Benchmark* benchmark) {
  benchmark->ArgNames({"node", "held"})->ArgsProduct({{0, 1}, {0, 1 << 20}});
  benchmark->MeasureProcessCPUTime()->Iterations(1 << 20);
}

BENCHMARK_CAPTURE(measure_requests, plain, LockKind::plain)->Apply(configure_runs);
BENCHMARK_CAPTURE(measure_requests, integer_range, LockKind::integer_range)->Apply(configure_runs);
BENCHMARK_CAPTURE(measure_requests, text_range, LockKind::text_range)->Apply(configure_runs);

}  // namespace
}  // namespace interlock
