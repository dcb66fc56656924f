// Lets another thread make the send() calls of a node's connections.
#pragma once

#include <atomic>
#include <deque>

#include "base/byte_queue.hpp"
#include "posix/adaptive_mutex.hpp"

namespace interlock::transport {

class SendChannel;

// The channels that have bytes to send, oldest first. It starts closed, and then accepts nothing.
// Whoever opens it calls send_next() until it closes it. Thread-safe.
class SendQueue {
 public:
  void open();
  // Also sends what was accepted.
  void close();
  bool is_open() const { return is_open_.load(std::memory_order_relaxed); }

  // Makes one send() for the oldest channel. Returns false if there is none. Never blocks.
  bool send_next() { return has_channels_.load(std::memory_order_relaxed) && send_oldest(); }

 private:
  friend class SendChannel;

  bool send_oldest();
  void push_channel(SendChannel& channel);

  // Guards this queue and its channels. It is not held during send().
  posix::AdaptiveMutex mutex_;
  std::deque<SendChannel*> channels_;
  std::atomic<bool> is_open_ = false;
  std::atomic<bool> has_channels_ = false;
};

// One socket's bytes in a SendQueue. A short or failed send() only stalls the channel: the owner
// takes the bytes back, and meets the full buffer or the error in a send() of its own.
//
// Invariants:
//   1. The stream continues with taken_bytes_, then submitted_bytes_, then the owner's output.
//   2. In State::sending, taken_bytes_ belongs to the sending thread.
//
// Its methods belong to one thread at a time. It is destroyed before its socket is closed.
class SendChannel {
 public:
  SendChannel(SendQueue& queue, int descriptor) : queue_(queue), descriptor_(descriptor) {}
  SendChannel(const SendChannel&) = delete;
  SendChannel& operator=(const SendChannel&) = delete;
  ~SendChannel();

  // Moves `output` to the queue. Returns false if the owner has to reclaim and send instead.
  bool submit_bytes(ByteQueue& output);
  // Waits for a send() in progress, and moves all unsent bytes to the front of `output`.
  void reclaim_bytes(ByteQueue& output);

  // Held during the queue's send(). The kernel puts the second of two threads that use one socket
  // to sleep, which takes ten times as long as the call, so the owner holds it during recv().
  posix::AdaptiveMutex& get_socket_mutex() { return socket_mutex_; }

 private:
  friend class SendQueue;

  enum class State : std::uint8_t { idle, queued, sending, stalled };

  // Beyond this the sending thread is behind, or is not running.
  static constexpr std::size_t kMaxSubmittedSize = 32 * 1024;

  void send_taken_bytes();
  // Waits for a send() in progress. Returns whether the channel may have unsent bytes.
  bool leave_queue();

  SendQueue& queue_;
  const int descriptor_;
  bool has_submitted_ = false;              // Since the last reclaim_bytes().
  std::atomic<State> state_ = State::idle;  // Written under the queue's mutex.
  posix::AdaptiveMutex socket_mutex_;
  ByteQueue submitted_bytes_;
  ByteQueue taken_bytes_;
};

}  // namespace interlock::transport
