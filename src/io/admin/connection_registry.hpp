// What the operator endpoint knows of the connections to its node's socket.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <interlock/types.hpp>
#include <map>
#include <mutex>
#include <set>
#include <string>

#include "base/status_macros.hpp"
#include "config/cluster_config.hpp"
#include "posix/event_descriptor.hpp"

namespace interlock::admin {

inline constexpr std::string_view kTerminationReason = "an operator ran `interlock terminate`";
inline constexpr std::string_view kTerminationRefusal =
    "the node has a fence_agent, so the process could still write to its own storage. Kill the "
    "process, or evict the node";

// An incarnation answers operators from its start, but asks to join only at `end_time`.
struct JoinDelay {
  MonotonicTime end_time;  // On the boot clock.
  std::string reason;
};

// The socket server fills it. A connection's ID is the notice context of its locks. Thread-safe.
class ConnectionRegistry {
 public:
  struct Entry {
    std::uint32_t process_id = 0;
    std::string label;
  };

  // The configuration that the socket server applies to its connections. Every incarnation of the
  // node uses it too, whatever the file holds by then. Set before the first one opens.
  void set_config(ClusterConfig config) { config_ = std::move(config); }
  const ClusterConfig& get_config() const { return config_; }
  // Set while no incarnation exists.
  void set_join_delay(JoinDelay delay) { join_delay_ = std::move(delay); }
  const JoinDelay& get_join_delay() const { return join_delay_; }
  // `interlock quiesce` lasts for the process, so each incarnation takes it over.
  void set_quiescing(bool is_quiescing) { is_quiescing_ = is_quiescing; }
  bool is_quiescing() const { return is_quiescing_; }

  // Passes the process ID of each present and later entry to `observer`, which may be empty.
  // Returns its first error.
  Status set_process_observer(std::function<Status(pid_t)> observer) {
    const std::lock_guard lock(mutex_);
    process_observer_ = std::move(observer);
    for (const auto& [id, entry] : entries_) {
      INTERLOCK_RETURN_IF_ERROR(report_process(entry.process_id));
    }
    return {};
  }
  // After an error of the observer there is no entry, and the caller refuses the connection.
  Status add_entry(std::uint64_t id, std::uint32_t process_id) {
    const std::lock_guard lock(mutex_);
    INTERLOCK_RETURN_IF_ERROR(report_process(process_id));
    entries_[id] = {process_id};
    return {};
  }
  // Follows add_entry(), and keeps its process ID.
  void set_entry(std::uint64_t id, Entry entry) {
    const std::lock_guard lock(mutex_);
    entries_[id] = std::move(entry);
  }
  void erase_entry(std::uint64_t id) {
    const std::lock_guard lock(mutex_);
    entries_.erase(id);
    closed_ids_.erase(id);
  }
  // Precedes the close of the socket. The entry and its locks can outlast that.
  void mark_closed(std::uint64_t id) {
    const std::lock_guard lock(mutex_);
    closed_ids_.insert(id);
  }
  bool is_closed(std::uint64_t id) const {
    const std::lock_guard lock(mutex_);
    return closed_ids_.contains(id);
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
  Status report_process(std::uint32_t process_id) const {
    return process_observer_ ? process_observer_(static_cast<pid_t>(process_id)) : Status();
  }

  ClusterConfig config_;
  JoinDelay join_delay_;
  std::atomic<bool> is_quiescing_ = false;
  std::function<Status(pid_t)> process_observer_;
  posix::EventDescriptor descriptor_;
  mutable std::mutex mutex_;
  std::map<std::uint64_t, Entry> entries_;
  std::set<std::uint64_t> closed_ids_;
  std::set<std::uint64_t> termination_requests_;
};

}  // namespace interlock::admin
