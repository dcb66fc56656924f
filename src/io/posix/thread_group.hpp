// The library's threads of one node, which fail together.
#pragma once

#include <unistd.h>

#include <array>
#include <atomic>
#include <cstdio>
#include <exception>
#include <memory>
#include <utility>

#include "base/time.hpp"

namespace interlock::posix {

// A thread that start_thread_without_signals() starts joins the group of the thread that starts it.
// An exception that leaves such a thread is recorded here instead of ending the host process. A
// socket that a member of any group opens is closed in the child of a fork(). Thread-safe.
class ThreadGroup : public std::enable_shared_from_this<ThreadGroup> {
 public:
  // Makes the calling thread a member of `group`, which may be null, while it exists.
  class Scope {
   public:
    explicit Scope(ThreadGroup* group) : outer_group_(std::exchange(current_group, group)) {}
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;
    ~Scope() { current_group = outer_group_; }

   private:
    ThreadGroup* outer_group_;
  };

  // Threads beyond this number are not listed in get_members().
  static constexpr std::size_t kMaxMemberCount = 128;

  struct Member {
    std::atomic<pid_t> thread_id = 0;      // 0 in an unused entry.
    std::atomic<bool> is_boosted = false;  // By a PriorityBooster.
  };

  // Lists the calling thread, which is the library's own, in get_members() while it exists.
  class Registration {
   public:
    explicit Registration(ThreadGroup& group) {
      const pid_t thread_id = ::gettid();
      for (Member& member : group.members_) {
        if (pid_t expected = 0; member.thread_id.compare_exchange_strong(expected, thread_id)) {
          current_member = &member;
          return;
        }
      }
    }
    Registration(const Registration&) = delete;
    Registration& operator=(const Registration&) = delete;
    ~Registration() {
      if (current_member != nullptr) {
        std::exchange(current_member, nullptr)->thread_id = 0;
      }
    }
  };

  std::array<Member, kMaxMemberCount>& get_members() { return members_; }
  static bool is_thread_registered() { return current_member != nullptr; }
  // Whether the calling thread has real-time priority now, so that it must not spin.
  static bool is_thread_boosted() {
    return current_member != nullptr && current_member->is_boosted.load(std::memory_order_relaxed);
  }

  // Returns the calling thread's group, or null.
  static ThreadGroup* get_current() { return current_group; }

  // Records the exception that is being handled, if it is the first. has_failed() holds
  // afterwards. Allocates nothing.
  void record_exception() noexcept {
    if (is_recording_.exchange(true)) {
      has_failed_.wait(false);
      return;
    }
    const char* description = "unknown exception";
    try {
      throw;
    } catch (const std::exception& error) {
      description = error.what();
    } catch (...) {
    }
    std::snprintf(failure_.data(), failure_.size(), "an exception stopped the node: %s",
                  description);
    has_failed_ = true;
    has_failed_.notify_all();
  }

  // Other programs need every core until `end_time`, so an optional thread must not take one.
  void record_core_shortage(MonotonicTime end_time) { core_shortage_end_time_ = end_time; }
  static bool has_core_shortage(MonotonicTime now) {
    return current_group != nullptr && now < current_group->core_shortage_end_time_.load();
  }

  bool has_failed() const { return has_failed_; }
  // Needs has_failed().
  const char* get_failure() const { return failure_.data(); }

 private:
  static inline thread_local ThreadGroup* current_group = nullptr;
  static inline thread_local Member* current_member = nullptr;

  std::array<Member, kMaxMemberCount> members_;
  std::atomic<MonotonicTime> core_shortage_end_time_;  // Of the boot clock.
  std::atomic<bool> is_recording_ = false;
  std::atomic<bool> has_failed_ = false;
  std::array<char, 256> failure_{};
};

}  // namespace interlock::posix
