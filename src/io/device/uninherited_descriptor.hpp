// A descriptor whose locks end with its process.
#pragma once

#include <functional>

#include "posix/file_descriptor.hpp"

namespace interlock::device {

// The child of a fork() closes its copy, which would keep the locks of the open file description.
class UninheritedDescriptor {
 public:
  // No fork() runs during `open_file`, which may throw.
  explicit UninheritedDescriptor(const std::function<posix::FileDescriptor()>& open_file);
  UninheritedDescriptor(const UninheritedDescriptor&) = delete;
  UninheritedDescriptor& operator=(const UninheritedDescriptor&) = delete;
  ~UninheritedDescriptor();

  int get() const { return descriptor_; }

 private:
  int descriptor_ = -1;
};

}  // namespace interlock::device
