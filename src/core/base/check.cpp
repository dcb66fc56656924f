#include "base/check.hpp"

#include <cstdio>
#include <cstdlib>

namespace interlock {

void fail_check(const char* file, int line, const char* condition, std::string_view message) {
  fmt::print(stderr, "{}:{}: invariant `{}` violated: {}\n", file, line, condition, message);
  std::abort();
}

}  // namespace interlock
