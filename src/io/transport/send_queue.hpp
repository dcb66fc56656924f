// Lets another thread encrypt and send for a node's connections.
#pragma once

#include <array>
#include <atomic>
#include <vector>

#include "base/byte_queue.hpp"
#include "base/time.hpp"
#include "posix/adaptive_mutex.hpp"
#include "transport/byte_ring.hpp"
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
// accepts nothing. Whoever opens it calls send_next() until it closes it. A submission takes no
// lock and can cross close(), so the owner calls send_next() too, before it sleeps. Thread-safe.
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
  bool send_next(MonotonicTime queue_time_limit = kNever);
  // Returns the counts since the previous call.
  SendCounts take_counts();
  // Returns the number of channels whose unsent bytes have SendPriority::high.
  int get_high_priority_count();

 private:
  friend class SendChannel;

  // These two need mutex_.
  void collect_submissions();
  SendChannel* select_channel(MonotonicTime queue_time_limit);

  // Guards this queue and its channels. It is not held during send().
  alignas(64) posix::AdaptiveMutex mutex_;
  int overtake_count_ = 0;  // Of the oldest channel.
  SendCounts counts_;
  std::vector<SendChannel*> channels_;  // All that have had a submission since their last reclaim.
  // The owner reads it in each iteration, so it shares no cache line with the fields above.
  alignas(64) std::atomic<bool> is_open_ = false;
};

// One socket's bytes in a SendQueue. A short or failed send() only stalls the channel: the owner
// takes the bytes back, and meets the full buffer or the error in a send() of its own.
//
// Invariants:
//   1. The stream continues with ciphertext_, taken_bytes_, submitted_bytes_ and the owner's
//      output.
//   2. In State::sending, writer_, ciphertext_ and taken_bytes_ belong to the sending thread.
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

  // Of a full ring: the headers and tags of its records, each of which may update the key.
  static constexpr std::size_t kMaxEncryptionOverhead = 256;

  // These two need the queue's mutex.
  void collect_submissions();
  void take_submitted_bytes();
  void encrypt_taken_bytes();
  void send_taken_bytes();
  // Waits for a send() in progress. Returns whether the channel may have unsent bytes.
  bool leave_queue();

  SendQueue& queue_;
  const int descriptor_;
  RecordWriter& writer_;
  alignas(64) bool has_submitted_ = false;  // Since the last reclaim_bytes().
  // Set in State::stalled. The owner reads it after each input, and state_ would be a cache miss.
  std::atomic<bool> is_stalled_ = false;
  // When it is full, the sending thread is behind, or is not running.
  ByteRing submitted_bytes_;
  // The owner's copies of the counts below, since reading those would be a cache miss.
  std::uint32_t own_submission_count_ = 0;
  std::uint32_t own_high_priority_count_ = 0;
  // The owner writes these three after submitted_bytes_, and submission_count_ last.
  // The times are those of the latest submissions, by their index.
  alignas(64) std::array<std::atomic<MonotonicTime>, 4> submission_times_;
  std::atomic<std::uint32_t> high_priority_count_ = 0;
  std::atomic<std::uint32_t> submission_count_ = 0;
  // These are guarded by the queue's mutex.
  alignas(64) State state_ = State::idle;
  SendPriority priority_ = SendPriority::normal;  // The highest of the collected submissions.
  MonotonicTime queue_time_;
  std::uint32_t collected_submission_count_ = 0;
  std::uint32_t collected_high_priority_count_ = 0;
  alignas(64) posix::AdaptiveMutex socket_mutex_;
  alignas(64) ByteQueue taken_bytes_;
  ByteQueue ciphertext_;
};

}  // namespace interlock::transport
