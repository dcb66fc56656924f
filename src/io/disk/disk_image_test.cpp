#include "disk/disk_image.hpp"

#include <gmock/gmock.h>

#include <algorithm>
#include <fstream>
#include <random>

#include "posix/files.hpp"
#include "posix/temporary_directory.hpp"

namespace interlock::disk {
namespace {

using testing::HasSubstr;

class DiskImageTest : public testing::Test {
 protected:
  // Returns the stored record's bytes, or the reason for a refusal.
  std::string load_record() const {
    const auto image = DiskImage::open(options_);
    return image.is_ok() ? (*image)->get_metadata().record.bytes : image.get_status().get_message();
  }

  ImageMetadata store_record(const std::string& bytes) const {
    const std::unique_ptr<DiskImage> image = *DiskImage::open(options_);
    ImageMetadata metadata = image->get_metadata();
    metadata.record.bytes = bytes;
    EXPECT_EQ(image->store_metadata(metadata), 0);
    return image->get_metadata();
  }

  std::unique_ptr<DiskImage> open_with_log_chunk() const {
    std::unique_ptr<DiskImage> image = *DiskImage::open(options_);
    EXPECT_EQ(image->prepare_log_chunk(0), 0);
    EXPECT_EQ(image->commit_log_chunk(0), 0);
    return image;
  }

  void overwrite_bytes(std::uint64_t offset, std::string_view bytes) const {
    std::fstream(options_.file).seekp(static_cast<std::streamoff>(offset)) << bytes;
  }

