// One node of the benchmark, which uses the public API alone.
#include <deque>
#include <functional>
#include <interlock/interlock.hpp>
#include <random>
#include <thread>

#include "prepared_bench/shared_state.hpp"

namespace interlock::bench::prepared {
namespace {

constexpr std::size_t kLoadConcurrency = 64;
constexpr Duration kProbeInterval = 1ms;

// It has 20 bytes. `kind` keeps the phases apart.
std::string make_lock_name(char kind, NodeId node, std::uint64_t transaction, std::uint32_t index) {
  return fmt::format("{}/{:02}/{:011}/{:03}", kind, node, transaction, index);
}

std::string make_global_id(char kind, NodeId node, std::uint64_t transaction) {
  return fmt::format("{}/{:02}/{:011}", kind, node, transaction);
}

void run_probes(Node& node, WorkerState& state) {
  const Incarnation incarnation = node.get_incarnation();
  for (std::uint64_t index = 0;; ++index, std::this_thread::sleep_for(kProbeInterval)) {
    const std::string name = fmt::format("probe/{}/{}", incarnation.number, index);
    const MonotonicTime start_time = read_clock();
    for (Status status; !(status = node.acquire(name, Mode::EX).get_status()).is_ok();) {
      if (status.get_code() != StatusCode::retryable) {
        require_ok(status);
      }
      ++state.refusal_count;
      std::this_thread::sleep_for(kProbeInterval);
    }
    const MonotonicTime now = read_clock();
    state.first_grant_time = std::min(state.first_grant_time.load(), now);
    state.max_probe_time = std::max(state.max_probe_time.load(), now - start_time);
    state.last_probe_start_time = start_time;
  }
}

class Worker {
 public:
  Worker(Node& node, NodeId id, SharedState& state)
      : node_(node),
        id_(id),
        options_(state.options),
        state_(state.workers[id]),
        queue_(require_value(node.create_queue())) {}

  [[noreturn]] void run_commands() {
    for (;; std::this_thread::sleep_for(2ms)) {
      const Membership membership = node_.get_membership();
      state_.member_count = membership.is_rebuilding || !membership.unrecovered.empty()
                                ? 0
                                : membership.members.size();
      command_ = state_.command;
      if (command_ == Command::none) {
        continue;
      }
      state_.latencies = {};
      if (command_ == Command::load) {
        load_transactions();
      } else if (command_ == Command::verify) {
        verify_transactions();
      } else {
        run_arrivals();
      }
      state_.end_time = read_clock();
      state_.command = Command::none;
    }
  }

 private:
  // A transaction, or a durable write.
  struct Job {
    std::uint64_t number = 0;
    Transaction transaction;
    std::uint32_t pending_lock_count = 0;
    MonotonicTime start_time;  // Of the prepare or the write.
  };

  char get_kind() const { return command_ == Command::load ? 'r' : 't'; }

  void load_transactions() {
    for (std::uint64_t number = 0; number < options_.get_transactions_per_node(); ++number) {
      while (jobs_.size() - free_jobs_.size() >= kLoadConcurrency) {
        handle_events(1s);
      }
      start_job(number);
    }
    finish_jobs();
  }

  // Poisson arrivals, whatever the latency.
  void run_arrivals() {
    std::mt19937_64 random(id_);
    std::exponential_distribution interval_s(options_.prepares_per_s / options_.node_count);
    MonotonicTime arrival_time = read_clock();
    const MonotonicTime end_time = arrival_time + make_duration(options_.duration_s);
    for (std::uint64_t number = 0; arrival_time < end_time; ++number) {
      do {
        handle_events(std::max(arrival_time - read_clock(), Duration()));
      } while (read_clock() < arrival_time);
      start_job(number);
      arrival_time += make_duration(interval_s(random));
    }
    finish_jobs();
  }

