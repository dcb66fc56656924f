// The counts and the first violations of each check.
#pragma once

#include <map>

#include "loaded_history.hpp"

namespace history::checking {

struct CheckResult {
  uint64_t checked_count = 0, violation_count = 0;
  int64_t worst_ns = 0;
  std::string examples;
};

using CheckResults = std::map<std::string, CheckResult>;

inline void record_check(CheckResult& result, bool is_correct, const Entry* first,
                         const Entry* second = nullptr) {
  ++result.checked_count;
  if (is_correct || ++result.violation_count > max_example_count) {
    return;
  }
  result.examples += "    - " + format_entry(*first) + "\n" +
                     (second ? "      " + format_entry(*second) + "\n" : "");
}

}  // namespace history::checking
