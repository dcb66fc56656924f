#pragma once

#include <sys/types.h>

#include <filesystem>
#include <interlock/types.hpp>
#include <vector>

#include "config/session_config.hpp"
#include "posix/file_descriptor.hpp"

namespace interlock::server {

// The node's listening socket and its PID file. The destructor removes both files, unless another
// process has replaced them. Not thread-safe.
class Listener {
 public:
  Listener() = default;
  Listener(const Listener&) = delete;
  Listener& operator=(const Listener&) = delete;
  ~Listener();

  // Atomically replaces `pid_file` and then `socket_file`. The socket is non-blocking and has the
  // group and mode of `config`. It accepts connections from the moment that it appears.
  Status publish_files(const std::filesystem::path& socket_file,
                       const std::filesystem::path& pid_file, const SessionConfig& config);
  int get_descriptor() const { return socket_.get(); }

 private:
  struct PublishedFile {
    std::filesystem::path path;
    ino_t inode = 0;
  };

  posix::FileDescriptor socket_;
  std::vector<PublishedFile> files_;
};

}  // namespace interlock::server
