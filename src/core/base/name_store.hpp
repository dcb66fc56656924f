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
    return {is_inline() ? bytes_.data() : get_slot().bytes, size_};
  }

 private:
  friend class NameStore;

  struct Slot {
    const char* bytes;
    PoolIndex index;
  };
  static_assert(sizeof(Slot) <= MaxInlineSize);

  bool is_inline() const { return size_ <= MaxInlineSize; }
  Slot get_slot() const {
    Slot slot{};
    std::memcpy(&slot, bytes_.data(), sizeof(slot));
    return slot;
  }

  std::array<char, MaxInlineSize> bytes_;  // The name, or else a Slot.
  std::uint8_t size_ = 0;
};

// For the records of every lock. It holds a 128-bit hash, or a page's or row's binary key.
using StoredName = BasicStoredName<16>;
using WideStoredName = BasicStoredName<22>;

// Owns the bytes of long names, in one pool per size class. Unlike heap blocks, their memory
// returns to the kernel after a burst. Every operation is O(1). Not thread-safe.
class NameStore {
 public:
  // `name` must be empty, and `bytes` must have at most 255 bytes.
  template <std::size_t Size>
  void assign(BasicStoredName<Size>& name, std::string_view bytes) {
    INTERLOCK_CHECK(bytes.size() <= UINT8_MAX, "name_size={}", bytes.size());
    name.size_ = bytes.size();
    if (name.is_inline()) {
      copy_bytes(bytes, name.bytes_.data());
      return;
    }
    visit_pool(name, [&name, bytes](auto& pool) {
      const PoolIndex index = pool.allocate();
      bytes.copy(pool[index].data(), bytes.size());
      const typename BasicStoredName<Size>::Slot slot{pool[index].data(), index};
      std::memcpy(name.bytes_.data(), &slot, sizeof(slot));
    });
  }

  template <std::size_t Size>
  void clear(BasicStoredName<Size>& name) {
    if (!name.is_inline()) {
      visit_pool(name, [&](auto& pool) { pool.free(name.get_slot().index); });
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

  // Calls visit(pool) for the smallest size class that holds `name`.
  [[gnu::noinline]] void visit_pool(const auto& name, auto&& visit) {
    const auto visit_if_large_enough = [&]<std::size_t Size>(Pool<std::array<char, Size>>& pool) {
      return name.size_ <= Size && (visit(pool), true);
    };
    std::apply([&](auto&... pools) { return (visit_if_large_enough(pools) || ...); }, pools_);
  }

  SlotPools<24, 32, 48, 64, 80, 96, 128, 160, 192, 256> pools_;
};

}  // namespace interlock
