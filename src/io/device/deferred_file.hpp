// A SAN that the host may reach only after its node has run its fence agent with action=on.
#pragma once

#include <future>
#include <mutex>
#include <thread>

#include "device/device_file.hpp"

namespace interlock::device {

// Thread-safe. The destructor waits for an opening that is in progress.
class DeferredFile {
 public:
  // Starts open_device_file(), and waits briefly for it. Throws std::invalid_argument if it refuses
  // the device by then, and std::system_error.
  explicit DeferredFile(const ClusterConfig& config);
  ~DeferredFile();

  // Blocks. Opens the device again after an error.
  Result<int> get_descriptor();

 private:
  const ClusterConfig config_;
  std::mutex mutex_;
  std::future<Result<posix::FileDescriptor>> first_opening_;
  posix::FileDescriptor file_;
  std::thread thread_;
};

}  // namespace interlock::device
