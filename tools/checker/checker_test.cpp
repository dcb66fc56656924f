// Planted violations of each promise, and near misses that must pass.
//
// A case in testdata/ is `=== NAME`, a script (see script_history.hpp), `----`, and then `ok` or a
// regular expression for its only violation.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include <fstream>

#include "checker/testing/script_history.hpp"

namespace interlock::checker {
namespace {

using testing::ElementsAre;

struct ScriptCase {
  std::string name;
  std::string script;
  std::string expected;
};

std::ostream& operator<<(std::ostream& stream, const ScriptCase& script_case) {
  return stream << script_case.name;
}

std::vector<ScriptCase> load_cases() {
  std::vector<ScriptCase> cases;
  for (const auto& entry : std::filesystem::directory_iterator(CHECKER_TESTDATA_DIRECTORY)) {
    std::ifstream file(entry.path());
    for (std::string line; std::getline(file, line);) {
      if (line.starts_with("=== ")) {
        cases.push_back({.name = entry.path().stem().string() + "_" + line.substr(4)});
      } else if (line == "----") {
        std::getline(file, cases.back().expected);
      } else {
        cases.back().script += line + "\n";
      }
    }
  }
  return cases;
}

// Returns "PROMISE: DESCRIPTION" for each violation.
std::vector<std::string> list_violations(std::string_view script) {
  std::vector<std::string> lines;
  for (const Violation& violation : check_script(script).violations) {
    lines.push_back(
        fmt::format("{}: {}", get_promise_name(violation.promise), violation.description));
  }
  return lines;
}

class ScriptTest : public testing::TestWithParam<ScriptCase> {};

TEST_P(ScriptTest, HasTheExpectedVerdict) {
  const auto& [name, script, expected] = GetParam();
  if (expected == "ok") {
    EXPECT_THAT(list_violations(script), testing::IsEmpty());
  } else {
    EXPECT_THAT(list_violations(script), ElementsAre(testing::ContainsRegex(expected)));
  }
}

INSTANTIATE_TEST_SUITE_P(Testdata, ScriptTest, testing::ValuesIn(load_cases()),
                         testing::PrintToStringParamName());

TEST(ExclusionTest, AgreesWithTheCompatibilityMatrix) {
  const std::array<std::string_view, 6> modes = {"NL", "CR", "CW", "PR", "PW", "EX"};
  const std::array<std::string_view, 6> matrix = {"yyyyyy", "yyyyy-", "yyy---",
                                                  "yy-y--", "yy----", "y-----"};
  for (std::size_t held = 0; held < modes.size(); ++held) {
    for (std::size_t requested = 0; requested < modes.size(); ++requested) {
      const std::string script =
          fmt::format("1 0 hold 1 {} a\n2 1 hold 1 {} a", modes[held], modes[requested]);
      EXPECT_EQ(list_violations(script).empty(), matrix[held][requested] == 'y') << script;
    }
  }
}

TEST(ExclusionTest, EscapesResourceNames) {
  EXPECT_THAT(list_violations("1 0 hold 1 EX \x1b[m\n2 1 hold 1 EX \x1b[m"),
              ElementsAre(testing::HasSubstr(R"("\x1b[m")")));
}

TEST(ExclusionTest, CountsViolationsBeyondThoseListed) {
  std::string script = "1 0 hold 1 EX a\n";
  for (int lock = 1; lock <= 150; ++lock) {
    script += fmt::format("{0} 1 hold {0} PR a\n", lock + 1);
  }
  const CheckReport report = check_script(script);
  EXPECT_EQ(report.violation_count, 150);
  EXPECT_EQ(report.violations.size(), kMaxListedViolationCount);
}

TEST(HandoffTest, MeasuresFromTheLastBlockersRelease) {
  constexpr std::string_view kScript = R"(
    1 0 hold 1 PR a
    1 2 hold 1 PR a
    2 1 wait 1 EX a
    10 0 release 1
    20 2 release 1
    23 1 granted 1 EX
  )";
  std::vector<std::string> names;
  const CheckReport report = check_script(kScript, {.on_handoff = [&](const HandoffSample& sample) {
                                            names.emplace_back(sample.name);
                                          }});
  EXPECT_THAT(names, testing::ElementsAre("a"));
  EXPECT_EQ(report.handoff.max, std::chrono::milliseconds(3));
  EXPECT_NEAR(report.handoff.p50.count(), 3e6, 3e4);
}

TEST(DeadlockTest, LeavesVictimUnverifiedInAPartialHistory) {
  const CheckReport report =
      check_script("1 0 wait 1 EX a\n2 0 failed 1 deadlock", {.is_partial = true});
  EXPECT_EQ(report.violation_count, 0);
  EXPECT_EQ(report.unverified_deadlock_count, 1);
}

TEST(DeadlockTest, MeasuresCycleOfAThousandTransactionsBehindManyWaiters) {
  constexpr int kCycleLength = 1000;
  std::string script;
  for (int index = 0; index < kCycleLength; ++index) {
    script += fmt::format("1 0 hold {0} EX row{1} {0}\n", index + 1, index);
  }
  for (int waiter = 10'000; waiter < 30'000; ++waiter) {
    script += fmt::format("2 1 wait {0} EX row0 {0}\n", waiter);
  }
  for (int index = 0; index < kCycleLength; ++index) {
    script += fmt::format("{} 0 wait {} EX row{} {}\n", 3 + index, 5000 + index,
                          (index + 1) % kCycleLength, index + 1);
  }
  script += "1042 0 failed 5000 deadlock\n9000 1 close\n";
  const CheckReport report = check_script(script);
  EXPECT_EQ(report.violation_count, 0);
  EXPECT_EQ(report.deadlock_resolution.sample_count, 1);
  EXPECT_EQ(report.deadlock_resolution.max, std::chrono::milliseconds(40));
}

TEST(EvictionTest, NeedsNoFaultInAPartialHistory) {
  EXPECT_EQ(check_script("50 1 fence 0", {.is_partial = true}).violation_count, 0);
}

}  // namespace
}  // namespace interlock::checker
