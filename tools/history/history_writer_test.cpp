#include "history/history_writer.hpp"

#include <gmock/gmock.h>
#include <sys/resource.h>

#include <csignal>

#include "history/history_reader.hpp"
#include "posix/temporary_directory.hpp"

namespace interlock::history {
namespace {

constexpr std::uint64_t kRecordCount = 3000;

class HistoryWriterTest : public testing::Test {
 protected:
  // The records wrap around the ring many times.
  HistoryWriter write_requests() const {
    HistoryWriter writer =
        *HistoryWriter::create(directory_.get_path(), {3, 7}, {.ring_size = 16384});
    for (std::uint64_t index = 0; index < kRecordCount; ++index) {
      writer.record_request(MonotonicTime(Duration(index * index)), LockId{index << 40},
                            {~index, index}, make_name(index), static_cast<Mode>(index % 6));
    }
    return writer;
  }

  // Returns the number of records, which must be a prefix of those of write_requests().
  std::uint64_t verify_requests() const {
    HistoryReader reader(*std::filesystem::directory_iterator(directory_.get_path()));
    EXPECT_EQ(reader.get_header().incarnation, (Incarnation{3, 7}));
    std::uint64_t index = 0;
    for (; const Record* record = reader.read_record(); ++index) {
      EXPECT_EQ(std::tuple(record->time, record->lock, record->transaction, record->mode),
                std::tuple(MonotonicTime(Duration(index * index)), LockId{index << 40},
                           TransactionId{~index, index}, static_cast<Mode>(index % 6)));
      EXPECT_EQ(record->name, make_name(index));
    }
    return index;
  }

  static std::string make_name(std::uint64_t index) {
    std::string name(1 + index % kMaxNameSize, static_cast<char>(index));
    return name;
  }

  posix::TemporaryDirectory directory_;
};

TEST_F(HistoryWriterTest, KeepsEveryRecordThroughSigkill) {
  const auto write_and_die = [&] {
    const HistoryWriter writer = write_requests();
    std::raise(SIGKILL);
  };
  EXPECT_EXIT(write_and_die(), testing::KilledBySignal(SIGKILL), "");
  EXPECT_EQ(verify_requests(), kRecordCount);
}

TEST_F(HistoryWriterTest, ReportsWriteErrorAndKeepsAPrefix) {
  const auto write_beyond_limit = [&] {
    const rlimit limit = {100'000, 100'000};
    setrlimit(RLIMIT_FSIZE, &limit);
    const Status status =
        write_requests().close(MonotonicTime(std::chrono::seconds(1)), Ending::abandoned);
    std::_Exit(status.get_code() == StatusCode::io_error ? 0 : 1);
  };
  EXPECT_EXIT(write_beyond_limit(), testing::ExitedWithCode(0), "");
  EXPECT_THAT(verify_requests(), testing::AllOf(testing::Gt(0), testing::Lt(kRecordCount)));
}

TEST_F(HistoryWriterTest, RefusesBadArguments) {
  const auto get_error = [](const std::filesystem::path& directory, const WriterOptions& options) {
    return HistoryWriter::create(directory, {}, options).get_status().get_message();
  };
  using testing::HasSubstr;
  EXPECT_THAT(get_error(directory_.get_path(), {.sampled_fraction = 0}), HasSubstr("fraction=0"));
  EXPECT_THAT(get_error(directory_.get_path(), {.ring_size = 5000}), HasSubstr("ring_size=5000"));
  EXPECT_THAT(get_error(directory_.get_path() / "missing", {}), HasSubstr("No such file"));
}

}  // namespace
}  // namespace interlock::history
