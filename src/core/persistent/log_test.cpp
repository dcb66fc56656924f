#include <gmock/gmock.h>
#include <xxhash.h>

#include <set>

#include "persistent/testing/logged_table.hpp"

namespace interlock {
namespace {

using testing::HasSubstr;

class LogTest : public testing::Test {
 protected:
  explicit LogTest(const LogLayout& layout = {2, 128 << 10, 256 << 10})
      : layout_(layout), device_(layout) {
    restart_writer();
  }

  void restart_writer() {
    table_ = {};
    outbox_.requests.clear();
    writer_.emplace(*load_table(layout_, 0, device_, table_), outbox_, table_);
    run_writer();
  }

  void run_writer() { run_until_idle(*writer_, outbox_, device_); }

  LogSequence append_record(const TableRecord& record) {
    table_.apply_record(record);
    return writer_->append_record(encode(record));
  }

  void commit_items(std::uint32_t first_key, std::uint32_t count, std::size_t value_size = 700) {
    for (std::uint32_t key = first_key; key < first_key + count; ++key) {
      append_record({{key, std::string(value_size, static_cast<char>('a' + key % 26))}});
      run_writer();
    }
  }

  std::vector<LogRequest> take_slice_requests(MonotonicTime now = {}) {
    writer_->run_slice(now);
    return std::exchange(outbox_.requests, {});
  }

  void answer_requests(const std::vector<LogRequest>& requests) {
    for (const LogRequest& request : requests) {
      ASSERT_TRUE(writer_->handle_reply({}, device_.execute_request(request)));
    }
  }

  // Returns the reader's error, "complete" if it finds the table's items, or else "different".
  std::string load_items(MemoryLogDevice& device) const {
    LoggedTable table;
    const Result<LoadedLog> log = load_table(layout_, 0, device, table);
    if (!log.is_ok()) {
      return log.get_status().get_message();
    }
    return table.get_items() == table_.get_items() ? "complete" : "different";
  }

  std::vector<LogExtent> list_extents() const {
    return *list_used_log_extents(device_.read_bytes(0, layout_.get_headers_size()), layout_);
  }

  // Those of partition 0 that a reader needs.
  std::vector<std::uint64_t> list_sector_offsets() const {
    std::vector<std::uint64_t> offsets{0};
    for (const auto& [offset, size] : list_extents()) {
      for (std::uint64_t index = 0; offset != 0 && index < size; index += kLogSectorSize) {
        offsets.push_back(offset + index);
      }
    }
    return offsets;
  }

