// The cost of one lock and its release through each way of waiting. Two nodes run in this process,
// and the master has no application thread. See journal/threads.md.
#include <benchmark/benchmark.h>
#include <fmt/core.h>
#include <poll.h>

#include <atomic>
#include <interlock/interlock.hpp>

#include "cluster/local_cluster.hpp"
#include "posix/temporary_directory.hpp"

namespace interlock {
namespace {

struct TwoNodeCluster {
  posix::TemporaryDirectory directory;
  std::filesystem::path config_file = get_config_file(directory.get_path());
  ClusterConfig config = *prepare_local_cluster(directory.get_path(), 2);
  ChildProcess disk = *start_disk(config_file, directory.get_path() / "disk.log");
  Node master = *Node::open(config_file, 0);
  Node requester = *Node::open(config_file, 1);
};

// Calls lock_and_release(name) with names that `home_node` masters.
template <typename Function>
void run_requests(benchmark::State& state, NodeId home_node, Function&& lock_and_release) {
  // A name is never reused, so that its mastership does not move to the requester.
  static std::atomic<std::uint64_t> last_index = 0;
  for (auto iteration : state) {
    benchmark::DoNotOptimize(iteration);
    if (!lock_and_release(fmt::format("@{}/{}", home_node, ++last_index))) {
      state.SkipWithError("a request failed");
      return;
    }
  }
  state.SetItemsProcessed(state.iterations());
}

Node& get_requester() {
  static TwoNodeCluster cluster;
  return cluster.requester;
}

void measure_blocking_call(benchmark::State& state, NodeId home_node) {
  Node& node = get_requester();
  run_requests(state, home_node,
               [&node](const std::string& name) { return node.acquire(name, Mode::EX).is_ok(); });
}

void measure_queue(benchmark::State& state, NodeId home_node, bool uses_descriptor) {
  CompletionQueue queue = *get_requester().create_queue();
  pollfd request{uses_descriptor ? queue.get_file_descriptor() : -1, POLLIN};
  run_requests(state, home_node, [&](const std::string& name) {
    Event event;
    if (!queue.request_lock(nullptr, name, Mode::EX, {}, nullptr).is_ok()) {
      return false;
    }
    while (queue.poll({&event, 1}, std::chrono::seconds(uses_descriptor ? 0 : 1)) == 0) {
      poll(&request, 1, uses_descriptor ? -1 : 0);
    }
    return event.type == EventType::granted && queue.release(event.lock, {}, nullptr).is_ok();
  });
}

BENCHMARK_CAPTURE(measure_blocking_call, local, 1)->UseRealTime()->Threads(1)->Threads(4);
BENCHMARK_CAPTURE(measure_blocking_call, remote, 0)
    ->UseRealTime()
    ->Threads(1)
    ->Threads(8)
    ->Threads(64);
BENCHMARK_CAPTURE(measure_queue, local, 1, false)->UseRealTime();
BENCHMARK_CAPTURE(measure_queue, remote, 0, false)->UseRealTime()->Threads(1)->Threads(4);
BENCHMARK_CAPTURE(measure_queue, remote_with_descriptor, 0, true)->UseRealTime();

}  // namespace
}  // namespace interlock
