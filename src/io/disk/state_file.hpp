// The file in which the service, or a node, keeps the newest image position that it has seen.
#pragma once

#include <filesystem>
#include <interlock/types.hpp>

#include "disk/image_position.hpp"
#include "posix/file_descriptor.hpp"

namespace interlock::disk {

// Returns the path of the state file of the process whose PID file is `pid_file`.
std::filesystem::path get_state_file(const std::filesystem::path& pid_file);

// The file is one line in one sector, which is overwritten in place. After a power loss it may hold
// an earlier position, and never a later one than the image. Not thread-safe.
class StateFile {
 public:
  StateFile(std::filesystem::path path, std::string cluster_id)
      : path_(std::move(path)), cluster_id_(std::move(cluster_id)) {}

  // Returns the empty position if the file is missing, was never written, or is another cluster's.
  Result<ImagePosition> load_position() const;
  // The position is durable in the image. Waits for the device if `is_durable` is set, or the run
  // ID is new.
  Status store_position(const ImagePosition& position, bool is_durable = false);

 private:
  std::filesystem::path path_;
  std::string cluster_id_;
  posix::FileDescriptor file_;
  std::uint64_t durable_run_id_ = 0;
};

}  // namespace interlock::disk