  const LogLayout layout_;
  MemoryLogDevice device_;
  LogOutbox outbox_;
  LoggedTable table_;
  std::optional<LogWriter> writer_;
};

TEST_F(LogTest, CommitsRecordsOfOneSliceWithOneWrite) {
  for (std::uint32_t key = 0; key < 100; ++key) {
    append_record({{key, "value"}});
  }
  const std::vector<LogRequest> requests = take_slice_requests();
  ASSERT_EQ(requests.size(), 1U);
  EXPECT_EQ(requests[0].size, kLogBlockSize);
  EXPECT_EQ(writer_->get_durable_sequence(), 0U);
  answer_requests(requests);
  EXPECT_EQ(writer_->get_durable_sequence(), 100U);
  EXPECT_EQ(load_items(device_), "complete");
}

TEST_F(LogTest, AcknowledgesOverlappingBatchesInOrder) {
  append_record({{1, "first"}});
  const std::vector<LogRequest> first = take_slice_requests();
  append_record({{2, "second"}});
  answer_requests(take_slice_requests());
  EXPECT_EQ(writer_->get_durable_sequence(), 0U);
  answer_requests(first);
  EXPECT_EQ(writer_->get_durable_sequence(), 2U);
}

TEST_F(LogTest, DroppedBatchDoesNotReappearAfterItsGapIsFilled) {
  append_record({{1, "never written"}});
  take_slice_requests();
  append_record({{2, "written after a gap"}});
  answer_requests(take_slice_requests());
  restart_writer();
  EXPECT_TRUE(table_.get_items().empty());
  commit_items(3, 1);
  EXPECT_EQ(load_items(device_), "complete");
}

TEST_F(LogTest, CommitsRecordsWhileCheckpointWritesHang) {
  commit_items(0, 2);
  writer_->request_checkpoint();
  const std::vector<LogRequest> checkpoint_writes = take_slice_requests();
  ASSERT_EQ(checkpoint_writes.size(), 1U);
  commit_items(2, 10);
  EXPECT_EQ(writer_->get_durable_sequence(), 12U);
  EXPECT_EQ(writer_->get_statistics().checkpoint_count, 0U);
  answer_requests(checkpoint_writes);
  run_writer();
  EXPECT_GE(writer_->get_statistics().checkpoint_count, 1U);
  EXPECT_EQ(writer_->get_statistics().blocking_checkpoint_count, 0U);
  EXPECT_EQ(load_items(device_), "complete");
}

TEST_F(LogTest, CommitsRecordLargerThanRing) {
  append_record({{1, std::string(layout_.ring_size + 1, 'x')}});
  run_writer();
  EXPECT_EQ(writer_->get_durable_sequence(), 1U);
  commit_items(2, 1);
  EXPECT_EQ(load_items(device_), "complete");
}

TEST_F(LogTest, FullLogRefusesGrowthAndAcceptsEveryErasure) {
  std::uint32_t item_count = 0;
  while (writer_->check_capacity(LoggedTable::kItemOverhead + 700).is_ok()) {
    commit_items(item_count++, 1);
  }
  const Status status = writer_->check_capacity(1000);
  EXPECT_EQ(status.get_retry_cause(), RetryCause::limit);
  EXPECT_THAT(status.get_message(), HasSubstr("the lock log is full"));
  restart_writer();
  ASSERT_EQ(table_.get_items().size(), item_count);
  // Together these exceed the ring several times.
  for (std::uint32_t key = 0; key < item_count; ++key) {
    append_record(TableRecord(500, {key, std::nullopt}));
  }
  run_writer();
  EXPECT_EQ(writer_->get_durable_sequence(), item_count);
  EXPECT_EQ(load_items(device_), "complete");
  EXPECT_TRUE(writer_->check_capacity(1000).is_ok());
}

TEST_F(LogTest, RepeatsCheckpointThatOverflowsItsSlot) {
  commit_items(0, 200);
  const std::uint64_t checkpoint_count = writer_->get_statistics().checkpoint_count;
  table_.set_items_per_slice(100);
  writer_->request_checkpoint();
  // Each slice sees items that the next ones replace.
  for (std::uint32_t key = 0; key < 800; key += 40) {
    answer_requests(take_slice_requests());
    for (std::uint32_t index = key; index < key + 40; ++index) {
      append_record({{index, std::nullopt}, {index + 200, std::string(700, 'x')}});
    }
  }
  run_writer();
  EXPECT_GT(writer_->get_statistics().checkpoint_count, checkpoint_count);
  EXPECT_EQ(writer_->get_durable_sequence(), writer_->get_appended_sequence());
  EXPECT_EQ(load_items(device_), "complete");
}

TEST_F(LogTest, RepeatsFailedWriteAndRefusesGrowthMeanwhile) {
  append_record({{1, "value"}});
  writer_->handle_reply({}, {take_slice_requests().at(0).id, LogOutcome::failed, "No space left"});
  EXPECT_THAT(writer_->check_capacity(1).get_message(), HasSubstr("No space left"));
  const MonotonicTime retry_time = MonotonicTime() + LogRequestTracker::kRetryDelay;
  EXPECT_TRUE(take_slice_requests().empty());
  EXPECT_EQ(writer_->get_next_deadline(), retry_time);
  answer_requests(take_slice_requests(retry_time));
  EXPECT_EQ(writer_->get_durable_sequence(), 1U);
  EXPECT_TRUE(writer_->check_capacity(1).is_ok());
}

TEST_F(LogTest, FencedWriterAcknowledgesAndSubmitsNothing) {
  append_record({{1, "value"}});
  writer_->handle_reply({}, {take_slice_requests().at(0).id, LogOutcome::fenced, {}});
  append_record({{2, "value"}});
  EXPECT_TRUE(writer_->is_fenced());
  EXPECT_TRUE(take_slice_requests().empty());
  EXPECT_EQ(writer_->get_next_deadline(), kNever);
  EXPECT_EQ(writer_->get_durable_sequence(), 0U);
}

TEST_F(LogTest, ReaderRepeatsFailedRequestAndStopsWhenFenced) {
  LogReader reader(layout_, 0, outbox_, [](std::string_view) {});
  reader.run_slice({});
  LogReply reply{outbox_.requests.at(0).id, LogOutcome::failed, "Input/output error"};
  EXPECT_FALSE(writer_->handle_reply({}, reply));
  ASSERT_TRUE(reader.handle_reply({}, reply));
  EXPECT_EQ(reader.get_storage_error(), "Input/output error");
  reader.run_slice(reader.get_next_deadline());
  reply = {outbox_.requests.at(1).id, LogOutcome::fenced, {}};
  ASSERT_TRUE(reader.handle_reply({}, reply));
  EXPECT_EQ(reader.get_status().get_code(), StatusCode::fenced);
}

TEST_F(LogTest, ReaderVisitsBoundedNumberOfRecordsPerSlice) {
  for (std::uint32_t key = 0; key < 10000; ++key) {
    append_record({{key, ""}});
  }
  run_writer();
  std::size_t slice_size = 0;
  std::size_t record_count = 0;
  LogReader reader(layout_, 0, outbox_, [&](std::string_view record) {
    slice_size += kLogRecordOverhead + record.size();
    ++record_count;
  });
  while (reader.get_state() == LogReader::State::loading) {
    reader.run_slice({});
    ASSERT_LE(std::exchange(slice_size, 0), LogReader::kSliceSize + LoggedTable::kItemOverhead);
    for (const LogRequest& request : std::exchange(outbox_.requests, {})) {
      LogReply reply = device_.execute_request(request);
      reader.handle_reply({}, reply);
    }
  }
  EXPECT_GE(record_count, 10000U);
}

TEST_F(LogTest, CopyOfUsedExtentsIsCompleteAndWritable) {
  for (std::uint32_t round = 0; round < 30; ++round) {
    commit_items(round, 3);
    MemoryLogDevice copy(layout_);
    std::uint64_t copied_size = 0;
    for (const auto& [offset, size] : list_extents()) {
      copy.write_bytes(offset, device_.read_bytes(offset, size));
      copied_size += size;
    }
    EXPECT_LT(copied_size, layout_.ring_size);
    ASSERT_EQ(load_items(copy), "complete");
    device_ = std::move(copy);
    restart_writer();
  }
}

// Released images depend on these bytes. A change needs a new version and a migration.
TEST_F(LogTest, WritesFormatVersion1) {
  commit_items(0, 7);
  const std::string area = device_.read_bytes(0, layout_.get_area_size());
  EXPECT_EQ(area.substr(8, 12), std::string("ILOCKLOG\1\0\0\0", 12));
  EXPECT_EQ(XXH3_64bits(area.data(), area.size()), 13347670333737839431U);
}

// The parameter is the number of batches: within the first lap, and after several.
class LogDamageTest : public LogTest, public testing::WithParamInterface<std::uint32_t> {
 protected:
  LogDamageTest() { commit_items(0, GetParam()); }

