#pragma once

#include <deque>
#include <queue>

#include "bench/meter.hpp"
#include "bench/sessions/session_runner.hpp"

namespace interlock::bench {

// Runs sessions as state machines on one thread, measures them, and records their
// history.
//
// A step costs O(1), or O(log sessions) for a think step, and allocates nothing once the buffers
// have grown. Memory is proportional to the peak number of running transactions.
class Executor final : public SessionRunner {
 public:
  // `history` may be null. The references must outlive the executor.
  Executor(const SourceContext& context, SourceList sources, Backend& backend, Results& results,
           history::HistoryWriter* history);

  void update_cluster_state(const ClusterState& state) override;
  std::span<const Event> poll_events(Duration max_timeout) override;
  // Submits all its operations as one batch.
  void run_sessions() override;
  void abandon_transactions() override;

  MonotonicTime get_time() const override { return now_; }
  bool is_fenced() const override { return is_fenced_; }
  RunnerStatus get_status() const override;

 private:
  struct Session {
    Script script;
    Source* source = nullptr;  // Null while the session is free.
    Transaction transaction;
    TransactionId transaction_id;
    bool has_transaction = false;
    std::uint32_t step_index = 0;
    StatusCode group_status = StatusCode::ok;  // The first failure of its grouped requests.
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

  void handle_events();
  void expire_timers();
  void start_transactions();
  Session* fill_session(Source& source);
  void assign_unique_names(Script& script);
  void begin_transaction(Session& session);
  void run_steps(Session& session);
  StatusCode request_lock(Session& session, const Step& step);
  StatusCode request_grouped_locks(Session& session);
  void complete_grouped_request(Session& session, LockId lock, StatusCode status);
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
  std::vector<LockSpecification> grouped_specifications_;
  std::array<Event, 256> event_buffer_;
  std::span<const Event> events_;

  MonotonicTime now_;
  MonotonicTime progress_time_;
  std::uint64_t unique_number_;
  std::uint64_t memory_size_ = 0;
  bool is_fenced_ = false;
};

}  // namespace interlock::bench
