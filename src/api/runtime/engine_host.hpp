// The engine and the event queues of one node, behind one mutex.
#pragma once

#include <atomic>
#include <condition_variable>
#include <functional>
#include <optional>
#include <stop_token>

#include "engine/engine.hpp"
#include "posix/adaptive_mutex.hpp"
#include "runtime/clock.hpp"
#include "runtime/event_router.hpp"
#include "runtime/node_log.hpp"
#include "runtime/wake_relay.hpp"

namespace interlock::detail {

// What the engine has produced for the network and the disk.
struct EngineOutput {
  struct Slice {
    NodeId node = 0;
    std::size_t size = 0;
  };

  std::optional<View> new_view;  // Applies before `bytes` are sent.
  ByteQueue bytes;               // The concatenation of `slices`.
  std::vector<Slice> slices;
  std::vector<ControlRequest> control_requests;
  std::vector<ProbeRequest> probe_requests;
  MonotonicTime deadline = kNever;  // When take_output() must next be called with runs_timers.
};

// Any thread may call the engine through a Guard. No network or disk I/O happens under the mutex:
// the IoDriver takes the engine's output, and sends it under a mutex of its own.
// Thread-safe, except that the methods under "With a Guard" need one.
class EngineHost {
 public:
  // Holds the mutex. The destructor routes the engine's new events, unlocks, and wakes consumers.
  class Guard {
   public:
    explicit Guard(EngineHost& host) : host_(host) { host_.mutex_.lock(); }
    Guard(const Guard&) = delete;
    Guard& operator=(const Guard&) = delete;
    ~Guard() { host_.publish_and_unlock(); }

   private:
    EngineHost& host_;
  };

  // `stop_handler` runs once, under the mutex, when the node stops.
  EngineHost(const EngineConfig& config, NodeLog& log, std::function<void()> stop_handler);

  // With a Guard.
  Engine& get_engine() {
    is_engine_touched_ = true;
    return engine_;
  }
  EventRouter& get_router() { return router_; }
  // Moves the engine's new events to their queues, as the end of the Guard would.
  void route_events();
  // Ends the sleep of the consumer of `queue`, which then helps to wake other blocking calls.
  void end_sleep(EventQueue& queue);
  void set_time(MonotonicTime now);
  LeaseState get_lease_state(MonotonicTime now) const;
  // Follows every input that can change the lease, the view or the member state.
  void refresh_membership();
  // Runs the engine's timers if `runs_timers` and they are due, and replaces `output`.
  void take_output(MonotonicTime now, bool runs_timers, EngineOutput& output);
  // Ends the lease for good. The engine stops when its next renewal is refused.
  void revoke_lease();
  // Stops the node without the engine's involvement, unless it has stopped.
  void force_stop(NodeState state, std::string reason);

  // Whether take_output() should be called.
  bool has_output() const { return has_output_.load(); }
  bool is_lease_valid() const { return read_clock() < lease_expiry_.load(); }
  bool is_stopped() const { return is_stopped_.load(); }
  MemberId get_self() const { return self_.load(); }
  NodeStatus get_status() const { return is_stopped() ? final_status_ : NodeStatus{}; }
  // Needs is_stopped().
  Status make_stopped_error() const;

  // Returns false at `deadline` or on a stop request.
  bool wait_for_join_or_stop(MonotonicTime deadline, const std::stop_token& stop_token);
  void wait_for_stop();

 private:
  void publish_and_unlock();
  void record_stop(NodeState state, std::string reason);

  posix::AdaptiveMutex mutex_;
  Engine engine_;
  const MembershipAgent& membership_ = engine_.get_membership();
  Outbox& outbox_ = engine_.get_outbox();
  std::vector<EngineEvent>& events_ = engine_.get_events();
  std::vector<ControlRequest>& control_requests_ = engine_.get_control_requests();
  EventRouter router_;
  WakeRelay wake_relay_;
  bool is_engine_touched_ = false;
  MonotonicTime now_ = read_clock();
  MonotonicTime taken_deadline_ = kNever;  // The engine's deadline at the last take_output().
  MonotonicTime next_slice_time_;
  std::uint32_t taken_epoch_ = 0;
  std::atomic<bool> has_output_ = true;

  NodeLog& log_;
  std::function<void()> stop_handler_;
  std::condition_variable_any state_changed_;
  std::atomic<MonotonicTime> lease_expiry_{};
  bool is_lease_revoked_ = false;
  std::atomic<MemberId> self_ = MemberId::none;
  std::atomic<bool> is_stopped_ = false;
  NodeStatus final_status_;  // Immutable once is_stopped_.
};

}  // namespace interlock::detail
