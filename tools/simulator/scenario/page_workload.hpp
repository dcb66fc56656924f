// A write-back cache with a log per node, and its recovery handler, on every node of a cluster.
#pragma once

#include "simulator/checks/page_checker.hpp"
#include "simulator/scenario/checked_cluster.hpp"

namespace interlock::simulator {

// Each session locks one page at a time, and reads, changes or writes it. Not thread-safe.
class PageWorkload : private ClusterObserver {
 public:
  PageWorkload(CheckedCluster& cluster, Random& random, bool has_recovery_handlers);

  // The longest delay between two operations of a session.
  void set_think_time(Duration time) { think_time_ = time; }
  // From now on, sessions write each page that they lock to the disk, and change none.
  void begin_checkpoint() { is_checkpointing_ = true; }

 private:
  using Content = PageChecker::Content;
  using Action = std::function<void()>;

  struct Session {
    MemberId member = MemberId::none;
    std::size_t page = 0;
    LockId lock = LockId::none;
    std::vector<LockId> null_locks;  // By page.
    std::function<void(bool is_granted)> handle_outcome;
  };

  void handle_event(NodeId node, const EngineEvent& event) override;
  void handle_epoch_change(NodeId node, const View& view) override;

  Session& add_session(MemberId member);
  // Runs `action` after `delay`, once the session's node runs under a valid lease.
  void schedule_step(const Session& session, Duration delay, Action action);
  template <typename Operation>
  auto call_engine(const Session& session, Operation&& operation) {
    return cluster_.call_engine(get_node(session.member), operation);
  }
  // Calls `handle_page` under the lock, or else `handle_failure`.
  void lock_page(Session& session, Mode mode, bool is_adoption, const PageCallback& handle_page,
                 const Action& handle_failure);
  void read_page(Session& session, Mode mode, const PageCallback& handle_page);
  void attach_page(Session& session, const Content& content, bool is_on_disk, const Action& next);
  void write_page(Session& session, const Content& content);
  void unlock_page(Session& session);

  void start_operation(Session& session);
  void use_page(Session& session, Mode mode, const PageResult& result);
  void finish_operation(Session& session);
  void recover_pages(Session& session, MemberId failed_member);

  CheckedCluster& cluster_;
  Random& random_;
  const std::size_t page_count_ = random_.draw_choice({1, 3, 8, 40});
  const std::size_t page_size_ = random_.draw_choice<std::size_t>({16, 16, 8192, kMaxPageSize});
  const std::uint32_t write_percent_ = random_.draw_choice({2, 10, 50});
  const std::uint32_t release_percent_ = random_.draw_choice({0, 30, 100});
  PageChecker checker_;
  std::set<MemberId> members_;
  std::deque<Session> sessions_;
  Duration think_time_ = 1ms;
  bool is_checkpointing_ = false;
};

}  // namespace interlock::simulator