  void start_job(std::uint64_t number) {
    if (free_jobs_.empty()) {
      free_jobs_.push_back(&jobs_.emplace_back());
    }
    Job& job = *free_jobs_.back();
    free_jobs_.pop_back();
    job.number = number;
    if (command_ == Command::write_durably) {
      // After the first 64, a node's writes allocate no blocks.
      job.start_time = read_clock();
      require_ok(queue_.write_disk((std::uint64_t{id_} * 64 + number % 64) * block_.size(), block_,
                                   /*is_durable=*/true, &job));
      return;
    }
    job.transaction = require_value(node_.begin_transaction());
    job.pending_lock_count = options_.locks_per_transaction;
    for (std::uint32_t index = 0; index < options_.locks_per_transaction; ++index) {
      require_value(queue_.request_lock(
          &job.transaction, make_lock_name(get_kind(), id_, number, index), Mode::EX, {}, &job));
    }
  }

  void handle_events(Duration timeout) {
    std::array<Event, 256> events;
    for (const Event& event : std::span(events).first(queue_.poll(events, timeout))) {
      if (event.status != StatusCode::ok) {
        throw std::runtime_error(fmt::format("an operation ended with {}, cause {}",
                                             get_status_code_name(event.status),
                                             get_retry_cause_name(event.retry_cause)));
      }
      Job& job = *static_cast<Job*>(event.context);
      if (event.type == EventType::granted && --job.pending_lock_count == 0) {
        job.start_time = read_clock();
        require_ok(queue_.prepare_transaction(job.transaction,
                                              make_global_id(get_kind(), id_, job.number), &job));
      } else if (event.type == EventType::prepared || event.type == EventType::disk_completed) {
        state_.latencies.record_duration(read_clock() - job.start_time);
        end_job(job);
      }
    }
  }

  void end_job(Job& job) {
    if (command_ == Command::load && !options_.leaves_orphans) {
      resident_transactions_.push_back(std::move(job.transaction));
    } else if (command_ != Command::write_durably) {
      require_ok(
          queue_.end_transaction(job.transaction, {.orphan = command_ == Command::load}, nullptr));
    }
    free_jobs_.push_back(&job);
  }

  void finish_jobs() {
    while (free_jobs_.size() != jobs_.size()) {
      handle_events(1s);
    }
  }

  // Checks the locks of about 1,000 transactions.
  void verify_transactions() {
    const auto transactions = require_value(node_.list_prepared_transactions());
    const std::uint64_t count_per_node = options_.get_transactions_per_node();
    if (transactions.size() != count_per_node * options_.node_count) {
      throw std::runtime_error(fmt::format("{} transactions are prepared, not {}",
                                           transactions.size(),
                                           count_per_node * options_.node_count));
    }
    for (std::size_t index = 0; index < transactions.size(); ++index) {
      const auto node = static_cast<NodeId>(index / count_per_node);
      const std::string global_id = make_global_id('r', node, index % count_per_node);
      const std::string name =
          make_lock_name('r', node, index % count_per_node, index % options_.locks_per_transaction);
      if (transactions[index].global_id != global_id ||
          (index % (transactions.size() / 1000 + 1) == 0 &&
           (require_value(node_.list_prepared_locks(global_id)).size() !=
                options_.locks_per_transaction ||
            node_.acquire(name, Mode::CR, {.no_wait = true}).get_status().get_code() !=
                StatusCode::conflict))) {
        throw std::runtime_error(fmt::format("transaction {} has lost a lock", global_id));
      }
    }
  }

  Node& node_;
  const NodeId id_;
  const Options options_;
  WorkerState& state_;
  CompletionQueue queue_;
  Command command_ = Command::none;
  std::deque<Job> jobs_;
  std::vector<Job*> free_jobs_;
  std::deque<Transaction> resident_transactions_;
  std::array<std::byte, 4096> block_{};
};

// Ends the process at a failure, since the other thread never returns.
void run_or_exit(const std::function<void()>& function) try {
  function();
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  std::_Exit(1);
}

}  // namespace

void run_worker(const std::filesystem::path& config_file, NodeId id, SharedState& state) {
  Node node = require_value(Node::open(config_file, id));
  const std::jthread prober(run_or_exit, [&] { run_probes(node, state.workers[id]); });
  run_or_exit([&] { Worker(node, id, state).run_commands(); });
}

}  // namespace interlock::bench::prepared
