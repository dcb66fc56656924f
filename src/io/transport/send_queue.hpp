// Lets another thread encrypt and send for a node's connections.
#pragma once

#include <atomic>
#include <deque>

#include "base/byte_queue.hpp"
#include "base/time.hpp"
#include "posix/adaptive_mutex.hpp"
#include "transport/record_layer.hpp"
#include "transport/send_priority.hpp"

namespace interlock::transport {

class SendChannel;

struct SendCounts {
  std::uint32_t submission_count = 0;
  std::uint32_t packet_count = 0;
  std::uint32_t high_priority_packet_count = 0;
};

// The channels that have bytes to send, by priority and then by age. It starts closed, and then
// accepts nothing. Whoever opens it calls send_next() until it closes it. Thread-safe.
class SendQueue {
 public:
  // The oldest channel is sent after at most this many others, whatever their priority.
  static constexpr int kMaxOvertakeCount = 3;

  void open();
  // Also sends what was accepted.
  void close();
  bool is_open() const { return is_open_.load(std::memory_order_relaxed); }

  // Makes one send() for the next channel. Returns false if there is none. Never blocks. A channel
  // of normal priority counts only if it was queued before `queue_time_limit`, on the boot clock.
  bool send_next(MonotonicTime queue_time_limit = kNever) {
    return has_channel(queue_time_limit) && send_channel(queue_time_limit);
  }
  // Returns the counts since the previous call.
  SendCounts take_counts();
  // Returns the number of channels whose unsent bytes have SendPriority::high.
  int get_high_priority_count() const {
    return high_priority_count_.load(std::memory_order_relaxed);
  }

 private:
  friend class SendChannel;

  bool has_channel(MonotonicTime queue_time_limit) const {
    return get_high_priority_count() != 0 ||
           oldest_queue_time_.load(std::memory_order_relaxed) < queue_time_limit;
  }
  bool send_channel(MonotonicTime queue_time_limit);
  // These four need mutex_.
  SendChannel* pop_channel(MonotonicTime queue_time_limit);
  void erase_channel(SendChannel& channel);
  void push_channel(SendChannel& channel);
  void set_priority(SendChannel& channel, SendPriority priority);

  // Guards this queue and its channels. It is not held during send().
  alignas(64) posix::AdaptiveMutex mutex_;
  std::atomic<MonotonicTime> oldest_queue_time_ = kNever;  // Of the first of channels_.
  std::atomic<int> high_priority_count_ = 0;
  int overtake_count_ = 0;  // Of the first of channels_.
  SendCounts counts_;
  std::deque<SendChannel*> channels_;
  // The owner reads it in each iteration, so it shares no cache line with the fields above.
  alignas(64) std::atomic<bool> is_open_ = false;
};

// One socket's bytes in a SendQueue. A short or failed send() only stalls the channel: the owner
// takes the bytes back, and meets the full buffer or the error in a send() of its own.
//
// Invariants:
//   1. The stream continues with ciphertext_, taken_bytes_, submitted_bytes_ and the owner's
//   output.
//   2. In State::sending, writer_, ciphertext_ and taken_bytes_ belong to the sending thread. In
//      any other state taken_bytes_ is empty.
//   3. The owner uses writer_ only between reclaim_bytes() and the next submit_bytes().
//
// Its methods belong to one thread at a time. It is destroyed before its socket is closed.
class SendChannel {
 public:
  SendChannel(SendQueue& queue, int descriptor, RecordWriter& writer)
      : queue_(queue), descriptor_(descriptor), writer_(writer) {}
  SendChannel(const SendChannel&) = delete;
  SendChannel& operator=(const SendChannel&) = delete;
  ~SendChannel();

  // Moves `plaintext` to the queue. Returns false if the owner has to reclaim and send instead.
  bool submit_bytes(ByteQueue& plaintext, SendPriority priority = SendPriority::normal);
  // Waits for a send() in progress, and appends all unsent bytes to `output`, encrypted.
  void reclaim_bytes(ByteQueue& output);

  // Held during the queue's send(). The kernel puts the second of two threads that use one socket
  // to sleep, which takes ten times as long as the call, so the owner holds it during recv().
  posix::AdaptiveMutex& get_socket_mutex() { return socket_mutex_; }

 private:
  friend class SendQueue;

  enum class State : std::uint8_t { idle, queued, sending, stalled };

  // Beyond this the sending thread is behind, or is not running.
  static constexpr std::size_t kMaxSubmittedSize = 32 * 1024;
  // Of that many bytes: the headers and tags of their records, each of which may update the key.
  static constexpr std::size_t kMaxEncryptionOverhead = 256;

  // Needs the queue's mutex.
  void take_submitted_bytes();
  void encrypt_bytes(ByteQueue& plaintext);
  void send_taken_bytes();
  // Waits for a send() in progress. Returns whether the channel may have unsent bytes.
  bool leave_queue();

  SendQueue& queue_;
  const int descriptor_;
  RecordWriter& writer_;
  alignas(64) bool has_submitted_ = false;  // Since the last reclaim_bytes().
  // Set in State::stalled. The owner reads it after each input, and state_ would be a cache miss.
  std::atomic<bool> is_stalled_ = false;
  // These four are guarded by the queue's mutex.
  alignas(64) State state_ = State::idle;
  SendPriority priority_ = SendPriority::normal;  // The highest of submitted_bytes_.
  MonotonicTime queue_time_;
  ByteQueue submitted_bytes_;
  alignas(64) posix::AdaptiveMutex socket_mutex_;
  alignas(64) ByteQueue taken_bytes_;
  ByteQueue ciphertext_;
};

}  // namespace interlock::transport