  std::string load_with_bytes(std::uint64_t offset, std::string_view bytes) {
    const std::string original = device_.read_bytes(offset, bytes.size());
    device_.write_bytes(offset, bytes);
    std::string outcome = load_items(device_);
    device_.write_bytes(offset, original);
    return outcome;
  }
};

TEST_P(LogDamageTest, ReportsFlippedBitInAnySector) {
  std::mt19937_64 random(GetParam());
  for (const std::uint64_t sector_offset : list_sector_offsets()) {
    const std::uint64_t offset = sector_offset + random() % kLogSectorSize;
    std::string byte = device_.read_bytes(offset, 1);
    byte[0] = static_cast<char>(byte[0] ^ 1 << random() % 8);
    ASSERT_THAT(load_with_bytes(offset, byte),
                testing::AllOf(HasSubstr("the lock log is damaged"),
                               HasSubstr("offset " + std::to_string(sector_offset) + " ")));
  }
}

TEST_P(LogDamageTest, ReportsZeroedSectorOrSuffix) {
  for (const std::uint64_t offset : list_sector_offsets()) {
    for (const std::uint64_t size : {kLogSectorSize, layout_.ring_size}) {
      ASSERT_THAT(load_with_bytes(offset, std::string(size, '\0')), HasSubstr("is damaged"))
          << "offset " << offset << ", size " << size;
    }
  }
  EXPECT_THAT(load_with_bytes(0, std::string(layout_.get_area_size(), '\0')),
              HasSubstr("is damaged"));
}

TEST_P(LogDamageTest, ReportsSectorFromAnotherOffset) {
  const std::vector<std::uint64_t> offsets = list_sector_offsets();
  for (std::size_t index = 1; index < offsets.size(); ++index) {
    ASSERT_THAT(load_with_bytes(offsets[index], device_.read_bytes(offsets[index - 1], 512)),
                HasSubstr("is damaged"));
  }
  EXPECT_THAT(load_with_bytes(0, device_.read_bytes(layout_.get_header_offset(1), 512)),
              HasSubstr("is damaged"));
}

// A device that loses the write of the last batch leaves exactly what a power loss can.
TEST_P(LogDamageTest, ReportsLostWriteBeforeLastBatch) {
  for (std::uint32_t batch_count = 1; batch_count < 12; ++batch_count) {
    const MemoryLogDevice earlier = device_;
    commit_items(100 + batch_count * 20, batch_count);
    const MemoryLogDevice before_last_batch = device_;
    append_record({{1000 + batch_count, "last"}});
    answer_requests(take_slice_requests());
    int report_count = 0;
    for (const std::uint64_t offset : list_sector_offsets()) {
      const std::string sector = device_.read_bytes(offset, kLogSectorSize);
      if (sector == before_last_batch.read_bytes(offset, kLogSectorSize)) {
        const std::string outcome = load_with_bytes(offset, earlier.read_bytes(offset, 512));
        ASSERT_NE(outcome, "different") << "offset " << offset;
        report_count += outcome != "complete" ? 1 : 0;
      }
    }
    EXPECT_GT(report_count, 0);
    run_writer();
  }
}

INSTANTIATE_TEST_SUITE_P(, LogDamageTest, testing::Values(1, 7, 99));

TEST_F(LogTest, ReportsRecordThatVisitorRejects) {
  writer_->append_record("no table record");
  run_writer();
  EXPECT_THAT(load_items(device_), HasSubstr("a record is invalid"));
}

TEST_F(LogTest, NamesLaterFormatVersion) {
  std::string header = device_.read_bytes(0, kLogSectorSize);
  header[16] = 2;
  header.replace(0, 8, encode(XXH3_64bits_withSeed(header.data() + 8, header.size() - 8, 0)));
  device_.write_bytes(0, header);
  EXPECT_THAT(load_items(device_), HasSubstr("has format version 2"));
}

class DefaultLayoutLogTest : public LogTest {
 protected:
  DefaultLayoutLogTest() : LogTest(LogLayout{}) {}
};

// Its storage allocates space at the first write, and can become full.
class FullStorageLogTest : public DefaultLayoutLogTest {
 protected:
  void run_on_storage() {
    for (int count = 0; count < 10000; ++count) {
      now_ += std::chrono::milliseconds(1);
      for (const LogRequest& request : take_slice_requests(now_)) {
        const std::uint64_t first = request.offset / kLogAllocationSize;
        const std::uint64_t last = (request.offset + request.size - 1) / kLogAllocationSize;
        if (!is_full_) {
          chunks_.insert({first, last});
        }
        writer_->handle_reply(now_, chunks_.contains(first) && chunks_.contains(last)
                                        ? device_.execute_request(request)
                                        : LogReply{request.id, LogOutcome::failed, "No space"});
      }
      if (writer_->get_next_deadline() != MonotonicTime()) {
        return;
      }
    }
    FAIL() << "the writer never waits";
  }

