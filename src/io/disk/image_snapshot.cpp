#include "disk/image_snapshot.hpp"

#include <fcntl.h>

#include <algorithm>
#include <tuple>

#include "posix/files.hpp"

namespace interlock::disk {
namespace {

constexpr std::uint64_t kBlockSize = 16 * 1024;

// Without a location, the service takes the result for a copy in whichever file it is stored.
std::string encode_header(ImageMetadata metadata) {
  metadata.history.location = {};
  std::string copy = encode_metadata(metadata);
  copy.resize(kMetadataCopySize);
  return copy + copy;
}

}  // namespace

Result<std::shared_ptr<ImageSnapshot>> ImageSnapshot::create(const ImageFile& image,
                                                             const std::filesystem::path& path) {
  std::error_code error;
  std::string name = std::filesystem::canonical(path, error).native() + ".snapshot-XXXXXX";
  posix::FileDescriptor block_file(error ? -1 : ::mkostemp(name.data(), O_CLOEXEC));
  if (!block_file.is_open()) {
    return posix::make_file_error("create a temporary file beside", path);
  }
  ::unlink(name.c_str());
  return std::make_shared<ImageSnapshot>(image, std::move(block_file));
}

ImageSnapshot::ImageSnapshot(const ImageFile& image, posix::FileDescriptor block_file)
    : image_(image),
      body_size_(get_body_size(image.get_metadata())),
      header_(encode_header(image.get_metadata())),
      block_file_(std::move(block_file)) {}

void ImageSnapshot::preserve_range(std::uint64_t offset, std::size_t size) {
  const std::lock_guard lock(mutex_);
  const std::uint64_t first_offset = std::max(offset + kDataOffset, read_offset_) - kDataOffset;
  const std::uint64_t end_offset = std::min(offset + size, body_size_);  // The log may have grown.
  for (std::uint64_t index = first_offset / kBlockSize;
       error_ == 0 && offset < end_offset && index * kBlockSize < end_offset; ++index) {
    error_ = preserved_blocks_.insert(index).second ? preserve_block(index) : 0;
  }
  if (error_ != 0) {
    block_file_ = {};  // Returns its space to the image's file system.
  }
}

void ImageSnapshot::discard_blocks(int error) {
  const std::lock_guard lock(mutex_);
  if (error_ == 0 && !preserved_blocks_.empty()) {
    error_ = error;
    // XFS frees the blocks of a closed file in the background.
    std::ignore = ::ftruncate(block_file_.get(), 0);
  }
}

int ImageSnapshot::preserve_block(std::uint64_t block_index) {
  const std::uint64_t offset = block_index * kBlockSize;
  std::string block(std::min(kBlockSize, body_size_ - offset), '\0');
  const int error = image_.read_data(offset, block);
  return error != 0 ? error : posix::write_range(block_file_.get(), offset, block);
}

int ImageSnapshot::read_range(std::uint64_t file_offset, std::span<char> buffer) {
  const std::size_t header_size =
      file_offset < kDataOffset ? header_.copy(buffer.data(), buffer.size(), file_offset) : 0;
  const std::span<char> data = buffer.subspan(header_size);
  const std::uint64_t offset = std::max(file_offset, kDataOffset) - kDataOffset;
  // Writes do not wait for this read. A block that one of them changes is preserved before, and
  // replaced below.
  int error = image_.read_data(offset, data);
  const std::lock_guard lock(mutex_);
  if (error_ != 0 || file_offset < read_offset_) {
    return error_ != 0 ? error_ : ESPIPE;
  }
  read_offset_ = file_offset;
  for (std::size_t start = 0; error == 0 && start < data.size();) {
    const std::size_t size =
        std::min(data.size() - start, kBlockSize - (offset + start) % kBlockSize);
    if (preserved_blocks_.contains((offset + start) / kBlockSize)) {
      error = posix::read_range(block_file_.get(), offset + start, data.subspan(start, size));
    }
    start += size;
  }
  return error;
}

}  // namespace interlock::disk
