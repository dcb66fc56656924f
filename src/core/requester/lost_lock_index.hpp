// The locks that a rebuild must restore before their resources can grant.
#pragma once

#include <array>

#include "base/page_containers.hpp"
#include "base/pool.hpp"

namespace interlock {

// It exists only during a rebuild, so that no request pays for an index by name. An entry is never
// updated: its lock may since have been restored, or its slot freed or reused.
class LostLockIndex {
 public:
  void add_lock(std::uint64_t name_hash, PoolIndex lock) {
    entries_.push_back({lock, std::exchange(last_numbers_[get_table_index(name_hash)][name_hash],
                                            entries_.size() + 1)});
  }

  // Returns each lock once, and then 0.
  PoolIndex take_next_lock() {
    return taken_count_ < entries_.size() ? entries_[taken_count_++].lock : 0;
  }

  // Includes the locks that take_next_lock() has returned.
  template <typename Visitor>
  void visit_locks(std::uint64_t name_hash, Visitor&& visit) const {
    const auto& table = last_numbers_[get_table_index(name_hash)];
    const auto last = table.find(name_hash);
    for (std::uint32_t number = last != table.end() ? last->second : 0; number != 0;
         number = entries_[number - 1].previous_number) {
      visit(entries_[number - 1].lock);
    }
  }

 private:
  // An entry's number is its index plus 1.
  struct Entry {
    PoolIndex lock = 0;
    std::uint32_t previous_number = 0;  // With the same name hash.
  };

  // One table would rehash millions of names in one slice. The count is prime, since the lost
  // names share the hash bits that select their shards.
  static constexpr std::size_t kTableCount = 251;

  static std::size_t get_table_index(std::uint64_t name_hash) { return name_hash % kTableCount; }

  PageVector<Entry> entries_;
  // By name hash.
  std::array<PageHashMap<std::uint64_t, std::uint32_t>, kTableCount> last_numbers_;
  std::size_t taken_count_ = 0;
};

}  // namespace interlock
