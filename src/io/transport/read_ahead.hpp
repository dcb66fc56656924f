// Lets another thread receive and decrypt for a node's connections while their own thread is busy.
#pragma once

#include <poll.h>
#include <sys/epoll.h>

#include <atomic>
#include <span>
#include <vector>

#include "posix/adaptive_mutex.hpp"
#include "transport/byte_ring.hpp"
#include "transport/record_layer.hpp"

namespace interlock::transport {

class PollHandler;
class ReceiveChannel;

// Bounds the work that one peer causes in one loop iteration. On the stack of the calling thread.
inline constexpr std::size_t kReceiveBufferSize = 32 * 1024;

// Makes one recv(), and returns its bytes, which are none if it would block.
Result<std::string_view> receive_bytes(int descriptor, std::span<char> buffer);

// The channels of one Poller. Their owner reads for itself whenever nothing has been read ahead, so
// the other thread may stop between any two calls. An idle owner may sleep in epoll, so nothing is
// read ahead for it.
class ReadAhead {
 public:
  // For the other thread. Makes one recv(). Returns false if none is needed. Never blocks.
  bool receive_next();

  // The rest is for the owner.
  // Removes the events of channels that are merely readable, and returns the number of the others.
  std::size_t remove_input_events(std::span<epoll_event> events) const;
  // Appends an event for each channel that is read ahead to the first `count` of `events`, and
  // returns the new count.
  std::size_t append_events(std::span<epoll_event> events, std::size_t count) const;
  bool is_owner_busy() const { return is_owner_busy_.load(std::memory_order_relaxed); }
  void set_owner_busy();
  // Ends the reading ahead until set_owner_busy(). After true, epoll reports every input.
  bool try_set_owner_idle();

 private:
  friend class ReceiveChannel;

  void add_channel(ReceiveChannel& channel);
  void remove_channel(ReceiveChannel& channel);
  // Needs mutex_.
  ReceiveChannel* take_readable_channel();

  // The owner changes the vectors under this mutex, and reads channels_ without it.
  posix::AdaptiveMutex mutex_;
  std::vector<pollfd> requests_;  // As channels_.
  alignas(64) std::vector<ReceiveChannel*> channels_;
  std::atomic<bool> is_owner_busy_ = false;
};

// The input of one established connection. It is destroyed before its socket is closed.
class ReceiveChannel {
 public:
  // `socket_mutex` is held during each recv(). See SendChannel::get_socket_mutex().
  ReceiveChannel(ReadAhead& read_ahead, PollHandler& handler, int descriptor,
                 posix::AdaptiveMutex& socket_mutex, RecordReader& reader);
  ReceiveChannel(const ReceiveChannel&) = delete;
  ReceiveChannel& operator=(const ReceiveChannel&) = delete;
  ~ReceiveChannel() { read_ahead_.remove_channel(*this); }

  // Appends what has been read ahead to `plaintext`, or else the result of one recv(). While the
  // other thread uses the socket it appends nothing, and the handler is called again.
  Status read_input(ByteQueue& plaintext);
  // Whether the socket or the other thread has bytes for read_input().
  bool has_unread_input() const;
  // Returns whether bytes have arrived since the last call, and end inside a record.
  bool take_partial_input_flag() {
    return has_partial_input_.load(std::memory_order_relaxed) &&
           has_partial_input_.exchange(false, std::memory_order_relaxed);
  }

 private:
  friend class ReadAhead;

  // A recv() can complete a record of 16 KiB that an earlier one has begun.
  static constexpr std::size_t kMaxPlaintextSize = kReceiveBufferSize + 16 * 1024;

  bool has_input() const {
    return !plaintext_.is_empty() || has_failed_.load(std::memory_order_relaxed) ||
           has_partial_input_.load(std::memory_order_relaxed);
  }
  void read_ahead();
  // Needs mutex_.
  Status receive_plaintext(ByteQueue& plaintext);

  ReadAhead& read_ahead_;
  PollHandler& handler_;
  const int descriptor_;
  posix::AdaptiveMutex& socket_mutex_;
  RecordReader& reader_;
  // The owner reads these two in each iteration, and they rarely change.
  std::atomic<bool> has_partial_input_;
  std::atomic<bool> has_failed_ = false;  // Whether status_ is an error.
  ByteRing plaintext_;                    // What has been read ahead. Its producer holds mutex_.
  alignas(64) std::mutex mutex_;          // Guards reader_, and the writes of the members below.
  // Set before bytes leave the socket, and cleared once has_input() shows them.
  std::atomic<bool> is_reading_ = false;
  ByteQueue decrypted_bytes_;
  Status status_;
};

}  // namespace interlock::transport
