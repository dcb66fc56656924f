// The new requests that this node has accepted and has yet to send, by name.
#pragma once

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <list>
#include <vector>

#include "base/name.hpp"
#include "lock/mode.hpp"

namespace interlock {

// A request is not sent before an earlier one that conflicts with it. An entry is *due* once only
// its predecessors delay it. Entries may be stale. Bookkeeping only. Not thread-safe.
class UnsentRequestIndex {
 public:
  struct FirstEntry {
    LockId lock = LockId::none;  // LockId::none if the name has no entry.
    bool is_due = false;
  };

  bool is_empty() const { return queues_.empty(); }
  bool may_conflict(std::uint64_t name_hash, Mode mode) const {
    const auto queue = is_empty() ? queues_.end() : queues_.find(name_hash);
    return queue != queues_.end() && (queue->second.modes & get_conflict_mask(mode)) != 0;
  }

  // Returns the entry's number.
  std::uint64_t append_request(std::uint64_t name_hash, LockId lock, Mode mode) {
    get_queue(name_hash, mode).entries.emplace_back(++last_number_, lock);
    return last_number_;
  }
  // For a request that was sent once, and must be sent again.
  void prepend_request(std::uint64_t name_hash, LockId lock, Mode mode) {
    get_queue(name_hash, mode).entries.emplace_front(0, lock);
  }

  // Covers the name's present entries up to `number`.
  void mark_due(std::uint64_t name_hash, std::uint64_t number = UINT64_MAX) {
    if (const auto queue = queues_.find(name_hash); queue != queues_.end()) {
      queue->second.due_number = std::clamp(number, queue->second.due_number, last_number_);
    }
  }

  FirstEntry get_first_entry(std::uint64_t name_hash) const {
    const auto queue = queues_.find(name_hash);
    if (queue == queues_.end()) {
      return {};
    }
    const auto [number, lock] = queue->second.entries.front();
    return {lock, number <= queue->second.due_number};
  }
  void remove_first_entry(std::uint64_t name_hash) {
    const auto queue = queues_.find(name_hash);
    queue->second.entries.pop_front();
    if (queue->second.entries.empty()) {
      queues_.erase(queue);
    }
  }

  // A lock on `name` was sent or answered, so the name's first entry may have become stale.
  void record_change(std::string_view name) {
    if (!is_empty()) [[unlikely]] {
      if (const std::uint64_t hash = HashedName(name).hash; queues_.contains(hash)) {
        changed_names_.push_back(hash);
      }
    }
  }
  bool has_changed_names() const { return !changed_names_.empty(); }
  std::vector<std::uint64_t> take_changed_names() { return std::exchange(changed_names_, {}); }

  void trim_memory() {
    if (is_empty()) {
      queues_.rehash(0);
    }
  }

 private:
  struct Queue {
    std::list<std::pair<std::uint64_t, LockId>> entries;  // With their numbers. Never empty.
    std::uint64_t due_number = 0;
    ModeMask modes = 0;  // Of all entries so far.
  };

  Queue& get_queue(std::uint64_t name_hash, Mode added_mode) {
    Queue& queue = queues_[name_hash];
    queue.modes |= get_mode_bit(added_mode);
    return queue;
  }

  boost::unordered_flat_map<std::uint64_t, Queue> queues_;  // By name hash.
  std::vector<std::uint64_t> changed_names_;
  std::uint64_t last_number_ = 0;
};

}  // namespace interlock
