#pragma once

#include <fmt/format.h>

#include <functional>
#include <vector>

#include "base/member_id.hpp"
#include "base/time.hpp"
#include "bench/backends/spin_policy.hpp"
#include "posix/file_descriptor.hpp"
#include "transport/delay_line.hpp"

namespace interlock::bench {

// The event loop of the valkey and none backends: one TCP connection per node, and one send() per
// connection and batch. Output is bounded by the requests and releases of the running sessions.
// It spins at least as readily as Interlock's own runtime, which so gains nothing from spinning.
// Not thread-safe. Methods throw if a connection that is in use fails.
class ConnectionSet {
 public:
  using Receiver = std::function<void(NodeId node, std::string_view bytes)>;

  explicit ConnectionSet(std::size_t node_count);

  // Each batch for `node` is sent `send_delay` after its flush_output().
  void add_connection(NodeId node, posix::FileDescriptor socket, Duration send_delay);

  // Returns the buffer that the next flush_output() sends to `node`.
  fmt::memory_buffer& get_output(NodeId node) {
    if (delays_[node].delay != Duration()) {
      return delays_[node].output;
    }
    unsent_nodes_ |= get_node_bit(node);
    return outputs_[node];
  }
  void flush_output();

  // Waits up to `timeout` for input, and passes it to `receive`. The end of a connection's input is
  // passed once, as empty `bytes`.
  void receive_input(Duration timeout, const Receiver& receive);
  std::uint64_t get_send_count() const { return send_count_; }
  std::uint64_t get_read_count() const { return read_count_; }

 private:
  struct SendDelay {
    Duration delay{};
    fmt::memory_buffer output;  // Since the last flush_output().
    transport::DelayLine line;
  };

  void advance_delay_lines();
  void read_connection(NodeId node, const Receiver& receive);

  SpinPolicy spin_policy_;
  MonotonicTime send_time_;
  posix::FileDescriptor epoll_;
  std::vector<posix::FileDescriptor> sockets_;
  std::vector<fmt::memory_buffer> outputs_;
  NodeMask unsent_nodes_ = 0;
  std::vector<SendDelay> delays_;
  NodeMask delayed_nodes_ = 0;
  MonotonicTime delay_deadline_ = kNever;
  std::vector<char> input_;
  std::uint64_t send_count_ = 0;
  std::uint64_t read_count_ = 0;
};

}  // namespace interlock::bench
