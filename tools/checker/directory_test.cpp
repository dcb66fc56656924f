// Directories that cannot be checked, and sampled ones.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include <fstream>
#include <random>

#include "checker/checker.hpp"
#include "history/history_writer.hpp"
#include "posix/temporary_directory.hpp"

namespace interlock::checker {
namespace {

using history::HistoryWriter;
using testing::HasSubstr;

constexpr std::uint64_t kNameCount = 2000;

class DirectoryTest : public testing::Test {
 protected:
  // Takes EX on kNameCount names, and keeps it until time 1 s.
  void write_holds(NodeId node, double sampled_fraction) {
    HistoryWriter writer =
        *HistoryWriter::create(directory_.get_path(), {node, 1},
                               {.sampled_fraction = sampled_fraction, .ring_size = 4096});
    for (std::uint64_t index = 1; index <= kNameCount; ++index) {
      const MonotonicTime time{Duration(index)};
      writer.record_request(time, LockId{index}, {}, fmt::format("row/{}", index), Mode::EX);
      writer.record_granted(time, LockId{index}, Mode::EX);
    }
    ASSERT_TRUE(
        writer.close(MonotonicTime(std::chrono::seconds(1)), history::Ending::outcomes_received)
            .is_ok());
  }

  std::filesystem::path get_only_file() const {
    return *std::filesystem::directory_iterator(directory_.get_path());
  }

  std::string get_error() const {
    return check_history(directory_.get_path()).get_status().get_message();
  }

  posix::TemporaryDirectory directory_;
};

TEST_F(DirectoryTest, RefusesMissingDirectory) {
  const Status status = check_history(directory_.get_path() / "missing").get_status();
  EXPECT_EQ(status.get_code(), StatusCode::invalid_argument);
  EXPECT_THAT(status.get_message(), HasSubstr("missing: No such file or directory"));
}

TEST_F(DirectoryTest, RefusesDirectoryWithoutAClient) {
  EXPECT_THAT(get_error(), HasSubstr("no client's *.history file"));
  ASSERT_TRUE(HistoryWriter::create_for_faults(directory_.get_path()).is_ok());
  EXPECT_THAT(get_error(), HasSubstr("no client's *.history file"));
}

TEST_F(DirectoryTest, RefusesFileOfAnotherFormat) {
  std::ofstream(directory_.get_path() / "notes.history") << std::string(100, 'x');
  EXPECT_THAT(get_error(), HasSubstr("notes.history: the file does not start with a history"));
}

TEST_F(DirectoryTest, IgnoresFileWhoseWriterDiedBeforeTheHeader) {
  write_holds(0, 1);
  std::ofstream(directory_.get_path() / "empty.history").close();
  EXPECT_EQ(check_history(directory_.get_path())->file_count, 1);
}

TEST_F(DirectoryTest, RefusesTruncatedFile) {
  write_holds(0, 1);
  std::filesystem::resize_file(get_only_file(), 10'000);
  EXPECT_THAT(get_error(), HasSubstr("truncated"));
}

TEST_F(DirectoryTest, ReturnsAnErrorOrAReportForCorruptRecords) {
  write_holds(0, 1);
  std::fstream file(get_only_file(), std::ios::in | std::ios::out | std::ios::binary);
  std::mt19937 random(1);
  int error_count = 0;
  for (int round = 0; round < 40; ++round) {
    const auto offset = static_cast<std::streamoff>(8192 + random() % 20'000);
    const auto original = static_cast<char>(file.seekg(offset).get());
    file.seekp(offset).put(static_cast<char>(random())).flush();
    error_count += !get_error().empty();
    file.seekp(offset).put(original).flush();
  }
  EXPECT_GT(error_count, 0);
  EXPECT_EQ(get_error(), "");
}

TEST_F(DirectoryTest, SamplesTheSameNamesInEveryFile) {
  write_holds(0, 0.25);
  write_holds(1, 0.25);
  const CheckReport report = *check_history(directory_.get_path());
  EXPECT_EQ(report.checked_fraction, 0.25);
  EXPECT_NEAR(report.request_count, 2 * kNameCount * 0.25, 150);
  EXPECT_EQ(report.violation_count, report.request_count / 2);
}

}  // namespace
}  // namespace interlock::checker
