// One node of the benchmark, which uses the public API alone.
#include <fmt/core.h>
#include <sys/epoll.h>

#include <algorithm>
#include <deque>
#include <interlock/interlock.hpp>
#include <thread>

#include "bench/failure.hpp"
#include "bench/process_usage.hpp"
#include "load_bench/shared_state.hpp"

namespace interlock::bench::load {
namespace {

constexpr std::uint64_t kMaxPendingCount = 512;
constexpr std::uint64_t kVerifiedCount = 1000;
constexpr Duration kProbeInterval = 1ms;

WorkerState* worker_state = nullptr;

// Records the calling thread's CPU time since its previous call. Preemption does not count.
void record_step() {
  thread_local Duration start_time = read_thread_cpu_time();
  const Duration end_time = read_thread_cpu_time();
  if (const Duration step_time = end_time - std::exchange(start_time, end_time);
      worker_state != nullptr && step_time > worker_state->max_step_time.load()) {
    worker_state->max_step_time = step_time;
  }
}

// The engine grants these names without a message, so a probe waits only for its steps.
void run_probes(Node& node, NodeId id, WorkerState& state) {
  for (const std::string name = fmt::format("@{}/probe", id);;
       std::this_thread::sleep_for(kProbeInterval)) {
    const MonotonicTime start_time = read_clock();
    state.refusal_count += node.acquire(name, Mode::EX).is_ok() ? 0 : 1;
    state.max_probe_time = std::max(state.max_probe_time.load(), read_clock() - start_time);
  }
}

class Worker {
 public:
  Worker(Node& node, NodeId id, SharedState& state)
      : node_(node),
        id_(id),
        options_(state.options),
        state_(state.workers[id]),
        queue_(take_value(node.create_queue())) {}

  [[noreturn]] void run_phases() {
    for (;; std::this_thread::sleep_for(2ms)) {
      const Membership membership = node_.get_membership();
      state_.member_count = membership.is_rebuilding ? 0 : membership.members.size();
      if (const Phase phase = state_.phase; phase != Phase::none) {
        run_phase(phase);
        state_.demotion_count = node_.get_statistics().demotion_count;
        state_.own_memory_size = locks_.size() * sizeof(LockId);
        state_.phase = Phase::none;
      }
    }
  }

 private:
  void run_phase(Phase phase) {
    if (phase == Phase::load) {
      load_locks();
    } else if (phase == Phase::convert) {
      for (const Mode mode : {Mode::PR, Mode::EX}) {
        run_requests(locks_.size(), StatusCode::ok, [&](std::uint64_t index, void* context) {
          return queue_.request_conversion(locks_[index], mode, {}, context);
        });
      }
    } else if (phase == Phase::verify) {
      verify_exclusion();
    } else {
      release_locks();
    }
  }

  std::string make_lock_name(NodeId node, std::uint64_t index) const {
    return fmt::format("{:02}/{:0{}}", node, index, options_.name_size - 3);
  }

  void load_locks() {
    locks_.resize(options_.get_locks_per_node());
    run_requests(locks_.size(), StatusCode::ok, [this](std::uint64_t index, void* context) {
      Transaction* transaction = nullptr;
      if (options_.locks_per_transaction != 0) {
        if (index / options_.locks_per_transaction == transactions_.size()) {
          transactions_.push_back(take_value(node_.begin_transaction()));
        }
        transaction = &transactions_[index / options_.locks_per_transaction];
      }
      const Result<LockId> lock =
          queue_.request_lock(transaction, make_lock_name(id_, index), Mode::EX, {}, context);
      locks_[index] = lock.is_ok() ? *lock : LockId::none;
      return lock.get_status();
    });
  }

  // Try-locks a sample of the next node's names.
  void verify_exclusion() {
    run_requests(kVerifiedCount, StatusCode::conflict, [this](std::uint64_t index, void* context) {
      const std::string name =
          make_lock_name((id_ + 1) % options_.node_count, index * locks_.size() / kVerifiedCount);
      return queue_.request_lock(nullptr, name, Mode::PR, {.no_wait = true}, context).get_status();
    });
  }

  void release_locks() {
    if (transactions_.empty()) {
      for (const LockId lock : locks_) {
        require_ok(queue_.release(lock, {}, nullptr));
      }
    }
    for (Transaction& transaction : transactions_) {
      require_ok(transaction.end());
    }
    // The probe has one lock.
    for (Statistics statistics = node_.get_statistics();
         std::max(statistics.lock_count, statistics.mastered_lock_count) > 1;
         statistics = node_.get_statistics()) {
      std::this_thread::sleep_for(10ms);
    }
  }

  // Calls submit(index, context) for `count` requests, and repeats those that are refused as
  // retryable. Throws for any other outcome than `expected_status`.
  void run_requests(std::uint64_t count, StatusCode expected_status, auto&& submit) {
    std::deque<std::uint64_t> refused_indexes;
    std::uint64_t pending_count = 0;
    const auto record_outcome = [&](std::uint64_t index, StatusCode status) {
      --pending_count;
      if (status == StatusCode::retryable) {
        ++state_.refusal_count;
        refused_indexes.push_back(index);
      } else if (status != expected_status) {
        throw Failure(fmt::format("request {} ended with status={}, expected {}", index,
                                  get_status_code_name(status),
                                  get_status_code_name(expected_status)));
      }
    };
    const auto start_request = [&](std::uint64_t index) {
      ++pending_count;
      const Status status = submit(index, std::bit_cast<void*>(index));
      if (!status.is_ok()) {
        record_outcome(index, status.get_code());
      }
    };
    std::array<Event, kMaxPendingCount> events;
    for (std::uint64_t next_index = 0;
         next_index < count || pending_count != 0 || !refused_indexes.empty();) {
      std::ranges::for_each(std::exchange(refused_indexes, {}), start_request);
      while (next_index < count && pending_count + refused_indexes.size() < kMaxPendingCount) {
        start_request(next_index++);
      }
      for (const Event& event : std::span(events).first(queue_.poll(events, kProbeInterval))) {
        if (event.type == EventType::fenced) {
          throw Failure("the node was fenced: " + node_.get_status().reason);
        }
        if (event.type == EventType::granted || event.type == EventType::failed) {
          record_outcome(std::bit_cast<std::uint64_t>(event.context), event.status);
        }
      }
    }
  }

  Node& node_;
  const NodeId id_;
  const Options options_;
  WorkerState& state_;
  CompletionQueue queue_;
  std::vector<LockId> locks_;
  std::vector<Transaction> transactions_;
};

}  // namespace

void run_worker(const std::filesystem::path& config_file, NodeId id, SharedState& state) try {
  worker_state = &state.workers[id];
  Node& node = *new Node(take_value(Node::open(config_file, id)));  // The probes never end.
  std::thread(run_probes, std::ref(node), id, std::ref(state.workers[id])).detach();
  Worker(node, id, state).run_phases();
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  std::_Exit(1);  // Static destructors would run under the node's threads.
}

}  // namespace interlock::bench::load

// Replaces the C library's function, which the engine calls once in each step of its event loop.
extern "C" [[gnu::visibility("default")]] int epoll_wait(int descriptor, epoll_event* events,
                                                         int max_count, int timeout_ms) {
  interlock::bench::load::record_step();
  return ::epoll_pwait(descriptor, events, max_count, timeout_ms, nullptr);
}
