// Keeps the library's sockets and files off the descriptors 0 to 2.
#pragma once

#include <fcntl.h>
#include <unistd.h>

#include <interlock/types.hpp>
#include <string>

namespace interlock::posix {

// Opens /dev/null as each closed standard descriptor. Otherwise the next file would get that
// number, and receive the program's output.
inline Status reserve_standard_descriptors() {
  for (int standard = STDIN_FILENO; standard <= STDERR_FILENO; ++standard) {
    while (::fcntl(standard, F_GETFD) < 0) {
      const int descriptor = ::open("/dev/null", O_RDONLY | O_CLOEXEC);
      if (descriptor < 0) {
        return {StatusCode::io_error,
                "cannot open /dev/null as the closed descriptor " + std::to_string(standard)};
      }
      if (descriptor > STDERR_FILENO) {  // Another thread has taken the number.
        ::close(descriptor);
      }
    }
  }
  return {};
}

}  // namespace interlock::posix
