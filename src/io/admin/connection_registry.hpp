// What the operator endpoint knows of the connections to its node's socket.
#pragma once

#include <cstdint>
#include <map>
#include <mutex>
#include <set>
#include <string>

#include "posix/event_descriptor.hpp"

namespace interlock::admin {

inline constexpr std::string_view kTerminationReason = "an operator ran `interlock terminate`";

// The socket server fills it. A connection's ID is the notice context of its locks. Thread-safe.
class ConnectionRegistry {
 public:
  struct Entry {
    std::uint32_t process_id = 0;
    std::string label;
  };

  void set_entry(std::uint64_t id, Entry entry) {
    const std::lock_guard lock(mutex_);
    entries_[id] = std::move(entry);
  }
  void erase_entry(std::uint64_t id) {
    const std::lock_guard lock(mutex_);
    entries_.erase(id);
  }
  // Returns an empty entry for a connection that has closed.
  Entry get_entry(std::uint64_t id) const {
    const std::lock_guard lock(mutex_);
    const auto entry = entries_.find(id);
    return entry == entries_.end() ? Entry() : entry->second;
  }

  void request_termination(std::uint64_t id) {
    const std::lock_guard lock(mutex_);
    if (termination_requests_.insert(id).second) {
      descriptor_.set_readable();
    }
  }
  // Readable after request_termination().
  int get_descriptor() const { return descriptor_.get(); }
  std::set<std::uint64_t> take_termination_requests() {
    const std::lock_guard lock(mutex_);
    descriptor_.clear_readable();
    return std::exchange(termination_requests_, {});
  }

 private:
  posix::EventDescriptor descriptor_;
  mutable std::mutex mutex_;
  std::map<std::uint64_t, Entry> entries_;
  std::set<std::uint64_t> termination_requests_;
};

}  // namespace interlock::admin
