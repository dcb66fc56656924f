#include "deadlock/round_reports.hpp"

#include <xxhash.h>

#include "base/page_containers.hpp"
#include "base/prefetch.hpp"

namespace interlock::deadlock {
namespace {

constexpr std::uint32_t kNoSet = UINT32_MAX;

std::uint64_t hash_transaction(TransactionId id) { return XXH3_64bits(&id, sizeof(id)); }

const LockEntry& get_lock_entry(const LockEntry& entry) { return entry; }
const LockEntry& get_lock_entry(const WaitEntry& entry) { return entry.lock; }

// Disjoint sets of hashes. It keeps 32 bits of each beside its position, and a collision only
// merges two sets. A set is named by the position of its root.
class DisjointHashSets {
 public:
  explicit DisjointHashSets(std::size_t max_count) : slots_(max_count + max_count / 2 + 1) {}

  void prefetch_slot(std::uint64_t hash) const { prefetch_cache_line(&slots_[get_home(hash)]); }
  // Returns kNoSet unless `hash` has been added.
  std::uint32_t find_set(std::uint64_t hash) {
    const std::uint32_t position = find_position(hash);
    return slots_[position].tag != 0 ? find_root(position) : kNoSet;
  }
  std::uint32_t add_hash(std::uint64_t hash) {
    const std::uint32_t position = find_position(hash);
    if (slots_[position].tag == 0) {
      slots_[position] = {get_tag(hash), position};
    }
    return find_root(position);
  }
  // Returns the merged set, which has the sum of the values. The larger one keeps its root.
  std::uint32_t merge_sets(std::uint32_t first, std::uint32_t second) {
    if (first != second) {
      if (slots_[first].value < slots_[second].value) {
        std::swap(first, second);
      }
      slots_[second].parent = first;
      slots_[first].value += slots_[second].value;
    }
    return first;
  }
  std::uint32_t find_root(std::uint32_t position) {
    while (slots_[position].parent != position) {
      position = slots_[position].parent = slots_[slots_[position].parent].parent;
    }
    return position;
  }
  void prefetch_set(std::uint32_t set) const { prefetch_cache_line(&slots_[set]); }
  std::uint32_t& get_value(std::uint32_t set) { return slots_[set].value; }

 private:
  struct Slot {
    std::uint32_t tag = 0;  // 0 in an empty slot.
    std::uint32_t parent = 0;
    std::uint32_t value = 0;
  };

  static std::uint32_t get_tag(std::uint64_t hash) { return static_cast<std::uint32_t>(hash) | 1; }
  std::size_t get_home(std::uint64_t hash) const { return (hash >> 32) * slots_.size() >> 32; }
  std::uint32_t find_position(std::uint64_t hash) const {
    std::size_t position = get_home(hash);
    while (slots_[position].tag != 0 && slots_[position].tag != get_tag(hash)) {
      position = position + 1 != slots_.size() ? position + 1 : 0;
    }
    return position;
  }

