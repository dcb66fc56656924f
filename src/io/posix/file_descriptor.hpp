// Ownership of a file descriptor.
#pragma once

#include <unistd.h>

#include <utility>

#include "posix/fork.hpp"
#include "posix/thread_group.hpp"

namespace interlock::posix {

// Closes its descriptor on destruction. A negative value means none.
class FileDescriptor {
 public:
  FileDescriptor() = default;
  explicit FileDescriptor(int descriptor) : descriptor_(descriptor) {
    if (ThreadGroup::get_current() != nullptr) {
      ForkHandler::register_socket(descriptor);
    }
  }
  FileDescriptor(FileDescriptor&& other) noexcept
      : descriptor_(std::exchange(other.descriptor_, -1)) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    return *this;
  }
  ~FileDescriptor() {
    if (is_open()) {
      ::close(descriptor_);
    }
  }

  bool is_open() const { return descriptor_ >= 0; }
  int get() const { return descriptor_; }
  // Passes the ownership to the caller.
  int release() { return std::exchange(descriptor_, -1); }

 private:
  int descriptor_ = -1;
};

}  // namespace interlock::posix
