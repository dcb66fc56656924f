// Masters that this node has recently used and that are not their name's directory node.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <vector>

#include "base/member_id.hpp"
#include "base/name.hpp"
#include "base/prefetch.hpp"

namespace interlock {

// Direct-mapped, with a fixed size of 64 KiB, which stays in cache. An entry is only a hint: a
// node that does not master the name forwards the request to the directory node.
class RouteCache {
 public:
  std::optional<NodeId> find(const HashedName& name) const {
    if (slots_.empty()) {
      return std::nullopt;
    }
    const NodeId slot = slots_[get_index(name)];
    return slot / kMaxNodeCount == get_tag(name) ? std::optional(slot % kMaxNodeCount)
                                                 : std::nullopt;
  }

  void prefetch_slot(const HashedName& name) const {
    if (!slots_.empty()) {
      prefetch_cache_line(&slots_[get_index(name)]);
    }
  }

  void insert(const HashedName& name, NodeId master) {
    slots_.resize(kSlotCount);
    slots_[get_index(name)] = get_tag(name) * kMaxNodeCount + master;
  }

  void erase(const HashedName& name) {
    if (find(name)) {
      slots_[get_index(name)] = 0;
    }
  }

 private:
  static constexpr std::size_t kSlotCount = 1 << 15;

  static std::size_t get_index(const HashedName& name) { return (name.hash >> 16) % kSlotCount; }
  // Never 0, which marks an empty slot.
  static std::uint32_t get_tag(const HashedName& name) {
    return std::max<std::uint32_t>(name.hash >> 54, 1);
  }

  std::vector<std::uint16_t> slots_;
};

}  // namespace interlock
