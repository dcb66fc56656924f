// The processes of this host that have used a node, in a file that survives the node's crash.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <interlock/types.hpp>
#include <mutex>
#include <set>
#include <vector>

namespace interlock::fencing {

// The file is never flushed, since no process survives the loss of the page cache.
//
// Two starts of one node may have the file open at once. So the file is the only state that counts,
// and each operation opens and locks it. Thread-safe.
class ProcessList {
 public:
  // Reads or creates `file`. Throws std::runtime_error.
  explicit ProcessList(std::filesystem::path file);

  // `process_id` is 0 for a process that this PID namespace cannot see.
  Status add_process(pid_t process_id);
  // Returns the listed processes that may still run. One of another PID namespace is returned as 0.
  // Throws std::runtime_error.
  std::vector<pid_t> find_running_processes() const;
  // Removes the processes that this object has added, or found at its construction.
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
  // These two need the lock of the file, and throw std::runtime_error.
  std::set<Process> read_processes() const;
  // Replaces the file by one that lists those of `processes` that may still run.
  void replace_file(std::set<Process> processes);

  const std::filesystem::path file_;
  const std::string boot_id_;
  const std::uint64_t pid_namespace_;
  mutable std::mutex mutex_;
  std::set<Process> initial_processes_;
  std::set<Process> added_processes_;
  std::size_t compaction_threshold_ = 0;
};

}  // namespace interlock::fencing
