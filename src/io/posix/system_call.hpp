// Error handling for system calls that set up a resource.
#pragma once

#include <cerrno>
#include <system_error>

namespace interlock::posix {

// Returns `result`, or throws std::system_error with errno if it is negative.
inline int check_result(int result, const char* operation) {
  if (result < 0) {
    throw std::system_error(errno, std::generic_category(), operation);
  }
  return result;
}

}  // namespace interlock::posix
