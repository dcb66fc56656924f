// The log area of a running service: space, backups, positions and isolation from the user data.
#include <sys/resource.h>

#include "disk/image_backup.hpp"
#include "testing/service_fixture.hpp"

namespace interlock::disk {
namespace {

using shared_storage::Area;

class LogAreaTest : public ServiceFixture {
 protected:
  static constexpr std::uint64_t kDistantOffset = shared_storage::kLogAreaSize - 4096;

  std::uint64_t get_slot_count(const std::filesystem::path& file) const {
    return (file_size(file) - kDataOffset - config_.disk.size) / kLogSlotSize;
  }

  const std::filesystem::path image_file_ = config_.disk.image_file;
  const std::shared_ptr<PositionTracker> positions_ = std::make_shared<PositionTracker>();
  TestDataClient log_{std::make_unique<DiskDataClient>(config_, kSurvivor, Area::log, positions_)};
};

TEST_F(LogAreaTest, TakesSpaceOnlyForWrittenChunks) {
  EXPECT_EQ(log_.read_text(kDistantOffset, 2), std::string(2, '\0'));
  EXPECT_EQ(log_.flush_writes(), StatusCode::ok);
  EXPECT_EQ(file_size(image_file_), kDataOffset + config_.disk.size);
  EXPECT_EQ(log_.write_text(kDistantOffset, "lock"), StatusCode::ok);
  EXPECT_EQ(log_.write_text(kDistantOffset + 8, "lock"), StatusCode::ok);
  EXPECT_EQ(get_slot_count(image_file_), 1);
}

TEST_F(LogAreaTest, IsOutOfReachOfDataConnections) {
  ASSERT_EQ(log_.write_text(0, "lock"), StatusCode::ok);
  config_.disk.size *= 2;  // The client's own range check now passes.
  TestDataClient data(config_, kSurvivor);
  EXPECT_NE(data.write_text(config_.disk.size / 2 + kLogSlotHeaderSize, "seat"), StatusCode::ok);
  EXPECT_EQ(log_.read_text(0, 4), "lock");
}

TEST_F(LogAreaTest, IsWritableOnDiskThatSqliteOwns) {
  TestDataClient data(config_, kSurvivor);
  ASSERT_EQ(data.write_text(kDiskOwnerFlag, "INTERLOCKDB"), StatusCode::ok);
  ASSERT_EQ(data.write_text(0, "seat"), StatusCode::invalid_argument);
  EXPECT_EQ(log_.write_text(0, "lock"), StatusCode::ok);
}

TEST_F(LogAreaTest, ReportsFullFileSystemAndChangesNothing) {
  ASSERT_EQ(log_.write_text(kLogChunkSize - 4, "lock"), StatusCode::ok);
  rlimit limit{file_size(image_file_) + kLogSlotSize / 2, RLIM_INFINITY};
  ASSERT_EQ(::prlimit(get_service().get_pid(), RLIMIT_FSIZE, &limit, nullptr), 0);
  const Status status = wait_for_value(log_.start_write(kLogChunkSize - 4, "two chunks"));
  EXPECT_EQ(status.get_code(), StatusCode::io_error);
  EXPECT_THAT(status.get_message(), testing::HasSubstr("No space left"));
  EXPECT_EQ(log_.read_text(kLogChunkSize - 4, 5), std::string("lock\0", 5));
  EXPECT_EQ(log_.write_text(0, "allocated"), StatusCode::ok);

  limit.rlim_cur = RLIM_INFINITY;
  ASSERT_EQ(::prlimit(get_service().get_pid(), RLIMIT_FSIZE, &limit, nullptr), 0);
  EXPECT_EQ(log_.write_text(kLogChunkSize - 4, "two chunks"), StatusCode::ok);
  kill_service();
  start_service();
  EXPECT_EQ(log_.read_text(kLogChunkSize - 4, 10), "two chunks");
}

// The two cases take the shared and the ranged synchronization.
TEST_F(LogAreaTest, DurableWriteAdvancesPositionBesideAnyUnflushedData) {
  ASSERT_EQ(log_.write_text(0, "lock"), StatusCode::ok);
  TestDataClient data(config_, kSurvivor);
  for (const std::size_t size : {1, 8 << 20}) {
    ASSERT_EQ(data.write_text(0, std::string(size, 'd'), false), StatusCode::ok);
    const ImagePosition previous = positions_->get_position();
    ASSERT_EQ(log_.write_text(0, "next"), StatusCode::ok);
    EXPECT_GT(positions_->get_position().flush_count, previous.flush_count);
  }
}

TEST_F(LogAreaTest, RestoreBringsBackLogOfBackupOnLargerDisk) {
  ASSERT_EQ(TestControlClient(config_).run_request(ControlOperation::swap_record).outcome,
            ControlOutcome::ok);
  ASSERT_EQ(log_.write_text(kDistantOffset, "saved"), StatusCode::ok);
  const std::filesystem::path backup_file = directory_.get_path() / "backup";
  const std::array node_positions = {positions_->get_position()};
  ASSERT_EQ(*create_backup(config_, node_positions, backup_file), config_.disk.size);
  EXPECT_EQ(get_slot_count(backup_file), 1);
  ASSERT_EQ(log_.write_text(kDistantOffset, "later"), StatusCode::ok);
  ASSERT_EQ(log_.write_text(kLogChunkSize, "later"), StatusCode::ok);
  kill_service();

  const ImageOptions options{image_file_, config_.cluster_id, 2 * config_.disk.size,
                             get_state_file(config_.disk.pid_file)};
  const auto raise_epoch = [](const PreviousImage&, ImageMetadata& metadata) {
    metadata.fences.assign(kMaxNodeCount, 20'000);
    return Status();
  };
  ASSERT_TRUE(restore_backup(options, backup_file, {}, raise_epoch)->is_verified);
  const std::unique_ptr<DiskImage> image = *DiskImage::open(options);
  std::string bytes(5, '?');
  EXPECT_EQ(image->read_log(kDistantOffset, bytes), 0);
  EXPECT_EQ(bytes, "saved");
  EXPECT_FALSE(image->has_log_chunk(1));
  EXPECT_EQ(image->read_data(config_.disk.size, bytes), 0);
  EXPECT_EQ(bytes, std::string(5, '\0'));
}

}  // namespace
}  // namespace interlock::disk
