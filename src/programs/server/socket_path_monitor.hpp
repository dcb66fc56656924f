#pragma once

#include <filesystem>
#include <optional>

#include "base/time.hpp"
#include "posix/file_descriptor.hpp"

namespace interlock::server {

// Tells a starting node whether another run of it can have accepted a client meanwhile.
//
// A run accepts clients only while its socket is bound to the path. The constructor's probe finds
// an earlier bind(), and inotify reports a later one. Any error counts as such a run. Not
// thread-safe.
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