  posix::TemporaryDirectory directory_;
  ImageOptions options_{directory_.get_path() / "disk.img", "cluster-a", 1 << 20,
                        directory_.get_path() / "disk.state"};
};

TEST_F(DiskImageTest, FindsOldOrNewRecordAfterTornWriteOfEitherCopy) {
  const std::string old_record(2000, 'o');
  for (const std::uint64_t offset : {std::uint64_t{0}, kMetadataCopySize}) {
    ImageMetadata update = store_record(old_record);
    update.sequence += 100;
    update.record.bytes.assign(2000, 'n');
    const std::string bytes = encode_metadata(update);
    for (std::size_t torn_size = 1; torn_size < bytes.size(); torn_size += 512) {
      overwrite_bytes(offset, bytes.substr(0, torn_size));
      EXPECT_EQ(load_record(), old_record) << "torn_size=" << torn_size;
    }
    std::filesystem::remove(options_.state_file);  // It has the runs that began after `update`.
    overwrite_bytes(offset, bytes);
    EXPECT_EQ(load_record(), update.record.bytes);
  }
}

TEST_F(DiskImageTest, RepairsOneDamagedCopyAndRefusesTwo) {
  store_record("record");
  for (const std::uint64_t offset : {std::uint64_t{0}, kMetadataCopySize}) {
    overwrite_bytes(offset + 100, "damage");
    EXPECT_EQ(load_record(), "record");
  }
  overwrite_bytes(100, "damage");
  overwrite_bytes(kMetadataCopySize + 100, "damage");
  EXPECT_THAT(load_record(), HasSubstr("copy 1: the checksum does not match"));
}

TEST_F(DiskImageTest, RepairsDamagedStamp) {
  ASSERT_EQ((*DiskImage::open(options_))->flush_data(), 0);
  overwrite_bytes(kStampOffset, "damage");
  EXPECT_EQ((*DiskImage::open(options_))->get_position().flush_count, 1);
}

TEST_F(DiskImageTest, AcceptsStateFileThatPowerLossLeftBehindOrEmpty) {
  store_record("first");
  const std::string earlier_state = *posix::read_file(options_.state_file, 4096);
  for (const std::string& state : {earlier_state, std::string(), std::string(90, '\0')}) {
    store_record("second");
    std::ofstream(options_.state_file) << state;
    EXPECT_EQ(load_record(), "second");
  }
}

TEST_F(DiskImageTest, SnapshotHasNoLaterWrite) {
  const std::unique_ptr<DiskImage> image = *DiskImage::open(options_);
  std::string expected(options_.data_size, '\0');
  std::generate(expected.begin(), expected.end(), std::minstd_rand());
  ASSERT_EQ(image->write_data(0, expected), 0);
  const std::shared_ptr<ImageSnapshot> snapshot = *image->create_snapshot();
  std::string actual(kDataOffset + expected.size(), '?');
  std::minstd_rand random;
  constexpr std::size_t kRangeSize = 50'001;
  for (std::size_t offset = 0; offset < actual.size(); offset += kRangeSize) {
    ASSERT_EQ(
        image->write_data(random() % (expected.size() - kRangeSize), std::string(kRangeSize, 'n')),
        0);
    const std::size_t size = std::min(kRangeSize, actual.size() - offset);
    ASSERT_EQ(snapshot->read_range(offset, std::span(actual).subspan(offset, size)), 0);
  }
  EXPECT_TRUE(actual.substr(kDataOffset) == expected);
  EXPECT_EQ(snapshot->read_range(0, actual), ESPIPE);
}

TEST_F(DiskImageTest, SnapshotHasNoLaterLogWriteOrChunk) {
  const std::unique_ptr<DiskImage> image = open_with_log_chunk();
  ASSERT_EQ(image->write_log(kLogChunkSize - 5, "saved"), 0);
  const std::shared_ptr<ImageSnapshot> snapshot = *image->create_snapshot();
  ASSERT_EQ(image->prepare_log_chunk(1), 0);
  ASSERT_EQ(image->commit_log_chunk(1), 0);
  ASSERT_EQ(image->write_log(kLogChunkSize - 5, "later, in two chunks"), 0);
  std::string content(snapshot->get_file_size(), '?');
  ASSERT_EQ(snapshot->read_range(0, content), 0);
  EXPECT_EQ(decode_metadata(content)->log.slot_count, 1);
  EXPECT_TRUE(content.ends_with("saved"));
}

TEST_F(DiskImageTest, RefusesImageThatLacksDurableLogWrite) {
  std::unique_ptr<DiskImage> image = open_with_log_chunk();
  const std::string older_image = *posix::read_file(options_.file, 8 << 20);
  ASSERT_EQ(image->write_log(0, "lock"), 0);
  ASSERT_EQ(image->flush_log(), 0);
  image.reset();
  overwrite_bytes(0, older_image);
  EXPECT_THAT(load_record(), HasSubstr("it is older than"));
}

TEST_F(DiskImageTest, RefusesErasedOrTruncatedLogSlot) {
  open_with_log_chunk();
  overwrite_bytes(kDataOffset + options_.data_size, std::string(512, '\0'));
  EXPECT_THAT(load_record(), HasSubstr("slot 0 of its lock log is damaged"));
  std::filesystem::resize_file(options_.file, kDataOffset + options_.data_size);
  EXPECT_THAT(load_record(), HasSubstr("truncated"));
}

TEST_F(DiskImageTest, KeepsCacheIdOnlyAfterFinalFlush) {
  std::unique_ptr<DiskImage> image = *DiskImage::open(options_);
  const std::uint64_t cache_id = image->get_cache_id();
  ASSERT_EQ(image->close(), 0);
  image.reset();
  EXPECT_EQ((*DiskImage::open(options_))->get_cache_id(), cache_id);
  EXPECT_NE((*DiskImage::open(options_))->get_cache_id(), cache_id);
}

TEST_F(DiskImageTest, NoticesDeletionOfItsPathAndNotOfAnotherHardLink) {
  store_record("record");
  for (const char* name : {"first", "second"}) {
    create_hard_link(options_.file, directory_.get_path() / name);
  }
  const std::unique_ptr<DiskImage> image = *DiskImage::open(options_);
  std::filesystem::remove(directory_.get_path() / "first");
  EXPECT_EQ(image->write_data(0, "sold"), 0);
  std::filesystem::remove(options_.file);
  EXPECT_EQ(image->write_data(0, "lost"), EIO);
}

TEST_F(DiskImageTest, RefusesImageOfAnotherCluster) {
  store_record("record");
  options_.cluster_id = "cluster-b";
  EXPECT_THAT(load_record(), HasSubstr("belongs to cluster cluster-a"));
}

TEST_F(DiskImageTest, RefusesImageInUse) {
  const auto image = DiskImage::open(options_);
  EXPECT_THAT(load_record(), HasSubstr("another disk service is using it"));
}

TEST_F(DiskImageTest, LeavesUnrelatedFileUnchanged) {
  std::ofstream(options_.file) << "notes";
  EXPECT_THAT(load_record(), HasSubstr("signature of an Interlock image is missing"));
  EXPECT_EQ(std::filesystem::file_size(options_.file), 5);
}

TEST_F(DiskImageTest, GrowsButNeverShrinks) {
  store_record("record");
  options_.data_size *= 2;
  EXPECT_EQ(load_record(), "record");
  std::filesystem::resize_file(options_.file, kDataOffset + options_.data_size - 1);
  EXPECT_THAT(load_record(), HasSubstr("truncated"));
  std::filesystem::resize_file(options_.file, kDataOffset + options_.data_size);
  options_.data_size /= 2;
  EXPECT_THAT(load_record(), HasSubstr("cannot shrink"));
}

}  // namespace
}  // namespace interlock::disk
