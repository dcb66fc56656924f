// The hot delegations of a node, which the engine publishes to its sessions.
#pragma once

#include <array>
#include <atomic>

#include "base/name.hpp"
#include "session/fast_slot.hpp"

namespace interlock::detail {

// Direct-mapped by name and mode. The engine writes an entry only while its token is 0, so a reader
// that finds the same token before and after has read that publication's name.
class DelegationTable {
 public:
  static constexpr std::uint32_t kEntryCount = 4096;

  static std::uint32_t get_index(const HashedName& name, Mode mode) {
    return (name.hash + static_cast<std::uint64_t>(mode)) % kEntryCount;
  }
  static std::uint32_t get_index(DelegationToken token) { return token % kEntryCount; }

  // Returns the token of the delegation of `name` in `mode`, or 0. The result holds only if
  // get_token_word() still has it afterwards.
  DelegationToken find_token(const HashedName& name, Mode mode) const {
    const std::uint32_t index = get_index(name, mode);
    const DelegationToken token = tokens_[index].load(std::memory_order_acquire);
    if (token == 0) {
      return 0;
    }
    for (std::size_t word = 0; word < get_word_count(name); ++word) {
      if (keys_[index][word].load(std::memory_order_acquire) != get_key_word(name, mode, word)) {
        return 0;
      }
    }
    return token;
  }
  const std::atomic<DelegationToken>& get_token_word(DelegationToken token) const {
    return tokens_[get_index(token)];
  }

  // For the engine. `publication_number` is positive and never repeats. Needs an unused entry.
  DelegationToken publish_delegation(const HashedName& name, Mode mode,
                                     std::uint64_t publication_number) {
    const std::uint32_t index = get_index(name, mode);
    for (std::size_t word = 0; word < get_word_count(name); ++word) {
      keys_[index][word].store(get_key_word(name, mode, word), std::memory_order_release);
    }
    return tokens_[index] = publication_number * kEntryCount + index;
  }
  void revoke_delegation(DelegationToken token) { tokens_[get_index(token)] = 0; }

 private:
  // A key is the mode and the name's size in one word, and then the name.
  using Key = std::array<std::atomic<std::uint64_t>, 1 + (kMaxNameSize + 7) / 8>;

  static std::size_t get_word_count(const HashedName& name) {
    return 1 + (name.bytes.size() + 7) / 8;
  }
  static std::uint64_t get_key_word(const HashedName& name, Mode mode, std::size_t index) {
    if (index == 0) {
      return name.bytes.size() << 8 | static_cast<std::uint64_t>(mode);
    }
    std::uint64_t word = 0;
    name.bytes.copy(reinterpret_cast<char*>(&word), sizeof(word), (index - 1) * sizeof(word));
    return word;
  }

  std::array<std::atomic<DelegationToken>, kEntryCount> tokens_;
  std::array<Key, kEntryCount> keys_;
};

}  // namespace interlock::detail
