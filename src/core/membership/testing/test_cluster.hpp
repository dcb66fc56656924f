// Membership agents on a simulated network and disk, for tests. The seed determines every run.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <random>

#include "membership/membership.hpp"
#include "membership/testing/memory_control_disk.hpp"

namespace interlock {

// A blocked or refusing link holds its messages, in order, until it is open again.
enum class LinkState : std::uint8_t { open, blocked, refusing };

// One agent, and the part of an engine that finishes departures.
struct TestProcess : MembershipListener {
  explicit TestProcess(const MembershipConfig& process_config)
      : config(process_config), agent(config, outbox, requests, *this) {
    outbox.set_local_node(config.node);
  }

  void handle_view_change(const View& /*previous_view*/) override { ++view_change_count; }
  void handle_member_fenced(MemberId member) override { fenced_members.push_back(member); }
  void handle_stop() override { ++stop_count; }

  MembershipConfig config;
  Outbox outbox;
  std::vector<ControlRequest> requests;
  MembershipAgent agent;

  bool is_alive = true;
  bool is_paused = false;
  double clock_rate = 1;
  Duration clock_offset{};
  std::vector<std::function<void()>> paused_inputs;
  MonotonicTime scheduled_deadline = kNever;
  int view_change_count = 0;
  int stop_count = 0;
  int timer_count = 0;
  std::vector<MemberId> fenced_members;
};

// Checks the safety invariants after every input, and collects violations.
class TestCluster {
 public:
  struct Options {
    Duration max_network_delay = std::chrono::milliseconds(1);
    Duration max_disk_delay = std::chrono::milliseconds(1);  // Each way.
    double max_clock_drift = 0.01;
    double disk_failure_probability = 0;  // A lost or `unavailable` reply; half of them execute.
    bool rejoins_after_fence = false;
    bool finishes_departures = true;
    bool demotes_automatically = false;
    std::array<Duration, kMaxNodeCount> fence_agent_timeouts{};
    MembershipTiming timing;
  };

  explicit TestCluster(std::uint64_t seed) : random_(seed) {}

  MembershipConfig make_config(NodeId node);
  TestProcess& start_process(MembershipConfig config);
  void start_nodes(NodeMask nodes);
  void kill_nodes(NodeMask nodes);
  void set_paused(NodeMask nodes, bool is_paused);
  void leave_nodes(NodeMask nodes);
  void set_links(NodeMask senders, NodeMask receivers, LinkState state);
  void partition_nodes(NodeMask left, NodeMask right, LinkState state = LinkState::blocked);
  // Makes `node` send a message that stands for a lock message to each member among `receivers`.
  void send_lock_messages(NodeId node, NodeMask receivers);
  // From now on, `nodes` send such messages to each other every 2 ms.
  void start_load(NodeMask nodes);
  // Does what an operator command does, without the fence.
  void change_record(const std::function<void(MembershipRecord&)>& change);

  void run_for(Duration duration);
  // Returns the elapsed time, or Duration::max() after `timeout`.
  Duration run_until(const std::function<bool()>& condition,
                     Duration timeout = std::chrono::seconds(60));
  // Waits until the record lists exactly `nodes`, and each has that view, a lease, and no
  // departure left to wait for.
  Duration run_until_members(NodeMask nodes, Duration timeout = std::chrono::seconds(60));

  // The newest process of `node`.
  TestProcess& get_process(NodeId node) { return *newest_processes_.at(node); }
  MembershipRecord get_record() const;
  std::vector<MembershipEvent> get_evictions() const;
  bool has_lease(const TestProcess& process) const;
  std::uint64_t draw_below(std::uint64_t limit) { return random_() % limit; }
  Duration draw_duration(Duration limit) { return Duration(draw_below(limit.count() + 1)); }

  using Input = std::function<void(MonotonicTime)>;
  void schedule(Duration delay, std::function<void()> action);
  MonotonicTime get_local_time(const TestProcess& process) const;
  void deliver_input(TestProcess& process, const Input& input);

  Options options;
  MemoryControlDisk disk;
  NodeMask nodes_without_disk = 0;
  // A packet of over 1,400 bytes from, or to, one of these blocks its link.
  NodeMask senders_with_low_mtu = 0;
  NodeMask receivers_with_low_mtu = 0;
  std::array<Duration, kMaxNodeCount> disk_delays{};     // Added for each node, each way.
  std::array<Duration, kMaxNodeCount> network_delays{};  // Added to what each node sends.
  // If set, is asked for each executed request whether its reply is lost.
  std::function<bool(const ControlRequest&)> is_reply_lost;
  std::function<void(TestProcess&, const AgentRequest&)> start_agent;
  int member_swap_count = 0;
  std::vector<std::string> violations;

 private:
  struct Packet {
    MemberId sender = MemberId::none;
    MemberId receiver = MemberId::none;
    std::string bytes;
  };
  struct Link {
    LinkState state = LinkState::open;
    std::deque<Packet> packets;
  };

  void finish_step(TestProcess& process, MonotonicTime now);
  void schedule_timer(TestProcess& process, MonotonicTime now);
  void send_to_disk(TestProcess& process, const ControlRequest& request);
  void deliver_packet(Link& link);
  void receive_packet(TestProcess& process, MonotonicTime now, const Packet& packet);
  void attempt_connection(NodeId node, NodeId peer);
  void check_invariants(const TestProcess& process, MonotonicTime now);

  std::mt19937_64 random_;
  Duration time_{};
  std::multimap<Duration, std::function<void()>> actions_;
  std::vector<std::unique_ptr<TestProcess>> processes_;
  std::map<NodeId, TestProcess*> newest_processes_;
  std::map<MemberId, TestProcess*> member_processes_;
  std::map<std::pair<NodeId, NodeId>, Link> links_;
  std::map<std::uint32_t, View> views_by_epoch_;
};

constexpr NodeMask get_first_nodes(std::size_t count) {
  return count == kMaxNodeCount ? ~NodeMask{0} : (NodeMask{1} << count) - 1;
}

}  // namespace interlock
