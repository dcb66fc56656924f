// The image file: two copies of the metadata, then the user data.
#pragma once

#include <filesystem>
#include <memory>
#include <span>

#include "disk/group_flusher.hpp"
#include "disk/image_metadata.hpp"
#include "posix/file_descriptor.hpp"

namespace interlock::disk {

struct ImageOptions {
  std::filesystem::path file;
  std::string cluster_id;
  std::uint64_t data_size = 0;
};

// Holds an exclusive lock on the file for its lifetime. Methods that return int return 0 or an
// error number. The data methods are thread-safe; the caller serializes the metadata methods.
//
// Invariant: at least one copy of the metadata is intact on the device at every moment.
class DiskImage {
 public:
  // Formats a missing or empty file, and grows the data area to options.data_size. Refuses an image
  // that is in use, damaged, larger than options.data_size, or another cluster's.
  static Result<std::unique_ptr<DiskImage>> open(const ImageOptions& options);

  const ImageMetadata& get_metadata() const { return metadata_; }
  // Durably writes both copies, without waiting for the writeback of user data. After an error
  // get_metadata() is unchanged, and a restart finds either value.
  int store_metadata(ImageMetadata metadata);

  // Identifies the page cache that holds unflushed writes: the host's boot and the file's mount.
  std::uint64_t get_cache_id() const;

  int read_data(std::uint64_t offset, std::span<char> buffer) const;
  // Changes nothing if the file system is full.
  int write_data(std::uint64_t offset, std::string_view bytes);
  int flush_data() { return flusher_.flush(); }

 private:
  DiskImage();

  Status lock_file(const std::filesystem::path& path);
  Status load_or_format(const ImageOptions& options);
  Status select_metadata(std::string_view copies, const std::filesystem::path& path);
  Status verify_options(const ImageOptions& options, std::uint64_t file_size) const;

  posix::FileDescriptor file_;
  posix::FileDescriptor synchronous_file_;  // The same file, with O_DSYNC.
  ImageMetadata metadata_;
  std::uint64_t intact_copy_index_ = 0;
  GroupFlusher flusher_;
};

}  // namespace interlock::disk
