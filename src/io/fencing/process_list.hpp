// The processes of this host that have used a node, in a file that survives the node's crash.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <interlock/types.hpp>
#include <mutex>
#include <set>
#include <vector>

#include "posix/file_descriptor.hpp"

namespace interlock::fencing {

// The file is never flushed, since no process survives the loss of the page cache. Thread-safe.
class ProcessList {
 public:
  // Reads or creates `file`. Throws std::runtime_error.
  explicit ProcessList(std::filesystem::path file);

  // `process_id` is 0 for a process that this PID namespace cannot see.
  Status add_process(pid_t process_id);
  // Returns the listed processes that may still run. One of another PID namespace is returned as 0.
  std::vector<pid_t> find_running_processes() const;
  Status clear();
  const std::filesystem::path& get_file() const { return file_; }

 private:
  struct Process {
    std::uint64_t pid_namespace = 0;
    pid_t id = 0;
    std::uint64_t start_time = 0;  // 0 if /proc hides it.

    auto operator<=>(const Process&) const = default;
  };

  static std::string format_line(const Process& process);
  bool is_visible(const Process& process) const;
  bool may_run(const Process& process) const;
  // Replaces the file by one that lists only the processes that may still run.
  Status compact_file();

  const std::filesystem::path file_;
  const std::string boot_id_;
  const std::uint64_t pid_namespace_;
  mutable std::mutex mutex_;
  std::set<Process> processes_;
  posix::FileDescriptor descriptor_;
  std::uint64_t file_size_ = 0;
  std::size_t compaction_threshold_ = 0;
};

}  // namespace interlock::fencing