  HugePageVector<Slot> slots_;
};

// Appends the set of each entry to `entry_sets`, and counts the entry in the set's value. A hold
// adds no hash, since WaitTable ignores a transaction or a resource without a wait.
template <typename Entry>
void connect_entries(const RoundReports::Chunks<Entry>& chunks, DisjointHashSets& sets,
                     HugePageVector<std::uint32_t>& entry_sets) {
  const auto find_set = [&sets](std::uint64_t hash) {
    return std::is_same_v<Entry, WaitEntry> ? sets.add_hash(hash) : sets.find_set(hash);
  };
  std::vector<std::pair<std::uint64_t, std::uint64_t>> hashes;
  for (const auto& [node, entries] : chunks) {
    hashes.clear();
    for (const Entry& entry : entries) {
      const LockEntry& lock = get_lock_entry(entry);
      hashes.emplace_back(hash_transaction(lock.transaction.id), lock.name_hash);
      sets.prefetch_slot(hashes.back().first);
      sets.prefetch_slot(hashes.back().second);
    }
    for (const auto& [transaction_hash, name_hash] : hashes) {
      std::uint32_t set = find_set(transaction_hash);
      if (set != kNoSet) {
        const std::uint32_t resource_set = find_set(name_hash);
        set = resource_set != kNoSet ? sets.merge_sets(set, resource_set) : set;
        ++sets.get_value(set);
      }
      entry_sets.push_back(set);
    }
  }
}

}  // namespace

void RoundReports::add_waits(NodeId node, PageVector<WaitEntry> entries) {
  wait_count_ += entries.size();
  entry_count_ += entries.size();
  wait_chunks_.emplace_back(node, std::move(entries));
}

void RoundReports::add_holds(NodeId node, PageVector<LockEntry> entries) {
  entry_count_ += entries.size();
  hold_chunks_.emplace_back(node, std::move(entries));
}

void RoundReports::list_transactions() {
  PageHashSet<std::pair<std::uint64_t, std::uint64_t>> listed_ids;
  for (const auto& [node, entries] : wait_chunks_) {
    for (const WaitEntry& entry : entries) {
      const TransactionId id = entry.lock.transaction.id;
      if (listed_ids.emplace(id.origin, id.sequence).second) {
        transactions_.push_back(id);
      }
    }
  }
}

// Calls select_part() for each wait and then for each hold. It returns null to omit the entry.
template <typename PartSelector>
void RoundReports::assign_entries(PartSelector&& select_part) {
  const auto assign_chunks = [&](const auto& chunks, auto PartEntries::*list) {
    for (const auto& [node, entries] : chunks) {
      for (const auto& entry : entries) {
        if (PartEntries* const part = select_part()) {
          (part->*list).push_back({&entry, node});
        }
      }
    }
  };
  assign_chunks(wait_chunks_, &PartEntries::waits);
  assign_chunks(hold_chunks_, &PartEntries::holds);
}

void RoundReports::divide_entries(std::size_t part_lock_count) {
  if (wait_count_ == 0) {
    return;
  }
  if (entry_count_ <= part_lock_count && excluded_.empty()) {
    return assign_entries([part = &parts_.emplace_back()] { return part; });
  }
  DisjointHashSets sets(2 * wait_count_ + excluded_.size());
  for (const TransactionId transaction : excluded_) {
    sets.add_hash(hash_transaction(transaction));
  }
  HugePageVector<std::uint32_t> entry_sets;
  entry_sets.reserve(entry_count_);
  connect_entries(wait_chunks_, sets, entry_sets);
  connect_entries(hold_chunks_, sets, entry_sets);

  // The value of a set changes from its size to kFirstPart plus the index of its part.
  constexpr std::uint32_t kFirstPart = 1U << 31;
  for (const TransactionId transaction : excluded_) {
    sets.get_value(sets.find_set(hash_transaction(transaction))) = kNoSet;
  }
  constexpr std::size_t kPrefetchDistance = 16;
  const std::size_t max_size = std::max(part_lock_count, entry_count_ / kMaxPartCount + 1);
  std::size_t size = max_size;  // Of the last part.
  std::size_t index = 0;
  assign_entries([&]() -> PartEntries* {
    if (const std::size_t ahead = index + kPrefetchDistance;
        ahead < entry_sets.size() && entry_sets[ahead] != kNoSet) {
      sets.prefetch_set(entry_sets[ahead]);
    }
    const std::uint32_t set = entry_sets[index++];
    if (set == kNoSet) {
      return nullptr;
    }
    std::uint32_t& value = sets.get_value(sets.find_root(set));
    if (value < kFirstPart) {
      if (size >= max_size) {
        parts_.emplace_back();
        size = 0;
      }
      size += std::exchange(value, kFirstPart + parts_.size() - 1);
    }
    return value != kNoSet ? &parts_[value - kFirstPart] : nullptr;
  });
}

}  // namespace interlock::deadlock
