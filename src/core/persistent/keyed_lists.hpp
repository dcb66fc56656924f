// Lists of pool records that have the same key.
#pragma once

#include "base/index_list.hpp"
#include "base/segmented_index.hpp"

namespace interlock {

// Each list is circular, through the member `ListLinks key_links`, and a hash index has its front.
// So a key takes no record of its own. Every operation is O(1). Not thread-safe.
template <typename Record>
class KeyedLists {
 public:
  explicit KeyedLists(Pool<Record>& pool) : pool_(pool) {}

  // Returns the front of the list for whose records has_key(index) is true, or 0.
  PoolIndex find_front(std::uint64_t hash, const auto& has_key) const {
    return fronts_.find(hash, has_key);
  }

  // `front` is that of the list, or 0 if the key has none.
  void push_back(std::uint64_t hash, PoolIndex front, PoolIndex index) {
    if (front == 0) {
      pool_[index].key_links = {index, index};
      fronts_.insert(hash, index);
      return;
    }
    const PoolIndex back = std::exchange(pool_[front].key_links.previous, index);
    pool_[index].key_links = {back, front};
    pool_[back].key_links.next = index;
  }

  void push_front(std::uint64_t hash, PoolIndex front, PoolIndex index) {
    push_back(hash, front, index);
    if (front != 0) {
      fronts_.erase(hash, front);
      fronts_.insert(hash, index);
    }
  }

  void erase(std::uint64_t hash, PoolIndex index) {
    const ListLinks links = pool_[index].key_links;
    pool_[links.previous].key_links.next = links.next;
    pool_[links.next].key_links.previous = links.previous;
    if (fronts_.erase(hash, index) && links.next != index) {
      fronts_.insert(hash, links.next);
    }
  }

  // Calls visit(index) while it returns true. Returns whether it always has.
  bool visit_list(PoolIndex front, const auto& visit) const {
    for (PoolIndex index = front; index != 0;) {
      if (!visit(index)) {
        return false;
      }
      index = pool_[index].key_links.next != front ? pool_[index].key_links.next : 0;
    }
    return true;
  }

  void prefetch_front(std::uint64_t hash) const { fronts_.prefetch_slot(hash); }
  void trim_memory(TrimBudget& budget) { fronts_.trim_memory(budget); }

 private:
  Pool<Record>& pool_;
  SegmentedIndex fronts_;
};

}  // namespace interlock
