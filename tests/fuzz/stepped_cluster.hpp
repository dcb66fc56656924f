// Real engines whose messages the caller delivers, alters or forges one at a time.
#pragma once

#include <array>
#include <deque>
#include <functional>
#include <memory>
#include <set>
#include <string>

#include "engine/engine.hpp"
#include "framing.hpp"
#include "membership/testing/memory_control_disk.hpp"
#include "persistent/testing/memory_log_device.hpp"

namespace interlock::fuzz {

// Unlike the simulator, it checks no promise: a refused message only ends its session, as in the
// transport. The disk answers at once. Deterministic. Not thread-safe.
class SteppedCluster {
 public:
  static constexpr NodeId kNodeCount = 3;

  // Returns when every node has joined, in the order of the node IDs.
  explicit SteppedCluster(const EngineConfig& config = {});

  // Replaces the node's engine by a new incarnation, as after a crash.
  void restart_node(NodeId node);
  Engine& get_engine(NodeId node) { return *engines_[node]; }
  MemberId get_member(NodeId node) const { return engines_[node]->get_membership().get_self(); }
  MemoryControlDisk& get_disk() { return disk_; }

  // Moves the output of `node` to the links and the disk. Call it after each call of its engine.
  void collect_output(NodeId node);
  // Returns the oldest message of a link, with its header, or null.
  std::string* find_next_message(NodeId source, NodeId destination);
  // Returns whether a message left the link.
  bool deliver_next_message(NodeId source, NodeId destination);
  // Stops after a fixed number of rounds, since a forged route can make a message circulate.
  void deliver_all_messages();
  // Passes `bytes` to `destination` ahead of the link. Returns the receiver's verdict.
  Status inject_messages(NodeId source, NodeId destination, std::string_view bytes);
  // `interceptor` may change each message as it leaves its link.
  using Interceptor = std::function<void(NodeId destination, std::string& bytes)>;
  void set_interceptor(Interceptor interceptor) { interceptor_ = std::move(interceptor); }

  // Advances the clock, and runs the timers. Delivers no message.
  void advance_time(Duration duration);
  // Alternates advance_time() and deliver_all_messages().
  void run_for(Duration duration);

 private:
  struct Message {
    MemberId sender;
    MemberId receiver;
    std::string bytes;
  };

  Status receive_messages(MemberId sender, NodeId destination, std::string_view bytes);
  void enqueue_messages(NodeId source, NodeId destination);

  EngineConfig config_;
  MonotonicTime now_{std::chrono::hours(1)};
  MemoryControlDisk disk_;
  MemoryLogDevice log_device_;
  Interceptor interceptor_;
  std::array<std::unique_ptr<Engine>, kNodeCount> engines_;
  std::array<std::array<std::deque<Message>, kNodeCount>, kNodeCount> links_;
  std::array<std::set<MemberId>, kNodeCount> refused_senders_;
};

}  // namespace interlock::fuzz
