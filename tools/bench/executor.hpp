#pragma once

#include <deque>
#include <queue>

#include "bench/backends/backend.hpp"
#include "bench/meter.hpp"
#include "history/history_writer.hpp"

namespace interlock::bench {

// Runs all of a node's sessions as state machines on one thread, measures them, and records their
// history. The caller alternates poll_events() and run_sessions(). Not thread-safe.
//
// A step costs O(1), or O(log sessions) for a think step, and allocates nothing once the buffers
// have grown. Memory is proportional to the peak number of running transactions.
class Executor {
 public:
  // `history` may be null. The references must outlive the executor.
  Executor(const SourceContext& context, SourceList sources, Backend& backend, Results& results,
           history::HistoryWriter* history);

  void update_cluster_state(const ClusterState& state);

  // Waits until an event arrives, a step or start is due, or `max_timeout` has passed. Returns the
  // events, which stay valid until the next call.
  std::span<const Event> poll_events(Duration max_timeout);
  // Handles those events, and a bounded number of due think steps and starts, as one batch.
  void run_sessions();
  // Aborts the running transactions, and counts them and the overdue ones as unfinished.
  void abandon_transactions();

  // The latest reading of the clock.
  MonotonicTime get_time() const { return now_; }
  // The latest end of a request, or of a think step, which may be in the future.
  MonotonicTime get_progress_time() const { return progress_time_; }
  bool has_running_transaction() const { return free_sessions_.size() < sessions_.size(); }
  bool is_drained() const { return !has_running_transaction() && get_next_start() == kNever; }
  bool is_fenced() const { return is_fenced_; }
  std::uint64_t get_request_count() const { return meter_.get_request_count(); }
  // A lower bound on the resident bytes of the sessions.
  std::uint64_t get_memory_size() const { return memory_size_; }

 private:
  struct Session {
    Script script;
    Source* source = nullptr;  // Null while the session is free.
    Transaction transaction;
    TransactionId transaction_id;
    bool has_transaction = false;
    std::uint32_t step_index = 0;
    std::vector<LockId> locks;  // By the index of the requesting step; none unless held or pending.
    MonotonicTime step_start_time;
    Duration think_time{};
    std::uint64_t buffer_size = 0;  // Its part of memory_size_.
  };

  struct Timer {
    MonotonicTime deadline;
    Session* session = nullptr;

    bool operator<(const Timer& other) const { return deadline > other.deadline; }
  };

  MonotonicTime get_next_start() const;
  void handle_events();
  void expire_timers();
  void start_transactions();
  Session* fill_session(Source& source);
  void assign_unique_names(Script& script);
  void begin_transaction(Session& session);
  void run_steps(Session& session);
  StatusCode request_lock(Session& session, const Step& step);
  StatusCode request_conversion(Session& session, const Step& step);
  void release_lock(Session& session, std::uint32_t lock_step_index);
  void start_think(Session& session, MonotonicTime deadline);
  void complete_request(Session& session, StatusCode status);
  void commit_transaction(Session& session);
  StatusCode release_locks(Session& session);
  void end_transaction(Session& session, StatusCode status);
  void free_session(Session& session, bool is_committed);

  const Plan& plan_;
  SourceList sources_;
  Backend& backend_;
  Node* const node_;
  Meter meter_;
  history::HistoryWriter* const history_;

  std::deque<Session> sessions_;
  std::vector<Session*> free_sessions_;
  std::priority_queue<Timer> timers_;
  std::array<Event, 256> event_buffer_;
  std::span<const Event> events_;

  MonotonicTime now_;
  MonotonicTime progress_time_;
  std::uint64_t unique_number_;
  std::uint64_t memory_size_ = 0;
  bool is_fenced_ = false;
};

}  // namespace interlock::bench
