// The shared disk's control operations, with delays, reordering, outages and lost replies.
#pragma once

#include <array>
#include <functional>
#include <optional>
#include <vector>

#include "membership/testing/memory_control_disk.hpp"
#include "simulator/cluster/random.hpp"
#include "simulator/cluster/scheduler.hpp"
#include "simulator/cluster/simulated_voters.hpp"

namespace interlock::simulator {

struct DiskOptions {
  // Each way.
  Duration min_delay = 50us;
  Duration max_delay = 300us;
};

// With voters, those run the operations, and get_storage() has what their replies have shown.
// Not thread-safe. The scheduler must not run after the disk is destroyed.
class SimulatedDisk {
 public:
  using ReplyHandler = std::function<void(ControlReply)>;
  // Called when an operation takes effect, or with voters when it is confirmed. A lease that it
  // renews starts no later than `time`.
  using EffectHandler = std::function<void(const ControlRequest&, TrueTime time)>;

  // The voters' other clients have the IDs of their nodes.
  static constexpr arbiter::ClientId kOperatorClient = kMaxNodeCount;

  SimulatedDisk(Scheduler& scheduler, Random& random, const DiskOptions& options,
                const std::optional<VoterOptions>& voter_options, EffectHandler handle_effect);

  // Calls `handle_reply` at most once.
  void submit_request(NodeId node, ControlRequest request, ReplyHandler handle_reply);
  // Takes effect at once without voters.
  void submit_operator_request(const ControlRequest& request);
  void record_exit(NodeId node);

  // Until each disconnect is undone, the requests of `node` get `unavailable` or no reply. Some of
  // them take effect after the reconnect.
  void disconnect_node(NodeId node);
  void reconnect_node(NodeId node);
  bool is_connected(NodeId node) const { return connections_[node].disconnect_count == 0; }
  // Adds `percent`, which may be negative to undo an earlier call, to the chance that an operation
  // takes effect and its issuer gets `unavailable` or no reply.
  void add_reply_loss(int percent);

  // Null with a single disk service.
  SimulatedVoters* get_voters() { return voters_ ? &*voters_ : nullptr; }
  MemoryControlDisk& get_storage() { return storage_; }
  const MemoryControlDisk& get_storage() const { return storage_; }

 private:
  struct Connection {
    std::uint32_t disconnect_count = 0;
    std::vector<ControlRequest> stalled_requests;
  };

  Duration draw_delay() { return random_.draw_duration(options_.min_delay, options_.max_delay); }
  void submit_to_voters(arbiter::ClientId client, const ControlRequest& request,
                        ReplyHandler handle_reply);
  void cut_voter_links(NodeId node, int change);
  std::optional<ControlReply> process_request(NodeId node, ControlRequest request);
  ControlReply execute_request(const ControlRequest& request);
  std::optional<ControlReply> draw_failed_reply(std::uint64_t id);

  Scheduler& scheduler_;
  Random& random_;
  DiskOptions options_;
  EffectHandler handle_effect_;
  MemoryControlDisk storage_;
  std::optional<SimulatedVoters> voters_;
  std::array<Connection, kMaxNodeCount> connections_;
  int reply_loss_percent_ = 0;
};

}  // namespace interlock::simulator