  Status add_item(std::uint32_t key) {
    const std::string value(20000, 'x');
    const std::uint64_t size = LoggedTable::kItemOverhead + value.size();
    while (!writer_->reserve_space(size)) {
      run_on_storage();
    }
    Status status = writer_->check_capacity(size);
    if (status.is_ok()) {
      append_record({{key, value}});
      run_on_storage();
    }
    return status;
  }

  std::set<std::uint64_t> chunks_{0};
  bool is_full_ = false;
  MonotonicTime now_;
};

TEST_F(FullStorageLogTest, RefusesFirstItemUntilThereIsSpace) {
  is_full_ = true;
  EXPECT_THAT(add_item(1).get_message(), HasSubstr("No space"));
  is_full_ = false;
  now_ += LogRequestTracker::kRetryDelay;
  run_on_storage();
  EXPECT_TRUE(add_item(1).is_ok());
  EXPECT_EQ(writer_->get_durable_sequence(), 1U);
}

TEST_F(FullStorageLogTest, CommitsEveryAdmittedItemAndEveryErasure) {
  std::uint32_t item_count = 0;
  for (; add_item(item_count).is_ok(); ++item_count) {
    is_full_ = item_count >= 70;
  }
  for (std::uint32_t key = 0; key < item_count; ++key) {
    if (key == item_count / 2) {
      restart_writer();
    }
    append_record(TableRecord(10000, {key, std::nullopt}));
    run_on_storage();
    ASSERT_EQ(writer_->get_durable_sequence(), writer_->get_appended_sequence());
  }
  EXPECT_GT(writer_->get_statistics().blocking_checkpoint_count, 0U);
  EXPECT_EQ(load_items(device_), "complete");
}

// The parameter is the size of the ring. The smaller one fills faster than a checkpoint is written,
// and with the larger one the table outgrows its reserved space meanwhile.
class GrowingLogTest : public LogTest, public testing::WithParamInterface<std::uint64_t> {
 protected:
  GrowingLogTest() : LogTest({1, GetParam(), 64 << 20}) {}

