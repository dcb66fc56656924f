#include "bench/network_faults.hpp"

#include "bench/benchmark.hpp"
#include "bench/clock.hpp"
#include "bench/slow_faults.hpp"
#include "runtime/fault_injection.hpp"
#include "server/node_server.hpp"

namespace interlock::bench {
namespace {

constexpr Duration kLossUpdateInterval = 50ms;
constexpr Duration kControlPollInterval = 1ms;

}  // namespace

void NetworkFaults::apply_faults(MonotonicTime now) {
  if (const NodeMask peers = control_.blocked_peers;
      std::exchange(blocked_peers_, peers) != peers) {
    set_blocked_peers(node_, peers);
  }
  // Repeats while the fault lasts, to cover new connections.
  const bool is_enabled = control_.should_drop_packets;
  if (next_loss_update_time_ == kNever ? is_enabled : now >= next_loss_update_time_) {
    set_packet_loss(is_enabled);
    next_loss_update_time_ = is_enabled ? now + kLossUpdateInterval : kNever;
  }
}

bool wait_until_connected(const RunState& state, NodeId node) {
  while ((state.controls.at(node).blocked_peers & state.get_member_nodes(kMaxNodeCount)) != 0) {
    if (state.should_stop) {
      return false;
    }
    std::this_thread::sleep_for(kControlPollInterval);
  }
  return true;
}

void NetworkFaultThread::set_node(Node* node) {
  NodeControl& control = state_.controls.at(node_id_);
  if (node == nullptr) {
    thread_.reset();
    wait_until_connected(state_, node_id_);
    return;
  }
  set_send_delay(*node, control.send_delay);
  thread_.emplace("bench-faults",
                  [faults = NetworkFaults(*node, control)](const std::stop_token&) mutable {
                    faults.apply_faults(read_clock());
                    return read_clock() + kControlPollInterval;
                  });
}

Status run_node_process(const std::filesystem::path& config_file, NodeId node_id,
                        int state_descriptor) try {
  const SharedRunState state(state_descriptor);
  NetworkFaultThread fault_thread(*state, node_id);
  return server::run_node_server(config_file, node_id,
                                 [&](Node* node) { fault_thread.set_node(node); });
} catch (const std::exception& error) {
  return {StatusCode::io_error, error.what()};
}

}  // namespace interlock::bench
