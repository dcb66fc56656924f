// The layout of the image file: two copies of the metadata, the flush stamp, the user data,
// and the slots of the log area. The last two are the body.
#pragma once

#include <atomic>
#include <filesystem>
#include <span>
#include <vector>

#include "disk/image_metadata.hpp"
#include "posix/file_descriptor.hpp"

namespace interlock::disk {

// Returns an error with the message "disk image PATH: CAUSE".
Status make_image_error(StatusCode code, const std::filesystem::path& path, std::string_view cause);

// Holds an exclusive lock on the file from lock_file() on. Methods that return int return 0 or an
// error number. The data methods are thread-safe; the caller serializes the metadata methods, and
// the stamp methods.
//
// Invariant: at least one copy of the metadata is intact on the device at every moment.
class ImageFile {
 public:
  // Creates a missing file, and locks the file that `path` names on return, whatever its content.
  Status lock_file(const std::filesystem::path& path);
  // Follows lock_file(). Refuses an image that is damaged or truncated. With
  // `should_discard_log` the metadata gets no slots, and resize_file() removes them.
  Status load_metadata(const std::filesystem::path& path, bool should_discard_log = false);
  int get_descriptor() const { return file_.get(); }

  // False if the file is new, or its formatting was interrupted.
  bool is_formatted() const { return metadata_.data_size != 0; }
  int format_image(const std::string& cluster_id);
  // Gives the data area `data_size` bytes, of which those beyond the metadata's size are zero.
  // Moves the log's slots if they are in the way. The caller synchronizes the file, and then stores
  // `data_size` and get_metadata().log. Until then the image is intact with its previous size.
  int resize_file(std::uint64_t data_size);

  const ImageMetadata& get_metadata() const { return metadata_; }
  // Durably writes both copies, with a sequence above metadata.sequence and every earlier one. Does
  // not wait for the writeback of user data. After an error a restart finds either value.
  int store_metadata(ImageMetadata metadata);
  // The same with metadata.sequence itself, for the start or the end of a run. Otherwise restarts
  // would advance an older image to the sequence that a node has seen.
  int store_run_state(ImageMetadata metadata);

  // Sets `stamp` to zeros if the file has no valid one.
  int read_stamp(FlushStamp& stamp) const;
  int write_stamp(const FlushStamp& stamp);

  // The offsets count from the start of the body.
  int read_data(std::uint64_t offset, std::span<char> buffer) const;
  // Changes nothing if the file system is full.
  int write_data(std::uint64_t offset, std::string_view bytes);
  // Makes the body from `offset` to `end_offset` and the stamp durable, and waits for no other
  // data. `offset` is LogPlacement::offset. The caller serializes the calls.
  int synchronize_log(std::uint64_t offset, std::uint64_t end_offset);

 private:
  Status select_metadata(std::string_view copies, const std::filesystem::path& path);
  int truncate_body(std::uint64_t size);
  int move_log(std::uint64_t minimum_offset);
  int erase_previous_log();
  int allocate_range(std::uint64_t offset, std::uint64_t size);

  posix::FileDescriptor file_;
  posix::FileDescriptor synchronous_file_;  // The same file, with O_DSYNC.
  // The same file. Linux reports a writeback error once for each open(), so synchronize_log() must
  // not consume the report of file_.
  posix::FileDescriptor log_file_;
  ImageMetadata metadata_;
  std::uint64_t intact_copy_index_ = 0;
  // A direct-mapped set of the file's pages that are known to be allocated.
  std::vector<std::atomic<std::uint64_t>> allocated_pages_ =
      std::vector<std::atomic<std::uint64_t>>(1 << 16);
};

}  // namespace interlock::disk
