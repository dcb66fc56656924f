// Expected failures in C++, like the marker `bug` of tests/support/known_issues.py.
#pragma once

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <fstream>
#include <sstream>

namespace interlock::simulator {

// The bug must show exactly while README.md lists `bug_id`.
inline void expect_bug_only_if_listed(std::string_view bug_id, bool is_reproduced,
                                      std::string_view measurement) {
  std::ostringstream page;
  ASSERT_TRUE(page << std::ifstream(INTERLOCK_KNOWN_ISSUES_FILE).rdbuf());
  const bool is_listed = page.str().find(fmt::format("\n- **{}**", bug_id)) != std::string::npos;
  EXPECT_EQ(is_reproduced, is_listed) << bug_id << ": " << measurement;
}

}  // namespace interlock::simulator
