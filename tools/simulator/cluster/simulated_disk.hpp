// The shared disk's control operations, with delays, reordering, outages and lost replies.
#pragma once

#include <array>
#include <functional>
#include <vector>

#include "membership/testing/memory_control_disk.hpp"
#include "simulator/cluster/random.hpp"
#include "simulator/cluster/scheduler.hpp"

namespace interlock::simulator {

struct DiskOptions {
  // Each way.
  Duration min_delay = 50us;
  Duration max_delay = 300us;
};

// Not thread-safe. The scheduler must not run after the disk is destroyed.
class SimulatedDisk {
 public:
  using ReplyHandler = std::function<void(ControlReply)>;
  // Called at the instant at which an operation takes effect.
  using EffectHandler = std::function<void(const ControlRequest&)>;

  SimulatedDisk(Scheduler& scheduler, Random& random, const DiskOptions& options,
                EffectHandler handle_effect);

  // Calls `handle_reply` at most once.
  void submit_request(NodeId node, ControlRequest request, ReplyHandler handle_reply);

  // Until each disconnect is undone, the requests of `node` get `unavailable` or no reply. Some of
  // them take effect after the reconnect.
  void disconnect_node(NodeId node) { ++connections_[node].disconnect_count; }
  void reconnect_node(NodeId node);
  bool is_connected(NodeId node) const { return connections_[node].disconnect_count == 0; }
  // Adds `percent`, which may be negative to undo an earlier call, to the chance that an operation
  // takes effect and its issuer gets `unavailable` or no reply.
  void add_reply_loss(int percent) { reply_loss_percent_ += percent; }

  MemoryControlDisk& get_storage() { return storage_; }
  const MemoryControlDisk& get_storage() const { return storage_; }

 private:
  struct Connection {
    std::uint32_t disconnect_count = 0;
    std::vector<ControlRequest> stalled_requests;
  };

  Duration draw_delay() { return random_.draw_duration(options_.min_delay, options_.max_delay); }
  std::optional<ControlReply> process_request(NodeId node, ControlRequest request);
  ControlReply execute_request(const ControlRequest& request);
  std::optional<ControlReply> draw_failed_reply(std::uint64_t id);

  Scheduler& scheduler_;
  Random& random_;
  DiskOptions options_;
  EffectHandler handle_effect_;
  MemoryControlDisk storage_;
  std::array<Connection, kMaxNodeCount> connections_;
  int reply_loss_percent_ = 0;
};

}  // namespace interlock::simulator
