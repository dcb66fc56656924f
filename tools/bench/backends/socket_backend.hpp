#pragma once

#include "bench/backends/backend.hpp"
#include "bench/backends/connection_set.hpp"

namespace interlock::bench {

// What the valkey and none backends share: sharding by the client, pipelining, and the events that
// wait for poll_events().
class SocketBackend : public Backend {
 public:
  SocketBackend(const Plan& plan, NodeId node)
      : node_(node),
        node_count_(plan.node_count),
        added_round_trip_(plan.get_added_round_trip()),
        connections_(plan.node_count),
        last_lock_(node) {}

  std::size_t poll_events(std::span<Event> events, Duration timeout) final {
    if (events_.size() - delivered_count_ < events.size()) {
      events_.erase(events_.begin(), events_.begin() + std::exchange(delivered_count_, 0));
      connections_.receive_input(
          events_.empty() ? timeout : Duration(),
          [this](NodeId node, std::string_view bytes) { receive_bytes(node, bytes); });
    }
    const std::size_t count = std::min(events.size(), events_.size() - delivered_count_);
    std::copy_n(events_.begin() + delivered_count_, count, events.begin());
    delivered_count_ += count;
    return count;
  }

  void run_batch(const std::function<void()>& submit) final {
    submit();
    connections_.flush_output();
  }

 protected:
  // As ConnectionSet::Receiver.
  virtual void receive_bytes(NodeId node, std::string_view bytes) = 0;

  NodeId get_shard(std::string_view name) const { return get_name_shard(name, node_count_); }
  // Unique in the cluster.
  LockId allocate_lock_id() { return LockId{last_lock_ += kMaxNodeCount}; }
  void complete_request(LockId lock, void* context, StatusCode status) {
    events_.push_back({status == StatusCode::ok ? EventType::granted : EventType::failed, status,
                       Mode::EX, lock, context});
  }

  NodeId node_;
  std::uint32_t node_count_;
  Duration added_round_trip_;
  ConnectionSet connections_;
  std::uint64_t message_count_ = 0;

 private:
  std::uint64_t last_lock_;
  std::vector<Event> events_;
  std::size_t delivered_count_ = 0;
};

}  // namespace interlock::bench
