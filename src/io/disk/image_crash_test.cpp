// Interrupts a conversion, a growth and a new log chunk before each change of the image file, with
// a kill and with a power loss. The linker routes those system calls through this file.
#include <fcntl.h>
#include <fmt/core.h>
#include <gmock/gmock.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <fstream>
#include <set>

#include "base/classic_stream.hpp"
#include "disk/disk_image.hpp"
#include "posix/files.hpp"
#include "posix/temporary_directory.hpp"
#include "protocol/codec.hpp"

namespace interlock::disk {
namespace {

std::string read_image_file(const std::filesystem::path& path) {
  return *posix::read_file(path, 64 << 20);
}

// Collects what a crash could leave of one file while this object exists.
class CrashRecorder {
 public:
  static inline CrashRecorder* instance = nullptr;

  explicit CrashRecorder(std::filesystem::path path)
      : path_(std::move(path)), durable_content_(read_image_file(path_)) {
    instance = this;
  }
  CrashRecorder(const CrashRecorder&) = delete;
  CrashRecorder& operator=(const CrashRecorder&) = delete;
  ~CrashRecorder() { instance = nullptr; }

  // Returns the recorder if `descriptor` is open on its file, after recording the current states.
  static CrashRecorder* intercept_call(int descriptor) {
    if (instance == nullptr || !std::filesystem::equivalent(
                                   fmt::format("/proc/self/fd/{}", descriptor), instance->path_)) {
      return nullptr;
    }
    instance->record_states();
    return instance;
  }

  void record_states() {
    states_.insert(read_image_file(path_));
    states_.insert(durable_content_);
  }

  void make_durable(std::uint64_t offset, std::uint64_t size) {
    durable_content_.resize(std::max(durable_content_.size(), offset + size));
    durable_content_.replace(offset, size, read_image_file(path_), offset, size);
  }
  void make_all_durable() { durable_content_ = read_image_file(path_); }

  const std::string& get_durable_content() const { return durable_content_; }
  std::set<std::string> take_states() {
    record_states();
    return std::move(states_);
  }

 private:
  const std::filesystem::path path_;
  std::string durable_content_;
  std::set<std::string> states_;
};

// Returns the file offset of the mapping that starts at `address`.
std::uint64_t find_mapping_offset(const void* address) {
  std::ifstream maps("/proc/self/maps");
  for (std::string line; std::getline(maps, line);) {
    std::uintptr_t start = 0;
    std::string ignored;
    std::uint64_t offset = 0;
    make_classic_stream(line) >> std::hex >> start >> ignored >> ignored >> offset;
    if (start == reinterpret_cast<std::uintptr_t>(address)) {
      return offset;
    }
  }
  throw std::runtime_error("msync() has no mapping");
}

class ImageCrashTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kInitialSize = (1 << 20) + 1000;

  ImageCrashTest() {
    image_ = *DiskImage::open(options_);
    ImageMetadata metadata = image_->get_metadata();
    metadata.record = {1, "record"};
    EXPECT_EQ(image_->store_metadata(metadata), 0);
    EXPECT_EQ(image_->write_data(kInitialSize - 4, "seat"), 0);
    EXPECT_EQ(image_->flush_data(), 0);
  }

  void write_chunk(std::uint64_t index) {
    ASSERT_EQ(image_->prepare_log_chunk(index), 0);
    ASSERT_EQ(image_->commit_log_chunk(index), 0);
    ASSERT_EQ(image_->write_log(index * kLogChunkSize, std::string(kLogChunkSize, 'l')), 0);
    ASSERT_EQ(image_->flush_log(), 0);
  }

  // Keeps the inode. The state file of a crashed run is not ahead of its image.
  void replace_content(const std::string& content) {
    image_.reset();
    std::ofstream(options_.file) << content;
    std::filesystem::remove(options_.state_file);
  }

  std::set<std::string> record_start() {
    image_.reset();
    CrashRecorder recorder(options_.file);
    EXPECT_TRUE(DiskImage::open(options_).is_ok());
    return recorder.take_states();
  }

  void verify_content(const std::string& content, const std::vector<std::uint64_t>& chunks) {
    replace_content(content);
    Result<std::unique_ptr<DiskImage>> image = DiskImage::open(options_);
    ASSERT_TRUE(image.is_ok()) << image.get_status().get_message();
    image_ = *std::move(image);
    EXPECT_EQ(image_->get_metadata().record.bytes, "record");
    std::string data(options_.data_size, '?');
    ASSERT_EQ(image_->read_data(0, data), 0);
    EXPECT_TRUE(data == std::string(data.size(), '\0').replace(kInitialSize - 4, 4, "seat"));
    for (const std::uint64_t index : chunks) {
      std::string chunk(kLogChunkSize, '?');
      ASSERT_EQ(image_->read_log(index * kLogChunkSize, chunk), 0);
      EXPECT_TRUE(chunk == std::string(kLogChunkSize, 'l')) << "index=" << index;
    }
  }

