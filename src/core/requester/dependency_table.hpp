// The locks and transactions that wait for a request of this node, besides that request's own.
#pragma once

#include <map>

#include "requester/records.hpp"
#include "requester/request_types.hpp"

namespace interlock {

// Each detection round reports all of them.
inline constexpr std::uint32_t kMaxDependencyCount = 100'000;

// A dependency lasts no longer than its request. Its number is never reused, so a number that is
// present at two instants was present between them.
class DependencyTable {
 public:
  struct Dependency {
    PoolIndex request_lock = 0;
    Dependent dependent;
  };

  // Replaces the request's dependency with the same `key`.
  void add_dependency(PoolIndex request_lock, std::uint64_t key, Dependent dependent) {
    remove_dependencies(request_lock, key, key);
    numbers_[{request_lock, key}] = ++last_number_;
    dependencies_[last_number_] = {request_lock, dependent};
  }

  [[gnu::noinline]] void remove_dependencies(PoolIndex request_lock, std::uint64_t first_key = 0,
                                             std::uint64_t last_key = UINT64_MAX) {
    const auto end = numbers_.upper_bound({request_lock, last_key});
    for (auto entry = numbers_.lower_bound({request_lock, first_key}); entry != end;
         entry = numbers_.erase(entry)) {
      dependencies_.erase(entry->second);
    }
  }

  bool is_empty() const { return numbers_.empty(); }
  bool has_dependents(PoolIndex request_lock) const {
    const auto entry = numbers_.lower_bound({request_lock, 0});
    return entry != numbers_.end() && entry->first.first == request_lock;
  }
  // By number.
  const std::map<std::uint64_t, Dependency>& get_entries() const { return dependencies_; }

 private:
  std::map<std::uint64_t, Dependency> dependencies_;
  std::map<std::pair<PoolIndex, std::uint64_t>, std::uint64_t> numbers_;  // By request and key.
  std::uint64_t last_number_ = 0;
};

}  // namespace interlock