  // Returns the number of round trips to the storage until `condition`.
  int count_round_trips(const std::function<bool()>& condition) {
    int count = 0;
    for (; !condition(); ++count) {
      while (writer_->get_next_deadline() == MonotonicTime()) {
        writer_->run_slice({});
      }
      answer_requests(std::exchange(outbox_.requests, {}));
    }
    return count;
  }
};

TEST_P(GrowingLogTest, NoAppendWaitsForWholeCheckpoint) {
  constexpr std::size_t kItemSize = 256 << 10;
  int max_count = 0;
  for (std::uint32_t key = 0; key < 150; ++key) {
    const int count = count_round_trips([this] { return writer_->reserve_space(kItemSize); });
    TableRecord record;
    for (std::uint32_t index = 0; index < 16; ++index) {
      record.push_back({UINT32_MAX - key * 16 - index, std::string(kItemSize / 16, 'x')});
    }
    const LogSequence sequence = append_record(record);
    max_count = std::max(max_count, count + count_round_trips([&] {
                                      return writer_->get_durable_sequence() == sequence;
                                    }));
  }
  EXPECT_LE(max_count, 12);
  EXPECT_GE(writer_->get_statistics().checkpoint_count, 1U);
  EXPECT_EQ(load_items(device_), "complete");
}

INSTANTIATE_TEST_SUITE_P(RingSizes, GrowingLogTest, testing::Values(8 << 20, 64 << 20));

TEST_F(DefaultLayoutLogTest, SplitsRecordAndCheckpointIntoRequests) {
  EXPECT_EQ(MemoryLogDevice().read_bytes(0, layout_.get_headers_size()),
            encode_empty_log_headers());
  commit_items(0, 1, 3 * kMaxLogRequestSize);
  EXPECT_EQ(writer_->get_statistics().checkpoint_count, 0U);
  EXPECT_EQ(load_items(device_), "complete");
  commit_items(1, 2, 3 * kMaxLogRequestSize);
  writer_->request_checkpoint();
  run_writer();
  EXPECT_GE(writer_->get_statistics().checkpoint_count, 1U);
  EXPECT_EQ(load_items(device_), "complete");
}

}  // namespace
}  // namespace interlock
