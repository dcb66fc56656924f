#include "server/lock_losses.hpp"

#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <filesystem>

#include "posix/process_state.hpp"

namespace interlock::server {

Duration get_start_time_resolution() {
  return Duration(std::chrono::seconds(1)) / ::sysconf(_SC_CLK_TCK);
}

MonotonicTime read_process_start_time(std::uint32_t process_id) {
  // In the /proc of another PID namespace, `process_id` is another process.
  std::error_code error;
  if (std::filesystem::read_symlink("/proc/self", error) != std::to_string(::getpid())) {
    return {};
  }
  const posix::ProcessState state = posix::read_process_state(static_cast<pid_t>(process_id));
  return MonotonicTime(static_cast<Duration::rep>(state.start_time) * get_start_time_resolution());
}

void LockLosses::record_loss(std::uint32_t process_id, ConnectionId connection, MonotonicTime now) {
  if (losses_.size() >= compaction_threshold_) {
    remove_exited_processes();
  }
  Loss& loss = losses_.try_emplace(process_id, Loss{now, connection}).first->second;
  loss = {now, loss.sole_connection == connection ? connection : 0};
}

bool LockLosses::has_loss(std::uint32_t process_id, MonotonicTime start_time,
                          ConnectionId connection) const {
  const auto entry = losses_.find(process_id);
  return start_time <= restart_time_ ||
         (entry != losses_.end() && start_time <= entry->second.latest_time &&
          entry->second.sole_connection != connection);
}

void LockLosses::remove_exited_processes() {
  boost::unordered::erase_if(losses_, [](const auto& entry) {
    return ::kill(static_cast<pid_t>(entry.first), 0) != 0 && errno == ESRCH;
  });
  compaction_threshold_ = kMinCompactionThreshold + 2 * losses_.size();
}

}  // namespace interlock::server
