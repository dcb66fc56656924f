// The messages between the engine shards of one node. See sharded_backend.cpp.
#pragma once

#include <array>
#include <atomic>
#include <interlock/interlock.hpp>

namespace interlock::bench {

inline constexpr std::uint32_t kMaxShardCount = 4;

struct alignas(64) ShardMessage {
  enum class Kind : std::uint8_t { lock, try_lock, convert, release, end_transaction, event };

  Kind kind;
  Mode mode;
  EventType type;
  StatusCode status;
  std::uint8_t name_size;
  LockId proxy_lock;
  void* context;
  const Transaction* transaction;  // Only a key: it points into the sender's process.
  std::array<char, 32> name;
};

// A ring with one producer and one consumer. Empty when all its bytes are zero.
struct ShardMailbox {
  // Moves as many of `messages` into the ring as fit.
  void push_messages(std::vector<ShardMessage>& messages) {
    std::uint64_t end = write_count.load(std::memory_order_relaxed);
    const auto count = std::min<std::size_t>(messages.size(), slots.size() - (end - read_count));
    for (const ShardMessage& message : std::span(messages).first(count)) {
      slots[end++ % slots.size()] = message;
    }
    write_count.store(end, std::memory_order_release);
    messages.erase(messages.begin(), messages.begin() + static_cast<std::ptrdiff_t>(count));
  }

  template <typename Handler>
  void pop_messages(Handler&& handle_message) {
    const std::uint64_t end = write_count;
    for (std::uint64_t index = read_count; index < end; ++index) {
      handle_message(slots[index % slots.size()]);
    }
    if (read_count != end) {
      read_count.store(end, std::memory_order_release);
    }
  }

  alignas(64) std::atomic<std::uint64_t> write_count;
  alignas(64) std::atomic<std::uint64_t> read_count;
  std::array<ShardMessage, 1024> slots;
};

// By receiving worker, then by sending shard.
using ShardMailboxes = std::array<std::array<ShardMailbox, kMaxShardCount>, kMaxNodeCount>;

}  // namespace interlock::bench
