#include "requester/scan_detector.hpp"

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <functional>
#include <random>
#include <set>

namespace interlock {
namespace {

struct ScanResult {
  int miss_count = 0;    // Requests that were not prefetched.
  int unused_count = 0;  // Prefetches that were not requested.
};

ScanResult run_scan(int first, int count, const std::function<std::string(int)>& format_name) {
  ScanDetector detector;
  std::multiset<std::string> prefetched_names;
  ScanResult result;
  for (int number = first; number < first + count; ++number) {
    const std::string name = format_name(number);
    result.miss_count += prefetched_names.extract(name).empty() ? 1 : 0;
    detector.record_request(HashedName(name),
                            [&](const std::string& next) { prefetched_names.insert(next); });
  }
  result.unused_count = static_cast<int>(prefetched_names.size());
  return result;
}

TEST(ScanDetectorTest, PredictsEachKindOfNumberThroughCarries) {
  const std::function<std::string(int)> formats[] = {
      [](int number) { return fmt::format("page/{}", number); },
      [](int number) { return fmt::format("{}", number); },
      [](int number) { return fmt::format("row:{:08}", number); },
      [](int number) { return fmt::format("p{:x}", number); },
      [](int number) {
        return std::string{'k', static_cast<char>(number >> 8), static_cast<char>(number)};
      }};
  for (const auto& format_name : formats) {
    for (int first = 0; first < 300; ++first) {
      const ScanResult result = run_scan(first, 1200, format_name);
      ASSERT_LE(result.miss_count, 12) << format_name(first);
      ASSERT_LE(result.unused_count, 48) << format_name(first);
    }
  }
}

TEST(ScanDetectorTest, WastesLessThanShortScanUses) {
  for (int count = 1; count < 40; ++count) {
    const ScanResult result =
        run_scan(100, count, [](int number) { return fmt::format("page/{}", number); });
    EXPECT_LE(result.unused_count, count <= 4 ? 0 : count - 2);
  }
}

TEST(ScanDetectorTest, IgnoresRandomNames) {
  std::mt19937 random(1);
  const ScanResult result =
      run_scan(0, 100'000, [&](int) { return fmt::format("seat/{}", random() % 1000); });
  EXPECT_EQ(result.miss_count, 100'000);
  EXPECT_EQ(result.unused_count, 0);
}

}  // namespace
}  // namespace interlock
