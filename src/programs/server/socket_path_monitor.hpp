#pragma once

#include <filesystem>
#include <optional>

#include "base/time.hpp"
#include "posix/file_descriptor.hpp"

namespace interlock::server {

// Tells a starting node whether another run of it can have accepted a client meanwhile.
//
// A run accepts clients only after bind(), listen() and chmod() of the path. If it has called
// listen() before the constructor's probe, the probe connects. Otherwise inotify reports the
// chmod(). Any error counts as such a run. Not thread-safe.
class SocketPathMonitor {
 public:
  explicit SocketPathMonitor(std::filesystem::path socket_file);

  // Returns a time of the boot clock since which no process has accepted a connection to the path,
  // or nothing. Ends the monitoring, so further calls return nothing.
  std::optional<MonotonicTime> take_unused_since_time();

 private:
  int watch_directory() const;
  bool has_path_event() const;

  std::filesystem::path socket_file_;
  posix::FileDescriptor inotify_;
  int watch_ = -1;
  std::optional<MonotonicTime> unused_since_time_;
};

}  // namespace interlock::server
