// Huge pages for the tables that outgrow the TLB. See journal/huge-pages.md.
#pragma once

#include <future>
#include <utility>
#include <vector>

#include "base/job_executor.hpp"
#include "base/page_buffer.hpp"
#include "base/time.hpp"
#include "base/trim_budget.hpp"

namespace interlock {

// The fault of a huge page clears 2 MiB and may compact memory, which takes milliseconds. So jobs
// take these faults in advance. While this object exists, it supplies each HugePageCursor on its
// thread. It holds no memory until one needs a page. Not thread-safe.
class HugePageReserve {
 public:
  static constexpr std::size_t kPageCount = 4;
  static constexpr Duration kIdleTimeout = std::chrono::seconds(3);

  explicit HugePageReserve(JobExecutor executor);
  HugePageReserve(const HugePageReserve&) = delete;
  HugePageReserve& operator=(const HugePageReserve&) = delete;
  ~HugePageReserve();

  // Frees the pages after one to two times kIdleTimeout without a request.
  void trim_memory(MonotonicTime now) {
    if (!pages_.empty() && now >= trim_time_) [[unlikely]] {
      trim_time_ = now + kIdleTimeout;
      if (!std::exchange(was_used_, false)) {
        pages_.clear();
      }
    }
  }

 private:
  friend class HugePageCursor;

  // Never waits. The result is empty if no page is ready.
  PageBuffer take_page();

  JobExecutor executor_;
  std::vector<std::future<PageBuffer>> pages_;  // In the order of their jobs.
  MonotonicTime trim_time_;
  bool was_used_ = false;
};

// Divides huge pages among the blocks of one table. Each block can be freed or discarded by itself,
// which turns the rest of its huge page into ordinary pages. Not thread-safe.
class HugePageCursor {
 public:
  // Returns a mapped and resident block of at least `size` bytes, in ordinary pages unless the
  // thread's HugePageReserve has a page. A larger block ends its huge page. Throws std::bad_alloc.
  PageBuffer allocate_block(std::size_t size);
  // Frees the unused part of the current page.
  void clear() { remainder_ = {}; }
  // The same, once kIdlePassCount calls have followed the latest allocate_block().
  void trim_memory(TrimBudget& budget) {
    if (remainder_.get_size() != 0 && ++idle_pass_count_ >= kIdlePassCount && !budget.is_spent()) {
      budget.consume_bytes(remainder_.get_size());
      clear();
    }
  }

 private:
  static constexpr int kIdlePassCount = HugePageReserve::kIdleTimeout / kTrimInterval;

  int idle_pass_count_ = 0;
  PageBuffer remainder_;
};

}  // namespace interlock