  posix::TemporaryDirectory directory_;
  ImageOptions options_{directory_.get_path() / "disk.img", "cluster-a", kInitialSize,
                        directory_.get_path() / "disk.state"};
  std::unique_ptr<DiskImage> image_;
};

TEST_F(ImageCrashTest, ConversionLosesNothing) {
  ImageMetadata metadata = image_->get_metadata();
  const std::string body = read_image_file(options_.file).substr(kDataOffset);
  const std::string version_1 = encode(metadata.sequence) + encode(metadata.image_id) +
                                encode(metadata.data_size) + encode(metadata.cluster_id) +
                                encode(metadata.fences) + encode(metadata.record);
  const std::string version_2 = version_1 + encode(metadata.history) + encode(metadata.cache_id) +
                                encode(metadata.relocation_run_id) + encode(metadata.is_flushed);
  for (const std::uint32_t version : {1, 2}) {
    const std::string& payload = version == 1 ? version_1 : version_2;
    const std::uint64_t checksum = XXH3_64bits_withSeed(payload.data(), payload.size(), version);
    std::string copy = "INTERLCK" + encode(version) + encode(checksum) + encode(payload);
    copy.resize(kMetadataCopySize);
    replace_content(fmt::format("{0}{0}{1}", copy, body));
    const std::set<std::string> states = record_start();
    EXPECT_GE(states.size(), 4);
    for (const std::string& state : states) {
      verify_content(state, {});
      write_chunk(3);
    }
  }
}

TEST_F(ImageCrashTest, GrowthKeepsLogAndAddsOnlyZeros) {
  write_chunk(7);
  write_chunk(0);
  const std::string original = read_image_file(options_.file);
  // The new sizes end before, inside and after the slots.
  for (const std::uint64_t growth : {1000, 1 << 20, 3 << 20}) {
    replace_content(original);
    options_.data_size = kInitialSize + growth;
    const std::set<std::string> states = record_start();
    EXPECT_GE(states.size(), growth == 1000 ? 4 : 10);
    for (const std::string& state : states) {
      for (const std::uint64_t further_growth : {0, 4 << 20}) {
        options_.data_size = kInitialSize + growth + further_growth;
        verify_content(state, {0, 7});
      }
    }
  }
}

TEST_F(ImageCrashTest, NewChunkKeepsEarlierOnes) {
  write_chunk(7);
  std::set<std::string> states;
  {
    CrashRecorder recorder(options_.file);
    write_chunk(2);
    states = recorder.take_states();
  }
  EXPECT_GE(states.size(), 6);
  for (const std::string& state : states) {
    verify_content(state, {7});
    write_chunk(5);
    verify_content(read_image_file(options_.file), {5, 7});
  }
}

TEST_F(ImageCrashTest, LogFlushIsDurableWithoutUnflushedUserData) {
  std::string durable_content;
  {
    CrashRecorder recorder(options_.file);
    ASSERT_EQ(image_->write_data(0, std::string(1 << 20, 'd')), 0);
    write_chunk(7);
    write_chunk(2);
    durable_content = recorder.get_durable_content();
  }
  const ImagePosition position = image_->get_position();
  verify_content(durable_content, {2, 7});  // This also shows that no `d` was synchronized.
  EXPECT_TRUE(image_->contains_position(position));
}

}  // namespace
}  // namespace interlock::disk

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" {
using interlock::disk::CrashRecorder;

ssize_t __real_pwrite(int descriptor, const void* bytes, size_t size, off_t offset);
int __real_ftruncate(int descriptor, off_t size);

ssize_t __wrap_pwrite(int descriptor, const void* bytes, size_t size, off_t offset) {
  CrashRecorder* const recorder = CrashRecorder::intercept_call(descriptor);
  const ssize_t result = __real_pwrite(descriptor, bytes, size, offset);
  if (recorder != nullptr && (::fcntl(descriptor, F_GETFL) & O_DSYNC) != 0) {
    recorder->make_durable(offset, result);
  }
  return result;
}

int __wrap_ftruncate(int descriptor, off_t size) {
  CrashRecorder::intercept_call(descriptor);
  return __real_ftruncate(descriptor, size);
}

int __wrap_fsync(int descriptor) {
  if (CrashRecorder* const recorder = CrashRecorder::intercept_call(descriptor)) {
    recorder->make_all_durable();
  }
  return 0;
}

int __wrap_fdatasync(int descriptor) { return __wrap_fsync(descriptor); }

int __wrap_msync(void* address, size_t size, int /*flags*/) {
  if (CrashRecorder* const recorder = CrashRecorder::instance) {
    recorder->record_states();
    recorder->make_durable(interlock::disk::find_mapping_offset(address), size);
  }
  return 0;
}
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)
