// The process's limit on open file descriptors.
#pragma once

#include <sys/resource.h>

namespace interlock::posix {

// Raises the soft limit to the hard limit, and returns it.
inline rlim_t raise_descriptor_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

}  // namespace interlock::posix
