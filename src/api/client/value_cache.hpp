// The value blocks that a client has read, so that a cache hit needs no round trip to the engine.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstring>
#include <optional>

#include "session/operation.hpp"
#include "session/segment.hpp"

namespace interlock::detail {

// One sequence lock per handle index. The version is odd during a store, and each invalidation adds
// 2. Thread-safe and lock-free. Methods throw std::bad_alloc for an index that is new to the cache.
class ValueCache {
 public:
  std::uint64_t get_version(Handle lock) { return get_entry(lock).version; }
  void invalidate_value(Handle lock) { get_entry(lock).version += 2; }

  std::optional<ValueBlock> find_value(Handle lock) {
    const Entry& entry = get_entry(lock);
    const std::uint64_t version = entry.version;
    Words words{};
    std::ranges::copy(entry.words, words.begin());
    const auto content = std::bit_cast<Content>(words);
    const bool is_current =
        content.lock == lock && content.version == version && entry.version == version;
    return is_current ? std::optional(content.value) : std::nullopt;
  }

  // Does nothing unless the entry still has `version`, which was read before `value`.
  void store_value(Handle lock, std::uint64_t version, const ValueBlock& value) {
    Entry& entry = get_entry(lock);
    if (version % 2 != 0 || !entry.version.compare_exchange_strong(version, version + 1)) {
      return;
    }
    const Content content{lock, version + 2, value};
    Words words{};
    std::memcpy(words.data(), &content, sizeof(content));
    std::copy(words.begin(), words.end(), entry.words.begin());
    ++entry.version;
  }

 private:
  struct Content {
    Handle lock = 0;
    std::uint64_t version = 0;
    ValueBlock value;
  };
  static constexpr std::size_t kWordCount = sizeof(Content) / sizeof(std::uint64_t);
  using Words = std::array<std::uint64_t, kWordCount>;
  struct Entry {
    std::atomic<std::uint64_t> version;
    std::array<std::atomic<std::uint64_t>, kWordCount> words;
  };

  Entry& get_entry(Handle lock) {
    return entries_.get_element<Entry>(get_handle_index(lock) % kEntryCount);
  }

  static constexpr std::uint32_t kEntryCount = 1 << 25;  // Fits a Segment.

  Segment entries_;
};

}  // namespace interlock::detail
