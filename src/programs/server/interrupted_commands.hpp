#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <string_view>
#include <utility>

#include "base/time.hpp"
#include "server/client_lock_table.hpp"

namespace interlock::server {

// A command, and the state of its connection before it.
struct CommandDigest {
  // `bytes` is the whole command, as it was sent. It takes constant time.
  static std::uint64_t hash_command(std::string_view bytes);

  std::uint32_t process_id = 0;
  std::uint64_t hash = 0;
  std::size_t lock_count = 0;
};

// The commands whose connections have recently closed without their replies.
//
// After a read timeout, a Redis library may open a new connection and repeat such a command,
// without telling its caller that the locks have ended. Nothing identifies that connection, except
// that it is newer, is of the same process, sends the same bytes, and has fewer locks.
//
// Not thread-safe.
class InterruptedCommands {
 public:
  // A library reconnects at once, or after a delay of a few seconds at most.
  static constexpr Duration kRetentionPeriod = std::chrono::seconds(10);

  // Any read timeout is longer, so a client that closes sooner does not intend to repeat.
  static constexpr Duration kMinReadTimeout = std::chrono::milliseconds(90);

  // For each iteration of the event loop.
  void record_time(MonotonicTime now) {
    if (now - std::exchange(loop_time_, now) >= kMinStallDuration) [[unlikely]] {
      stall_end_time_ = now;
    }
  }
  // Whether a client may have timed out on a command that the node started at `start_time`. One
  // that was read after a stall of the node may have been sent long before.
  bool can_have_timed_out(MonotonicTime start_time) const {
    return loop_time_ - start_time >= kMinReadTimeout ||
           loop_time_ - stall_end_time_ < kMinStallDuration;
  }

  bool is_empty() const { return entries_.empty(); }
  // Connections up to `last_connection` existed before the close, so none of them is its successor.
  void add_command(const CommandDigest& command, ConnectionId last_connection, MonotonicTime now);
  // Returns the number of locks that `connection` lacks if `command` is a repeat, or else 0. Each
  // interrupted command has one repeat.
  std::size_t take_repeat(const CommandDigest& command, ConnectionId connection, MonotonicTime now);

 private:
  static constexpr Duration kMinStallDuration = std::chrono::milliseconds(500);

  using Key = std::pair<std::uint32_t, std::uint64_t>;  // The process ID and the hash.

  // The repeats of equal commands cannot be told apart, so each gets the highest lock count.
  struct Entry {
    std::size_t lock_count = 0;
    std::size_t command_count = 0;
    ConnectionId last_connection = 0;
    MonotonicTime expiry;
  };

  void remove_expired_entries(MonotonicTime now);

  MonotonicTime loop_time_ = std::chrono::steady_clock::now();
  MonotonicTime stall_end_time_;
  std::map<Key, Entry> entries_;
  std::deque<std::pair<MonotonicTime, Key>> expiries_;  // In ascending order.
};

}  // namespace interlock::server
