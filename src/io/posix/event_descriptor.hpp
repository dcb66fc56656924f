// A descriptor that one thread makes readable, to wake another.
#pragma once

#include <sys/eventfd.h>

#include "posix/file_descriptor.hpp"
#include "posix/system_call.hpp"

namespace interlock::posix {

// Owns a non-blocking eventfd. Thread-safe.
class EventDescriptor {
 public:
  // Throws std::system_error.
  EventDescriptor()
      : descriptor_(check_result(::eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "eventfd")) {}

  int get() const { return descriptor_.get(); }

  void set_readable() const { ::eventfd_write(get(), 1); }
  // Consumes all earlier set_readable() calls, and returns whether there was one.
  bool clear_readable() const {
    eventfd_t count = 0;
    return ::eventfd_read(get(), &count) == 0;
  }

 private:
  FileDescriptor descriptor_;
};

}  // namespace interlock::posix
