// Real detectors over FakeWaitSources, on a simulated network and clock. Node 0 is the oldest.
#pragma once

#include <array>
#include <deque>
#include <functional>
#include <memory>

#include "deadlock/deadlock_detector.hpp"
#include "deadlock/messages.hpp"
#include "deadlock/testing/fake_wait_source.hpp"

namespace interlock::deadlock {

class FakeCluster {
 public:
  static constexpr Duration kLinkDelay = std::chrono::microseconds(100);
  // The simulated time that one call of run_timers() takes.
  static constexpr Duration kSliceDuration = std::chrono::microseconds(100);

  static constexpr NodeMask kAllNodes = get_node_bit(kScenarioNodeCount) - 1;
  static constexpr std::uint32_t kMaxInlineLockCount = 8;
  static constexpr std::uint32_t kPartLockCount = 12;

  explicit FakeCluster(NodeMask members = kAllNodes, std::uint32_t max_unfiltered_wait_count = 0);

  // Returns the index of the lock. Sends no blocking notice.
  std::size_t add_lock(const LockSpec& spec);
  // Also sends a blocking notice to each lock of `scenario` whose resource has a request in it.
  void add_scenario(const Scenario& scenario);
  void add_blocking_notice(std::size_t index);
  void release_lock(std::size_t index);
  FakeWaitSource::Lock& get_lock(std::size_t index);
  // Every lock ever added. A released lock has no modes.
  const Scenario& get_scenario() const { return scenario_; }

  // The default is kMinProtocolVersion.
  void set_protocol_version(std::uint32_t version) {
    for (Node& node : nodes_) {
      node.outbox.set_protocol_version(version);
    }
  }
  // Adds `delay` to each message that the node sends to or receives from another.
  void set_node_delay(NodeId node, Duration delay) { nodes_[node].delay = delay; }
  void set_time_per_sent_byte(NodeId node, Duration time) { nodes_[node].time_per_byte = time; }
  // The node runs on, but what it and the others send to each other arrives after `duration`.
  void disconnect_node(NodeId node, Duration duration) {
    nodes_[node].reconnect_time = now_ + duration;
  }
  void pause_node(NodeId node, Duration duration) { nodes_[node].resume_time = now_ + duration; }
  // Starts a new epoch with `members`. Messages in flight between them are still delivered.
  // A node joins at most once.
  void change_epoch(NodeMask members, NodeMask demoted_nodes = 0);

  void run_for(Duration duration);
  // Stops right after the first event at which `condition` holds, and returns whether it did.
  bool run_until(const std::function<bool()>& condition, Duration timeout);
  bool run_until_victim_count(std::size_t count, Duration timeout);
  bool run_until_delivery(MessageType type, NodeId recipient);

  MonotonicTime get_time() const { return now_; }
  DeadlockDetector& get_detector(NodeId node) { return *nodes_[node].detector; }
  // The resolver that `node` follows.
  NodeId get_resolver(NodeId node) { return get_node(get_detector(node).get_term().resolver); }
  FakeWaitSource& get_source(NodeId node) { return nodes_[node].source; }
  const IndexSet& get_victims() const { return victims_; }
  std::size_t get_delivered_byte_count() const { return delivered_byte_count_; }
  std::size_t get_delivery_count(MessageType type, NodeId recipient) const {
    return nodes_[recipient].delivery_counts[type];
  }
  std::size_t get_slice_count(NodeId node) const { return nodes_[node].slice_count; }
  // The real time of each call into a detector.
  const std::vector<Duration>& get_call_durations() const { return call_durations_; }
  // The real time of all jobs.
  Duration get_total_job_time() const { return total_job_time_; }

  // Called just before get_scenario() shows the cancel.
  std::function<void(std::size_t index)> victim_observer;
  // The simulated time from the submission of a job to its end.
  Duration job_duration = std::chrono::microseconds(100);

 private:
  struct Packet {
    MonotonicTime arrival_time;
    std::string bytes;
  };

  struct Node {
    Outbox outbox;
    FakeWaitSource source;
    std::unique_ptr<DeadlockDetector> detector;
    std::array<std::deque<Packet>, kScenarioNodeCount> inbound_packets;  // By sender.
    Duration delay{};
    Duration time_per_byte{};
    MonotonicTime send_end_time;
    MonotonicTime reconnect_time;
    MonotonicTime resume_time;
    MonotonicTime slice_end_time;
    std::size_t slice_count = 0;
    std::array<std::size_t, 256> delivery_counts{};  // By message type.
  };

  MonotonicTime get_event_time(NodeId node) const;
  void process_events(NodeId node);
  // Returns the time at which `size` bytes arrive.
  MonotonicTime transmit_bytes(NodeId sender, NodeId recipient, std::size_t size);
  void deliver_packet(NodeId node, NodeId sender, std::string_view bytes);
  void measure_call(const std::function<void()>& call);

  View view_;
  MonotonicTime now_{std::chrono::seconds(1)};
  std::array<Node, kScenarioNodeCount> nodes_;
  std::deque<std::pair<MonotonicTime, Job>> jobs_;
  Scenario scenario_;
  IndexSet victims_;
  std::size_t delivered_byte_count_ = 0;
  std::vector<Duration> call_durations_;
  Duration total_job_time_{};
};

}  // namespace interlock::deadlock
