// Resource names in pool records.
#pragma once

#include <array>
#include <cstring>
#include <string_view>
#include <tuple>

#include "base/check.hpp"
#include "base/pool.hpp"
#include "base/short_bytes.hpp"

namespace interlock {

// Holds a short name itself, and refers to a slot of a NameStore for a longer one. It needs no
// alignment, so a record's one-byte members can follow it without padding.
template <std::size_t MaxInlineSize>
class BasicStoredName {
 public:
  BasicStoredName() = default;
  BasicStoredName(const BasicStoredName&) = delete;
  BasicStoredName& operator=(const BasicStoredName&) = delete;

  std::string_view get_view() const {
    if (is_inline()) {
      return {bytes_.data(), size_};
    }
    const Slot slot = get_slot();
    return {slot.bytes, slot.size};
  }

 private:
  friend class NameStore;

  struct Slot {
    const char* bytes;
    PoolIndex index;
    std::uint32_t size;
  };
  static_assert(sizeof(Slot) <= MaxInlineSize);

  bool is_inline() const { return size_ <= MaxInlineSize; }
  Slot get_slot() const {
    Slot slot{};
    std::memcpy(&slot, bytes_.data(), sizeof(slot));
    return slot;
  }

  std::array<char, MaxInlineSize> bytes_;  // The name, or else a Slot.
  std::uint8_t size_ = 0;                  // UINT8_MAX with a Slot.
};

// For the records of every lock. It holds a 128-bit hash, or a page's or row's binary key.
using StoredName = BasicStoredName<16>;
using WideStoredName = BasicStoredName<22>;

// Owns the bytes of long names, in one pool per size class. Unlike heap blocks, their memory
// returns to the kernel after a burst. Every operation is O(1). Not thread-safe.
class NameStore {
 public:
  static constexpr std::size_t kMaxSize = 272;

  // `name` must be empty, and `bytes` must have at most kMaxSize bytes.
  template <std::size_t Size>
  void assign(BasicStoredName<Size>& name, std::string_view bytes) {
    INTERLOCK_CHECK(bytes.size() <= kMaxSize, "name_size={}", bytes.size());
    name.size_ = bytes.size() <= Size ? bytes.size() : UINT8_MAX;
    if (name.is_inline()) {
      copy_bytes(bytes, name.bytes_.data());
      return;
    }
    visit_pool(bytes.size(), [&name, bytes](auto& pool) {
      const PoolIndex index = pool.allocate();
      bytes.copy(pool[index].data(), bytes.size());
      const typename BasicStoredName<Size>::Slot slot{pool[index].data(), index,
                                                      static_cast<std::uint32_t>(bytes.size())};
      std::memcpy(name.bytes_.data(), &slot, sizeof(slot));
    });
  }

  template <std::size_t Size>
  void clear(BasicStoredName<Size>& name) {
    if (!name.is_inline()) {
      visit_pool(name.get_slot().size, [&](auto& pool) { pool.free(name.get_slot().index); });
    }
    name.size_ = 0;
  }

  // Every name that was assigned must be discarded.
  void clear_all() {
    std::apply([](auto&... pools) { (pools.clear(), ...); }, pools_);
  }

  void trim_memory(TrimBudget& budget) {
    std::apply([&](auto&... pools) { (pools.trim_memory(budget), ...); }, pools_);
  }

 private:
  template <std::size_t... Sizes>
  using SlotPools = std::tuple<Pool<std::array<char, Sizes>>...>;

  // Calls visit(pool) for the smallest size class that holds `size` bytes.
  [[gnu::noinline]] void visit_pool(std::size_t size, auto&& visit) {
    const auto visit_if_large_enough = [&]<std::size_t Size>(Pool<std::array<char, Size>>& pool) {
      return size <= Size && (visit(pool), true);
    };
    std::apply([&](auto&... pools) { return (visit_if_large_enough(pools) || ...); }, pools_);
  }

  SlotPools<24, 32, 48, 64, 80, 96, 128, 160, 192, kMaxSize> pools_;
};

}  // namespace interlock
