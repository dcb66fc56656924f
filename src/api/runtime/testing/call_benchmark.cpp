// The cost of one lock and its release through each way of waiting. Three nodes run in this
// process: a master with no application thread, and a requester for each API. See
// journal/threads.md.
#include <benchmark/benchmark.h>
#include <fmt/core.h>
#include <interlock/interlock.h>
#include <poll.h>

#include <atomic>
#include <interlock/interlock.hpp>
#include <memory>

#include "cluster/local_cluster.hpp"
#include "posix/temporary_directory.hpp"

namespace interlock {
namespace {

using CNode = std::unique_ptr<interlock_node, decltype(&interlock_node_destroy)>;

CNode open_c_node(const std::filesystem::path& config_file, NodeId node_id) {
  interlock_node* node = nullptr;
  interlock_node_open(config_file.c_str(), node_id, nullptr, &node);
  return {node, interlock_node_destroy};
}

struct TestCluster {
  posix::TemporaryDirectory directory;
  std::filesystem::path config_file = get_config_file(directory.get_path());
  ClusterConfig config = *prepare_local_cluster(directory.get_path(), 3);
  ChildProcess disk = *start_disk(config_file, directory.get_path() / "disk.log");
  Node master = *Node::open(config_file, 0);
  Node requester = *Node::open(config_file, 1);
  CNode c_requester = open_c_node(config_file, 2);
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

TestCluster& get_cluster() {
  static TestCluster cluster;
  return cluster;
}

void measure_blocking_call(benchmark::State& state, NodeId home_node) {
  Node& node = get_cluster().requester;
  run_requests(state, home_node,
               [&node](const std::string& name) { return node.acquire(name, Mode::EX).is_ok(); });
}

// A hot shared lock, which the fast path grants.
void measure_delegated_lock(benchmark::State& state, bool uses_transaction) {
  Node& node = get_cluster().requester;
  for (auto iteration : state) {
    benchmark::DoNotOptimize(iteration);
    if (uses_transaction ? !node.begin_transaction()->acquire("@0/table", Mode::CW).is_ok()
                         : !node.acquire("@0/table", Mode::CW).is_ok()) {
      state.SkipWithError("a request failed");
      return;
    }
  }
  state.SetItemsProcessed(state.iterations());
}

void measure_queue(benchmark::State& state, NodeId home_node, bool uses_descriptor) {
  CompletionQueue queue = *get_cluster().requester.create_queue();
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

void measure_c_blocking_call(benchmark::State& state, NodeId home_node) {
  interlock_node* node = get_cluster().c_requester.get();
  run_requests(state, home_node, [node](const std::string& name) {
    interlock_lock* lock = nullptr;
    const interlock_status status = interlock_node_acquire(
        node, name.data(), name.size(), INTERLOCK_EX, nullptr, nullptr, nullptr, &lock);
    interlock_lock_destroy(lock);
    return status == INTERLOCK_OK;
  });
}

void measure_c_queue(benchmark::State& state, NodeId home_node) {
  interlock_queue* queue = nullptr;
  interlock_node_create_queue(get_cluster().c_requester.get(), &queue);
  run_requests(state, home_node, [queue](const std::string& name) {
    interlock_lock_id lock = 0;
    interlock_event event{};
    std::size_t event_count = 0;
    return interlock_queue_request_lock(queue, nullptr, name.data(), name.size(), INTERLOCK_EX,
                                        nullptr, nullptr, &lock) == INTERLOCK_OK &&
           interlock_queue_poll(queue, &event, sizeof event, 1, -1, &event_count) == INTERLOCK_OK &&
           event.type == INTERLOCK_EVENT_GRANTED &&
           interlock_queue_release(queue, lock, nullptr, nullptr) == INTERLOCK_OK;
  });
  interlock_queue_destroy(queue);
}

// Reports the time of each call of transaction support, with state.range(0) locks, in microseconds.
void measure_features(benchmark::State& state, bool is_attached) {
  std::optional<Node> attached_node;
  if (is_attached) {
    attached_node = *Node::attach(get_cluster().directory.get_path() / "node-1.sock");
  }
  Node& node = is_attached ? *attached_node : get_cluster().requester;
  const auto time_call = [&state](const char* counter, auto&& call) {
    const auto start_time = std::chrono::steady_clock::now();
    if (!call().is_ok()) {
      state.SkipWithError(counter);
    }
    const std::chrono::duration<double, std::micro> duration =
        std::chrono::steady_clock::now() - start_time;
    state.counters[counter] = {state.counters[counter].value + duration.count(),
                               benchmark::Counter::kAvgIterations};
  };
  std::vector<std::string> names(state.range(0));
  std::vector<LockSpecification> rows;
  rows.reserve(names.size());
  for (std::string& name : names) {
    rows.push_back({name = fmt::format("row/{}", rows.size()), Mode::PR});
  }
  const std::vector<LockSpecification> readers(rows.size(), {"@0/shared", Mode::NL});
  std::vector<LockId> locks(rows.size());
  for (auto iteration : state) {
    benchmark::DoNotOptimize(iteration);
    Transaction transaction = *node.begin_transaction();
    const LockId writer = *transaction.acquire("@0/writer", Mode::EX);
    time_call("token", [&] { return node.get_fencing_token(writer); });
    const Savepoint savepoint = *transaction.create_savepoint();
    time_call("acquire", [&] { return transaction.acquire_all(readers, locks); });
    time_call("query", [&] { return node.query_resource("@0/shared"); });
    time_call("rollback",
              [&] { return transaction.roll_back_to(savepoint, {.acknowledge = true}); });
    time_call("persist",
              [&] { return transaction.acquire_all(rows, locks, {.persistent = true}); });
    time_call("orphan", [&] { return transaction.end({.acknowledge = true, .orphan = true}); });
    time_call("list", [&] { return node.list_orphans(); });
    transaction = *node.begin_transaction();
    time_call("adopt",
              [&] { return transaction.acquire_all(rows, locks, {.adopt_orphan = true}); });
    const OrphanFilter filter{.transaction = transaction.get_id()};
    static_cast<void>(transaction.end({.acknowledge = true, .orphan = true}));
    time_call("purge", [&] { return node.purge_orphans(filter); });
  }
}

BENCHMARK_CAPTURE(measure_features, embedded, false)
    ->UseRealTime()
    ->Arg(1)
    ->Arg(1000)
    ->Arg(100'000);
BENCHMARK_CAPTURE(measure_features, attached, true)->UseRealTime()->Arg(1)->Arg(1000)->Arg(100'000);
BENCHMARK_CAPTURE(measure_delegated_lock, lock, false)->UseRealTime()->Threads(1)->Threads(8);
BENCHMARK_CAPTURE(measure_delegated_lock, transaction, true)->UseRealTime()->Threads(1)->Threads(8);
BENCHMARK_CAPTURE(measure_blocking_call, local, 1)->UseRealTime()->Threads(1)->Threads(4);
BENCHMARK_CAPTURE(measure_blocking_call, remote, 0)
    ->UseRealTime()
    ->Threads(1)
    ->Threads(8)
    ->Threads(64);
BENCHMARK_CAPTURE(measure_queue, local, 1, false)->UseRealTime();
BENCHMARK_CAPTURE(measure_queue, remote, 0, false)->UseRealTime()->Threads(1)->Threads(4);
BENCHMARK_CAPTURE(measure_queue, remote_with_descriptor, 0, true)->UseRealTime();
BENCHMARK_CAPTURE(measure_c_blocking_call, local, 2)->UseRealTime();
BENCHMARK_CAPTURE(measure_c_blocking_call, remote, 0)->UseRealTime()->Threads(1)->Threads(64);
BENCHMARK_CAPTURE(measure_c_queue, local, 2)->UseRealTime();
BENCHMARK_CAPTURE(measure_c_queue, remote, 0)->UseRealTime();

}  // namespace
}  // namespace interlock
