#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <spdlog/sinks/ostream_sink.h>

#include <fstream>
#include <sstream>

#include "admin/history/blockage_log.hpp"
#include "admin/history/history_files.hpp"
#include "admin/history/wait_summary.hpp"
#include "posix/temporary_directory.hpp"

namespace interlock::admin {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

WaitSummary make_sample(const std::string& name, std::int64_t time_ms,
                        std::int64_t wait_ms = 2000) {
  return {.name = name,
          .start_time_ms = time_ms - wait_ms,
          .end_time_ms = time_ms,
          .wait_time_ms = 1000,
          .longest_wait_ms = wait_ms,
          .waiting_count = 1,
          .waiters = {{{.label = "waiter", .age_ms = wait_ms}, 1000}},
          .holder = WaitParticipant{.transaction = "1", .label = "holder"}};
}

class HistoryFilesTest : public testing::Test {
 protected:
  std::vector<std::int64_t> read_times(std::int64_t since_ms = 0,
                                       std::int64_t until_ms = INT64_MAX) const {
    std::vector<std::int64_t> times;
    for (HistoryReader reader(path_, since_ms, until_ms); !reader.is_finished();) {
      for (const WaitSummary& sample : reader.read_samples()) {
        times.push_back(sample.end_time_ms);
      }
    }
    return times;
  }

  posix::TemporaryDirectory directory_;
  std::filesystem::path path_ = directory_.get_path() / "node-0.waits";
};

// With a thousandth of the default size and rate, and more samples than that rate for three days.
TEST_F(HistoryFilesTest, KeepsADayWithinTheSizeLimit) {
  const HistoryLimits limits{HistoryLimits().file_size / 1000,
                             HistoryLimits().byte_interval * 1000};
  HistoryWriter writer(path_, limits);
  for (Duration time = 1min; time <= 72h; time += 1min) {
    ASSERT_TRUE(writer.append_sample(MonotonicTime(time), make_sample("row", time / 1ms)).is_ok());
    if (time > 24h && time % 1h == 0h) {
      const std::vector<std::int64_t> times = read_times();
      ASSERT_TRUE(std::ranges::is_sorted(times));
      ASSERT_LE(times.front(), (time - 24h) / 1ms);
      ASSERT_GE(times.back(), (time - 10min) / 1ms);
    }
  }
  std::uintmax_t size = 0;
  for (const auto& entry : std::filesystem::directory_iterator(directory_.get_path())) {
    size += entry.file_size();
  }
  EXPECT_LE(size, HistoryLimits::kFileCount * limits.file_size);
}

TEST_F(HistoryFilesTest, ReportsOmittedSamplesOnlyForTheirPeriod) {
  HistoryWriter writer(path_, {.file_size = 1000});
  ASSERT_FALSE(*writer.append_sample({}, make_sample(std::string(1000, 'x'), 50'000)));
  const auto is_complete = [this](std::int64_t since_ms, std::int64_t until_ms) {
    HistoryReader reader(path_, since_ms, until_ms);
    reader.read_samples();
    return reader.get_status().is_ok();
  };
  EXPECT_TRUE(is_complete(0, 40'000));
  EXPECT_FALSE(is_complete(40'000, 70'000));
  EXPECT_TRUE(is_complete(70'000, 90'000));
}

TEST_F(HistoryFilesTest, SkipsDamageFromAPowerLoss) {
  ASSERT_TRUE(HistoryWriter(path_).append_sample({}, make_sample("row", 1)).is_ok());
  std::ofstream(path_, std::ios::app) << R"({"end_time_ms":2,"first)" << std::string(100'000, '\0');
  ASSERT_TRUE(HistoryWriter(path_).append_sample({}, make_sample("row", 3)).is_ok());
  std::ofstream(path_, std::ios::app) << "{\"end_time_ms\":4,\"name\":5}\n{\"end";
  EXPECT_THAT(read_times(), ElementsAre(1, 3));
}

TEST_F(HistoryFilesTest, FindsAWaitInAnIntervalBetweenTwoSamples) {
  HistoryWriter writer(path_);
  for (const WaitSummary& sample : {make_sample("long", 5000), make_sample("short", 5900, 10),
                                    make_sample("long", 6000), make_sample("long", 7000)}) {
    ASSERT_TRUE(writer.append_sample({}, sample).is_ok());
  }
  EXPECT_THAT(read_times(5400, 5500), ElementsAre(6000));
}

TEST(SummaryTableTest, KeepsALongBlockageAmongManyShortWaits) {
  SummaryTable table;
  for (std::int64_t second = 1; second <= 1000; ++second) {
    if (second > 500 && second <= 537) {
      table.add_summary(make_sample("table", second * 1000, (second - 500) * 1000), false);
    }
    for (int index = 0; index < 15; ++index) {
      table.add_summary(make_sample(fmt::format("row/{}/{}", second, index), second * 1000), false);
    }
  }
  const std::vector<WaitSummary> summaries = table.take_summaries(SIZE_MAX);
  EXPECT_LE(summaries.size(), 2 * kMaxSummaryCount);
  EXPECT_EQ(summaries[0].name, "table");
  EXPECT_EQ(summaries[0].start_time_ms, 500'000);
  EXPECT_EQ(summaries[0].longest_wait_ms, 37'000);
  EXPECT_EQ(summaries[0].waiters.at(0).wait_time_ms, 37'000);
  EXPECT_EQ(summaries[0].waiting_count, 1);
}

class BlockageLogTest : public testing::Test {
 protected:
  std::ptrdiff_t count_lines() const { return std::ranges::count(output_.str(), '\n'); }

  std::ostringstream output_;
  spdlog::logger logger_{"test", std::make_shared<spdlog::sinks::ostream_sink_st>(output_)};
  BlockageLog log_{logger_};
};

TEST_F(BlockageLogTest, RepeatsEvery10SecondsAndLogsTheEnd) {
  log_.log_samples({}, {make_sample("table", 0, 999)});
  EXPECT_EQ(count_lines(), 0);
  for (Duration time = 1s; time <= 37s; time += 1s) {
    log_.log_samples(MonotonicTime(time), {make_sample("table", 0, time / 1ms)});
  }
  EXPECT_EQ(count_lines(), 4);
  log_.log_samples(MonotonicTime(38s), {});
  EXPECT_THAT(output_.str(), HasSubstr(R"(ended, last seen as: name="table" wait_ms=37000)"));
}

TEST_F(BlockageLogTest, LimitsTheRateAndCountsSuppressedLines) {
  for (int second = 0; second <= 100; ++second) {
    std::vector<WaitSummary> samples(16);
    for (std::size_t index = 0; index < samples.size(); ++index) {
      samples[index] = make_sample(fmt::format("row/{}/{}", second, index), 0);
    }
    log_.log_samples(MonotonicTime(second * 1s), samples);
  }
  EXPECT_LE(count_lines(), 2 * (20 + 100 / 5));
  EXPECT_THAT(output_.str(), HasSubstr("suppressed_line_count=79"));
}

}  // namespace
}  // namespace interlock::admin
