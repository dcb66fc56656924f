// One node's resident locks in the `national` workload, as a buffer manager keeps them.
#pragma once

#include <atomic>
#include <deque>
#include <future>
#include <interlock/interlock.hpp>

#include "bench/results.hpp"
#include "history/history_writer.hpp"

namespace interlock::bench {

// Has a thread, a queue and a history of its own, so it works with every session model. It takes
// its locks, converts one down on a blocking notice, and later tries to convert it back, which
// keeps the mix of modes. A lock has at most one request pending.
class PageCache {
 public:
  // After a rejoin it takes its locks at a limited rate. The references must outlive it. Throws.
  PageCache(const Plan& plan, Node& node, bool is_rejoining, Results& results);
  PageCache(const PageCache&) = delete;
  PageCache& operator=(const PageCache&) = delete;
  ~PageCache() { should_stop_ = true; }

  // Waits up to `timeout`, and returns whether it has taken every lock. Throws if it has stopped.
  bool wait_until_loaded(Duration timeout);
  // Makes the node leave, and answers notices during its handover. Throws.
  void leave_cluster();
  // Stops the thread and closes the history. The locks stay held. Throws.
  void close_cache();

 private:
  struct Entry {
    LockId lock = LockId::none;
    std::uint32_t lock_number = 0;
    Mode held_mode = Mode::NL;
    Mode allowed_mode = Mode::EX;  // By the notices since its latest request for a higher mode.
    bool is_pending = false;
    bool is_reuse_scheduled = false;
  };

  struct Reuse {
    MonotonicTime time;
    Entry* entry = nullptr;
  };

  void run_cache();
  void handle_event(const Event& event);
  void load_entries();
  void reuse_entries();
  void request_lock(Entry& entry);
  void request_conversion(Entry& entry, Mode mode, const RequestOptions& options);
  // Converts `entry` down if it must, or else schedules its return to the page's mode.
  void advance_entry(Entry& entry);
  void check_request(Entry& entry, StatusCode status);
  MonotonicTime get_next_deadline() const;

  const Plan& plan_;
  Node& node_;
  const Duration load_interval_;
  Results& results_;
  CompletionQueue queue_;
  history::HistoryWriter history_;
  std::deque<Entry> entries_;
  std::deque<Reuse> reuses_;  // In the order of their times.
  std::uint32_t next_lock_number_ = 0;
  std::size_t held_count_ = 0;
  MonotonicTime now_;
  MonotonicTime next_load_time_;
  bool is_fenced_ = false;
  std::atomic<bool> is_loaded_ = false;
  std::atomic<bool> is_leaving_ = false;
  std::atomic<bool> should_stop_ = false;
  std::future<void> task_;  // Its destructor joins the thread.
};

}  // namespace interlock::bench
