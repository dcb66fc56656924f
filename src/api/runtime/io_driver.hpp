// Moves bytes between the engine and the network, the control disk and the timer.
#pragma once

#include <memory>

#include "disk/disk_client.hpp"
#include "runtime/engine_host.hpp"
#include "runtime/send_thread.hpp"
#include "runtime/timer.hpp"
#include "transport/transport.hpp"

namespace interlock::detail {

// Callers run it. Its mutex is taken before the engine's, and covers encryption and system calls,
// so that those delay no call that only needs the engine. A thread that finds the mutex taken
// leaves its output to the holder, which batches the sends of concurrent callers. Thread-safe.
class IoDriver final : public transport::TransportListener, public transport::PollHandler {
 public:
  // Throws std::system_error.
  IoDriver(const ClusterConfig& config, std::vector<PresharedKey> keys,
           posix::FileDescriptor listening_socket, EngineHost& host, spdlog::logger& logger,
           const std::shared_ptr<disk::PositionTracker>& positions);
  IoDriver(const IoDriver&) = delete;
  IoDriver& operator=(const IoDriver&) = delete;
  ~IoDriver() { close(); }

  // Readable while run_iteration() has work.
  int get_descriptor() const { return poller_.get_descriptor(); }
  // Reads each ready connection once, runs the timers that are due, and sends. Never blocks.
  // Returns whether a connection or the timer was ready.
  bool run_iteration();
  // Sends the engine's output, or leaves it to the thread that is sending.
  void flush() {
    if (host_.has_output()) {
      send_pending_output();
    }
  }

  // When this node last sent to a peer.
  MonotonicTime get_send_time() const { return send_time_.load(std::memory_order_relaxed); }

  // Precedes the first run_iteration(). `handler` runs under the driver's mutex.
  void set_operator_handler(std::function<void(posix::FileDescriptor)> handler) {
    operator_handler_ = std::move(handler);
  }
  void set_blocked_nodes(NodeMask nodes);
  // Sends the last output, and closes the port and every connection. Idempotent.
  void close();

 private:
  Status receive_messages(MemberId sender, std::string_view bytes) override;
  void handle_connection_refused(MemberId peer) override;
  void handle_probe_result(MemberId member, bool is_reachable) override;
  void adopt_operator_connection(posix::FileDescriptor socket) override {
    operator_handler_(std::move(socket));
  }
  // The timer only ends the wait. Each iteration compares the deadlines with the clock.
  void handle_events(MonotonicTime /*now*/, std::uint32_t /*events*/) override {}

  void receive_control_reply(const ControlReply& reply);
  void send_pending_output();
  void send_messages(MonotonicTime now);
  void send_output(MonotonicTime now, bool runs_timers);

  EngineHost& host_;
  posix::AdaptiveMutex mutex_;
  transport::Poller poller_;
  transport::SendQueue send_queue_;
  SendThread send_thread_;
  Timer timer_;
  MonotonicTime iteration_time_;
  std::atomic<MonotonicTime> send_time_{};
  EngineOutput output_;
  std::function<void(posix::FileDescriptor)> operator_handler_;
  // Both are null after close().
  std::unique_ptr<transport::Transport> transport_;
  std::unique_ptr<DiskControlClient> control_client_;
};

}  // namespace interlock::detail
