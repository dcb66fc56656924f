#include "requester/request_monitor.hpp"

#include <gtest/gtest.h>

#include <map>
#include <string>

namespace interlock {
namespace {

using namespace std::chrono_literals;

std::size_t find_bucket(Duration latency) {
  RequestMonitor monitor;
  monitor.record_grant(latency);
  const auto& counts = monitor.get_latency_counts();
  return std::find(counts.begin(), counts.end(), 1) - counts.begin();
}

class NameSamplingTest : public testing::Test {
 protected:
  // Requests each of `names` in turn, in batches that share one clock reading.
  void run_requests(const std::vector<std::string>& names, Duration period, Duration duration) {
    for (const MonotonicTime end = now_ + duration; now_ < end; now_ += period) {
      for (const std::string& name : names) {
        monitor_.record_request(now_, name);
      }
    }
  }

  std::map<std::string, double> sum_weights(Duration window) const {
    std::map<std::string, double> sums;
    for (const NameSample& sample : monitor_.get_samples()) {
      sums[sample.name] += now_ - sample.time <= window ? sample.weight : 0;
    }
    return sums;
  }

  RequestMonitor monitor_;
  MonotonicTime now_{1h};
};

TEST(LatencyHistogramTest, IncludesTheUpperBoundOfEachBucket) {
  EXPECT_EQ(find_bucket(0ns), 0);
  EXPECT_EQ(find_bucket(1000ns), 0);
  EXPECT_EQ(find_bucket(1001ns), 1);
  EXPECT_EQ(find_bucket(1024us), 10);
  EXPECT_EQ(find_bucket(1025us), 11);
  EXPECT_EQ(find_bucket(24h), kLatencyBucketCount - 1);
}

TEST_F(NameSamplingTest, EstimatesTheRateOfEachStepOfARepeatedTransaction) {
  run_requests({"first", "table", "table", "last"}, 100us, 5s);
  auto sums = sum_weights(1s);
  EXPECT_NEAR(sums["first"], 10'000, 2'000);
  EXPECT_NEAR(sums["table"], 20'000, 3'000);
  EXPECT_NEAR(sums["last"], 10'000, 2'000);
  EXPECT_EQ(monitor_.get_samples().size(), kMaxNameSampleCount);
}

TEST_F(NameSamplingTest, CountsEveryRequestOnceTheRateHasFallen) {
  run_requests({"peak"}, 10us, 1s);
  run_requests({"infrequent"}, 10ms, 10s);
  EXPECT_EQ(sum_weights(1s)["infrequent"], 100);
}

}  // namespace
}  // namespace interlock
