// Sessions that issue random operations, slowly most of the time and in bursts around faults.
#pragma once

#include "simulator/scenario/client.hpp"
#include "simulator/scenario/workload_profile.hpp"

namespace interlock::simulator {

class Workload : private ClusterObserver {
 public:
  // Starts at once.
  Workload(CheckedCluster& cluster, Client& client, Random& random, WorkloadProfile profile);

  // Returns the expected duration of the burst.
  Duration start_burst();
  // Issues about one operation per millisecond, or more, for `duration`.
  void raise_rate(Duration duration) {
    high_rate_end_time_ = cluster_.get_scheduler().get_time() + duration;
  }
  // The workload releases `lock` some time later.
  void add_cached_lock(ClientLock& lock) { cached_locks_.push_back(&lock); }
  // Whether the deadlock oracle has room for another pending request.
  bool can_add_request(std::size_t count = 1) const;
  // Stops making requests, and runs the simulation until each transaction has ended. Cancels
  // nothing, so it throws Violation if a request never ends.
  void drain_sessions();

 private:
  // The parts of the session's current transaction.
  using Session = std::vector<ClientTransaction*>;

  void handle_epoch_change(NodeId node, const View& view) override;

  void schedule_step();
  void run_session_step(Session& session);
  void run_cached_lock_step();
  void run_drain_step();
  void run_operation(Operation operation, Session& session, ClientTransaction& part);
  void run_lock_operation(Operation operation, ClientLock& lock);
  void request_lock(Operation operation, ClientTransaction& part);
  void request_ordered_locks(ClientTransaction& part);
  void scan_names(ClientTransaction& part);
  void attach_cached_lock(ClientTransaction& part);
  void roll_back(ClientTransaction& part);
  void convert_lock(ClientLock& lock);
  void release_lock(ClientLock& lock);
  void end_session(Session& session);
  // Calls `operation` after the duration of a disk write, unless `owner` has stopped by then.
  void defer_operation(MemberId owner, const std::function<void()>& operation);
  void stage_value(ClientLock& lock);
  void remove_ended_objects();

  const NameProfile& draw_name(NodeId node);
  const NameProfile& get_usable_name(NodeId node, std::size_t index) const;
  const NameProfile& get_name_profile(const ClientLock& lock) const;
  Mode draw_mode(const NameProfile& name);
  RequestOptions draw_request_options();
  ReleaseOptions draw_release_options();
  std::optional<NodeId> draw_active_node();

  CheckedCluster& cluster_;
  Client& client_;
  Random& random_;
  WorkloadProfile profile_;
  std::vector<Session> sessions_;
  std::vector<ClientLock*> cached_locks_;
  const ClientLock* stale_lock_ = nullptr;
  TrueTime high_rate_end_time_{};
  std::uint32_t burst_step_count_ = 0;
  std::uint32_t remaining_burst_count_ = 16;
  std::uint32_t timer_generation_ = 0;
  std::uint32_t affinity_shift_ = 0;
  std::uint32_t value_count_ = 0;
  std::uint32_t deferred_count_ = 0;
  bool is_draining_ = false;
};

}  // namespace interlock::simulator
