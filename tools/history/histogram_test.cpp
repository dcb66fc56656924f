#include "history/histogram.hpp"

#include <gtest/gtest.h>

namespace interlock {
namespace {

using namespace std::chrono_literals;

TEST(HistogramTest, HasNoQuantileWithoutSamples) { EXPECT_FALSE(Histogram().get_quantile(0.5)); }

TEST(HistogramTest, OverestimatesByLessThanOnePercent) {
  for (Duration value = 1ns; value < 1h; value += value / 7 + 1ns) {
    Histogram histogram;
    histogram.record_duration(value);
    histogram.record_duration(100h);
    EXPECT_GE(histogram.get_quantile(0.5), value);
    EXPECT_LE(histogram.get_quantile(0.5), value + value / 100);
    EXPECT_EQ(histogram.get_quantile(1), 100h);
  }
}

TEST(HistogramTest, RanksAbortsAboveEveryDuration) {
  Histogram committed;
  for (int value = 1; value <= 99; ++value) {
    committed.record_duration(Duration(value));
  }
  Histogram total;
  total.record_aborts(1);
  total.merge_samples(committed);
  EXPECT_EQ(total.get_quantile(0.5), 50ns);
  EXPECT_EQ(total.get_quantile(0.99), 99ns);
  EXPECT_FALSE(total.get_quantile(0.999));
  EXPECT_FALSE(total.get_quantile(1));
}

}  // namespace
}  // namespace interlock
