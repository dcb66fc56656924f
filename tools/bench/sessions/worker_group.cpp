// The session models `queue`, with one Executor, and `workers`.
#include <future>
#include <list>
#include <mutex>

#include "bench/clock.hpp"
#include "bench/failure.hpp"
#include "bench/sessions/executor.hpp"
#include "bench/workloads/workloads.hpp"

namespace interlock::bench {
namespace {

// An Executor on a thread of its own. One other thread calls the methods.
class WorkerThread {
 public:
  WorkerThread(const SourceContext& context, Node& node, Results& results,
               history::HistoryWriter history)
      : backend_(make_interlock_backend(node, {.receives_membership = false})),
        history_(std::move(history)),
        executor_(context, make_load_sources(context), *backend_, results, &history_),
        task_(std::async(std::launch::async, &WorkerThread::run_executor, this,
                         context.plan.get_poll_interval())) {}
  WorkerThread(const WorkerThread&) = delete;
  WorkerThread& operator=(const WorkerThread&) = delete;
  ~WorkerThread() { should_stop_ = true; }

  void update_cluster_state(const ClusterState& state) {
    const std::lock_guard lock(mutex_);
    new_state_ = state;
  }
  void abandon_transactions() { should_abandon_ = true; }
  void close_history(history::Ending ending) {
    should_stop_ = true;
    task_.get();
    require_ok(history_.close(read_clock(), ending));
  }
  RunnerStatus get_status() const {
    const std::lock_guard lock(mutex_);
    return status_;
  }

 private:
  void run_executor(Duration poll_interval) {
    for (bool is_last = false; !is_last && !executor_.is_fenced();) {
      is_last = should_stop_;
      exchange_state();
      executor_.poll_events(poll_interval);
      executor_.run_sessions();
      if (should_abandon_) {
        executor_.abandon_transactions();
      }
    }
  }

  void exchange_state() {
    const std::lock_guard lock(mutex_);
    if (const std::optional<ClusterState> state = std::exchange(new_state_, std::nullopt)) {
      executor_.update_cluster_state(*state);
      has_state_ = true;
    }
    status_ = executor_.get_status();
    status_.is_drained &= has_state_;
  }

  std::unique_ptr<Backend> backend_;
  history::HistoryWriter history_;
  Executor executor_;
  bool has_state_ = false;
  std::atomic<bool> should_abandon_ = false;
  std::atomic<bool> should_stop_ = false;
  mutable std::mutex mutex_;  // Guards the next two.
  std::optional<ClusterState> new_state_;
  RunnerStatus status_;
  std::future<void> task_;  // Its destructor joins the thread.
};

class WorkerGroup final : public SessionRunner {
 public:
  WorkerGroup(SourceContext context, Backend& backend, std::span<Results> results,
              history::HistoryWriter& history,
              const std::function<history::HistoryWriter()>& create_history)
      : executor_(context, make_load_sources(context), backend, results.front(), &history) {
    while (++context.worker_index < results.size()) {
      threads_.emplace_back(context, *backend.get_node(), results[context.worker_index],
                            create_history());
    }
  }

  void update_cluster_state(const ClusterState& state) override {
    executor_.update_cluster_state(state);
    for (WorkerThread& thread : threads_) {
      thread.update_cluster_state(state);
    }
  }
  std::span<const Event> poll_events(Duration max_timeout) override {
    return executor_.poll_events(max_timeout);
  }
  void run_sessions() override { executor_.run_sessions(); }
  void abandon_transactions() override {
    executor_.abandon_transactions();
    for (WorkerThread& thread : threads_) {
      thread.abandon_transactions();
    }
  }
  void close_histories(history::Ending ending) override {
    for (WorkerThread& thread : threads_) {
      thread.close_history(ending);
    }
  }

  MonotonicTime get_time() const override { return executor_.get_time(); }
  bool is_fenced() const override { return executor_.is_fenced(); }
  RunnerStatus get_status() const override {
    RunnerStatus total = executor_.get_status();
    for (const WorkerThread& thread : threads_) {
      const RunnerStatus status = thread.get_status();
      total.progress_time = std::max(total.progress_time, status.progress_time);
      total.request_count += status.request_count;
      total.memory_size += status.memory_size + history::WriterOptions{}.ring_size;
      total.has_running_transaction |= status.has_running_transaction;
      total.is_drained &= status.is_drained;
    }
    return total;
  }

 private:
  Executor executor_;
  std::list<WorkerThread> threads_;
};

}  // namespace

std::unique_ptr<SessionRunner> make_worker_group(
    const SourceContext& context, Backend& backend, std::span<Results> results,
    history::HistoryWriter& history,
    const std::function<history::HistoryWriter()>& create_history) {
  return std::make_unique<WorkerGroup>(context, backend, results, history, create_history);
}

}  // namespace interlock::bench
