// The process's limit on open file descriptors.
#pragma once

#include <fcntl.h>
#include <sys/resource.h>

#include <algorithm>

#include "posix/file_descriptor.hpp"

namespace interlock::posix {

inline rlim_t get_descriptor_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

// Clients never get the other descriptors, so that the node can always reconnect to its peers.
inline rlim_t get_client_descriptor_limit(rlim_t descriptor_limit) {
  constexpr rlim_t kReservedCount = 256;
  return descriptor_limit - std::min(kReservedCount, descriptor_limit / 2);
}

// Whether `descriptor`, which was the lowest free one, is valid and not among those reserved.
inline bool is_client_descriptor(int descriptor) {
  return descriptor >= 0 &&
         static_cast<rlim_t>(descriptor) < get_client_descriptor_limit(get_descriptor_limit());
}

// Raises the soft limit to the hard limit, and returns it.
inline rlim_t raise_descriptor_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

// Linux doubles a process's descriptor table on demand, and never shrinks it. If the process has
// several threads, each that opens a descriptor meanwhile waits for an RCU grace period, which
// takes 10 to 30 ms. This grows the table in advance, to at most 1 MiB, by duplicating
// `open_descriptor`.
inline void reserve_descriptor_table(int open_descriptor) {
  constexpr rlim_t kMaxReservedCount = 1 << 17;
  const auto last_descriptor =
      static_cast<int>(std::min(get_descriptor_limit(), kMaxReservedCount) - 1);
  const FileDescriptor duplicate(::fcntl(open_descriptor, F_DUPFD_CLOEXEC, last_descriptor));
}

}  // namespace interlock::posix
