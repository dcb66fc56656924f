// The latest conversion of each lock of a client, so that the client can take it back.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/pool.hpp"
#include "session/operation.hpp"

namespace interlock::detail {

struct Conversion {
  std::uint64_t number = 0;  // The client's request number.
  Mode mode = Mode::NL;
  // The mode that the application held. The engine's is higher while a down-conversion is deferred.
  Mode prior_mode = Mode::NL;
  bool is_hold = false;  // It comes from "hold at least".
  bool adds_persistence = false;
  bool needs_confirmation = false;  // The lock holds PW, for both `prior_mode` and `mode`.
  bool is_confirmation_overdue = false;
  PortId port = 0;
  // The lock's conversions in the WriteBarrier. They run in order, and only the last has a port.
  std::uint32_t deferred_count = 0;
  Operation* deferred_operation = nullptr;  // This conversion, while it is one of them.
};

// Locks are named by the index of their HandleBinding. Not thread-safe.
class ConversionLog {
 public:
  // Returns null if the lock was never converted. The result is valid until the next change.
  Conversion* find_conversion(PoolIndex lock) {
    const auto entry = conversions_.find(lock);
    return entry != conversions_.end() ? &entry->second : nullptr;
  }
  // Takes time for every converted lock.
  template <typename Predicate>
  std::vector<PoolIndex> select_locks(Predicate&& is_selected) const {
    std::vector<PoolIndex> locks;
    for (const auto& [lock, conversion] : conversions_) {
      if (is_selected(conversion)) {
        locks.push_back(lock);
      }
    }
    return locks;
  }

  Conversion& find_or_add_conversion(PoolIndex lock) { return conversions_[lock]; }
  void remove_lock(PoolIndex lock) {
    if (!conversions_.empty() && conversions_.erase(lock) != 0 && conversions_.empty() &&
        conversions_.bucket_count() > kMaxIdleBucketCount) [[unlikely]] {
      conversions_.rehash(0);
    }
  }

 private:
  static constexpr std::size_t kMaxIdleBucketCount = 4096;

  boost::unordered_flat_map<PoolIndex, Conversion> conversions_;
};

}  // namespace interlock::detail
