// A copy-on-write snapshot of an image that is being served.
#pragma once

#include <memory>
#include <mutex>
#include <unordered_set>

#include "disk/image_file.hpp"

namespace interlock::disk {

// Its content is a complete image file, which is read once, in ascending order. Before a write
// changes a block that the reader has not passed, the block is copied to an unnamed file beside the
// image. If that fails, the snapshot fails, and the write does not. Thread-safe.
class ImageSnapshot {
 public:
  // Takes the current metadata of `image`, which is open on `path`.
  static Result<std::shared_ptr<ImageSnapshot>> create(const ImageFile& image,
                                                       const std::filesystem::path& path);

  ImageSnapshot(const ImageFile& image, posix::FileDescriptor block_file);

  std::uint64_t get_file_size() const { return kDataOffset + body_size_; }
  // Precedes each write of `size` bytes at `offset` of the body.
  void preserve_range(std::uint64_t offset, std::size_t size);
  // If the snapshot has preserved blocks, frees their space, and fails it with `error`.
  void discard_blocks(int error);
  // `file_offset` is not below that of an earlier call. Returns 0 or an error number.
  int read_range(std::uint64_t file_offset, std::span<char> buffer);

 private:
  int preserve_block(std::uint64_t block_index);

  const ImageFile& image_;
  const std::uint64_t body_size_;
  const std::string header_;  // The first kDataOffset bytes.
  std::mutex mutex_;
  posix::FileDescriptor block_file_;  // Has each preserved block at its offset in the body.
  std::unordered_set<std::uint64_t> preserved_blocks_;
  std::uint64_t read_offset_ = 0;  // The `file_offset` of the latest read.
  int error_ = 0;
};

}  // namespace interlock::disk
