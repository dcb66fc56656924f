#include "requester/lock_name_index.hpp"

#include <boost/container/static_vector.hpp>

#include "base/name.hpp"

namespace interlock {
namespace {

// The cache misses of this many insertions overlap.
constexpr std::size_t kInsertionBatchSize = 16;

// One multiplication would spread consecutive locks so evenly that all segments grow in one step.
std::uint64_t hash_lock_index(PoolIndex lock) {
  const std::uint64_t product = lock * 0x9e3779b97f4a7c15U;
  return (product ^ product >> 32) * 0x9e3779b97f4a7c15U;
}

}  // namespace

template <typename Predicate>
void LockNameIndex::index_locks(std::uint32_t count, const Predicate& is_selected) {
  const auto get_slot = [this](std::uint32_t position) -> PoolIndex& {
    return recent_locks_[(last_generation_ + 1 - recent_count_ + position) % kMaxRecentCount];
  };
  for (std::uint32_t position = 0; position < count;) {
    boost::container::static_vector<std::pair<PoolIndex, std::uint64_t>, kInsertionBatchSize> batch;
    for (; position < count && batch.size() < batch.capacity(); ++position) {
      locks_.prefetch_record(get_slot(position + kInsertionBatchSize));
      if (const PoolIndex lock = get_slot(position); lock != 0 && is_selected(lock)) {
        get_slot(position) = 0;
        batch.emplace_back(lock, HashedName(locks_[lock].name.get_view()).hash);
        first_locks_.prefetch_slot(batch.back().second);
      }
    }
    for (const auto& [lock, name_hash] : batch) {
      insert_lock(lock, name_hash);
    }
  }
}

[[gnu::noinline]] void LockNameIndex::index_oldest_locks(std::uint32_t count) {
  index_locks(count, [](PoolIndex /*lock*/) { return true; });
  recent_count_ -= count;
}

void LockNameIndex::index_selected_locks(const std::function<bool(PoolIndex)>& is_selected) {
  index_locks(recent_count_, is_selected);
}

void LockNameIndex::insert_lock(PoolIndex lock, std::uint64_t name_hash) {
  if (first_locks_.find_first(name_hash) == 0) {
    return first_locks_.insert(name_hash, lock);
  }
  const PoolIndex duplicate = duplicates_.allocate();
  duplicates_[duplicate].lock = lock;
  duplicates_by_lock_.insert(hash_lock_index(lock), duplicate);
  IndexList<Duplicate> list(duplicate_lists_.find_first(name_hash));
  if (list.is_empty()) {
    duplicate_lists_.insert(name_hash, duplicate);
  }
  list.push_back(duplicates_, duplicate);
}

[[gnu::noinline]] void LockNameIndex::erase_lock(PoolIndex lock) {
  const std::uint64_t name_hash = HashedName(locks_[lock].name.get_view()).hash;
  if (first_locks_.erase(name_hash, lock)) {
    return;
  }
  const PoolIndex duplicate = duplicates_by_lock_.find(
      hash_lock_index(lock), [&](PoolIndex other) { return duplicates_[other].lock == lock; });
  duplicates_by_lock_.erase(hash_lock_index(lock), duplicate);
  IndexList<Duplicate> list(duplicate_lists_.find_first(name_hash));
  list.erase(duplicates_, duplicate);
  if (duplicate_lists_.erase(name_hash, duplicate) && !list.is_empty()) {
    duplicate_lists_.insert(name_hash, list.get_front());
  }
  duplicates_.free(duplicate);
}

void LockNameIndex::trim_memory(TrimBudget& budget) {
  first_locks_.trim_memory(budget);
  duplicates_.trim_memory(budget);
  duplicate_lists_.trim_memory(budget);
  duplicates_by_lock_.trim_memory(budget);
}

}  // namespace interlock
