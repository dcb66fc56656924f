// Invariant assertions. They stay enabled in release builds.
#pragma once

#include <fmt/core.h>

#include <string_view>

namespace interlock {

[[noreturn]] void fail_check(const char* file, int line, const char* condition,
                             std::string_view message);

}  // namespace interlock

#define INTERLOCK_CHECK(condition, ...)                                                  \
  do {                                                                                   \
    if (!(condition)) [[unlikely]] {                                                     \
      ::interlock::fail_check(__FILE__, __LINE__, #condition, fmt::format(__VA_ARGS__)); \
    }                                                                                    \
  } while (false)
