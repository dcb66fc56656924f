// Returns the free pages of the C library's heap to the kernel after each rebuild.
#pragma once

#include <malloc.h>
#include <unistd.h>

#include <atomic>
#include <fstream>

#include "posix/periodic_thread.hpp"

namespace interlock::detail {

// The small blocks of a fault's backlog and of an ended incarnation stay resident once they are
// freed, and each incarnation's threads get other arenas. A trim locks one arena at a time, so it
// runs only after a rebuild, on a thread of its own, and while the process is small. See
// journal/memory-return.md.
class HeapTrimmer {
 public:
  // `get_rebuild_count` may throw. Throws std::system_error.
  explicit HeapTrimmer(std::function<std::uint64_t()> get_rebuild_count,
                       Duration interval = std::chrono::seconds(4),
                       std::size_t max_resident_size = kMaxResidentSize)
      : get_rebuild_count_(std::move(get_rebuild_count)),
        max_resident_size_(max_resident_size),
        thread_("interlock-trim", [this, interval](const std::stop_token&) {
          if (std::exchange(has_started_, true)) {
            trim_after_rebuild();
          }
          return std::chrono::steady_clock::now() + interval;
        }) {}

 private:
  // Backlogs and purges outlast the rebuild.
  static constexpr int kTrimsPerRebuild = 2;
  // A trim makes one system call per free block of at least a page, while the node's threads may
  // wait for the arena. Each block has a resident header, so this limit bounds that wait.
  static constexpr std::size_t kMaxResidentSize = 512 << 20;

  // Excludes files and shared memory. Returns SIZE_MAX if the size is unknown.
  static std::size_t read_resident_size() {
    std::size_t total_page_count = 0;
    std::size_t resident_page_count = 0;
    std::size_t shared_page_count = 0;
    std::ifstream file("/proc/self/statm");
    return file >> total_page_count >> resident_page_count >> shared_page_count
               ? (resident_page_count - shared_page_count) * ::getpagesize()
               : SIZE_MAX;
  }

  void trim_after_rebuild() try {
    if (const std::uint64_t count = get_rebuild_count_();
        std::exchange(rebuild_count_, count) != count) {
      pending_trim_count_ = kTrimsPerRebuild;
    }
    // If the host has replaced malloc, the first call initializes glibc's, which is not
    // thread-safe.
    static std::atomic<bool> is_trimming = false;
    if (pending_trim_count_ != 0 && read_resident_size() <= max_resident_size_ &&
        !is_trimming.exchange(true)) {
      --pending_trim_count_;
      ::malloc_trim(0);
      is_trimming = false;
    }
  } catch (const std::exception&) {
    pending_trim_count_ = 0;  // The node is stopping.
  }

  std::function<std::uint64_t()> get_rebuild_count_;
  std::size_t max_resident_size_;
  std::uint64_t rebuild_count_ = 0;
  int pending_trim_count_ = 0;
  bool has_started_ = false;
  posix::PeriodicThread thread_;
};

}  // namespace interlock::detail
