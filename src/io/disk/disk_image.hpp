// An image that is verified to be current, and its position.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "disk/fair_shared_mutex.hpp"
#include "disk/group_flusher.hpp"
#include "disk/host_identity.hpp"
#include "disk/image_file.hpp"
#include "disk/image_snapshot.hpp"
#include "disk/log_chunks.hpp"
#include "disk/state_file.hpp"

namespace interlock::disk {

struct ImageOptions {
  std::filesystem::path file;
  std::string cluster_id;
  std::uint64_t data_size = 0;
  std::filesystem::path state_file;
  std::string address;                  // At which the image is served.
  std::filesystem::path config_file;    // Named in refusals.
  bool permits_migrated_image = false;  // For the repetition of a migration.
  // The next two are for an acceptance. An error of `verify_log` ends it before any change.
  bool should_discard_log = false;
  std::function<Status(const LogPlacement&, const BodyReader&)> verify_log;
};

// In every image of a cluster, the epoch is at most this multiple of the metadata's sequence. So a
// position bounds the fencing tokens that were issued up to it.
inline constexpr std::uint64_t kMaxEpochsPerUpdate = 2;

// The image that an acceptance supersedes.
struct PreviousImage {
  ImageMetadata metadata;  // Has the default values if the image is missing or unusable.
  // It is the file that was served at this path and address. So the acceptance leaves no second
  // image that a service would serve.
  bool is_replaced_in_place = false;
};

// `file` is open on options.file, and has loaded its metadata.
PreviousImage inspect_previous_image(const ImageFile& file, const ImageOptions& options);

// Methods that return int return 0 or an error number. The caller serializes get_metadata(),
// store_metadata(), commit_log_chunk(), create_snapshot() and close(). The other methods are
// thread-safe.
//
// Invariant: the position, and so the state file, is never ahead of what is durable in the image.
class DiskImage {
 public:
  // Advances the sequence, the record and the fences past the updates that the image may lack.
  using MetadataEditor = std::function<Status(const PreviousImage&, ImageMetadata&)>;
  // Gives the accepted file its final name.
  using FilePublisher = std::function<Status()>;

  // Formats a missing or empty file unless the state file has a position, and grows the data area
  // to options.data_size. Refuses an image that is larger than that, another cluster's, a copy, or
  // older than the state file. The code is invalid_argument unless a later attempt may succeed.
  static Result<std::unique_ptr<DiskImage>> open(const ImageOptions& options);
  // Makes a copied or older image the current one, with a new image ID. With `should_format` the
  // image must instead be missing or empty.
  static Status accept(const ImageOptions& options, bool should_format,
                       const MetadataEditor& edit_metadata);
  // Accepts options.file as the successor of `target`. It stays locked during `publish_file`,
  // and the state file changes only afterwards.
  static Status accept_replacement(const ImageOptions& options, const std::filesystem::path& target,
                                   const PreviousImage& previous,
                                   const MetadataEditor& edit_metadata,
                                   const FilePublisher& publish_file);

  const ImageMetadata& get_metadata() const { return file_.get_metadata(); }
  int store_metadata(ImageMetadata metadata);

  ImagePosition get_position() const;
  // Changes when completed writes that were not flushed may have been lost.
  std::uint64_t get_cache_id() const { return cache_id_; }

  // Returns why a client that has seen `seen` is refused, or an empty string. If `seen` proves that
  // this is an older copy, the image is invalid from then on, also after a restart.
  std::string verify_client_position(const ImagePosition& seen);
  // Whether this image has every change up to `seen`, or was accepted later. Changes nothing.
  bool contains_position(const ImagePosition& seen) const {
    return history_.contains_position(get_position(), seen);
  }
  // Whether the image on which a client has seen `seen` may still be served elsewhere: this one was
  // accepted as a copy since, or its location has changed. For the empty position, whether the
  // history fails to exclude both since the formatting.
  bool is_relocated_since(const ImagePosition& seen) const;
  // An invalid image must serve nobody. The I/O methods also invalidate an image that another
  // program has overwritten or deleted.
  bool is_invalid() const { return is_invalid_; }

  int read_data(std::uint64_t offset, std::span<char> buffer);
  int write_data(std::uint64_t offset, std::string_view bytes);
  int flush_data() { return flusher_.flush(); }

  // The log area. A write needs every chunk of its range. A new chunk takes prepare_log_chunk(),
  // and then commit_log_chunk(), with no other new chunk in between.
  bool has_log_chunk(std::uint64_t index) const { return log_chunks_.find_slot(index).has_value(); }
  int prepare_log_chunk(std::uint64_t index);
  int commit_log_chunk(std::uint64_t index);
  int read_log(std::uint64_t offset, std::span<char> buffer);
  int write_log(std::uint64_t offset, std::string_view bytes);
  // Waits for at most kMaxSharedFlushSize bytes of user data.
  int flush_log();

  // The snapshot has every write that completed before this call, and none that started after it.
  // It must not outlive this object.
  Result<std::shared_ptr<ImageSnapshot>> create_snapshot();
  int read_snapshot(ImageSnapshot& snapshot, std::uint64_t file_offset, std::span<char> buffer);

  // Returns when the running writes have ended. Later ones wait for ever.
  void block_writes() { write_mutex_.lock(); }
  // Flushes, and records that the page cache holds no unflushed write. No write may follow.
  int close();

 private:
  explicit DiskImage(const ImageOptions& options);

  // With less unflushed user data, one fdatasync() is quicker than two ranged synchronizations.
  static constexpr std::uint64_t kMaxSharedFlushSize = 256 << 10;

  enum class FormatPolicy : std::uint8_t { never, without_position, always };

  Status open_file(FormatPolicy policy);
  Status load_recorded_position();
  Status start_accepted_run(const PreviousImage& previous, const MetadataEditor& edit_metadata);
  Status verify_history() const;
  bool may_repeat_tokens(const ImagePosition& seen) const;
  Status start_run(ImageMetadata metadata);
  Status make_refusal(StatusCode code, std::string_view cause, std::string_view options = "") const;
  int write_body(std::uint64_t offset, std::string_view bytes);
  int synchronize_data();
  int synchronize_log();
  int advance_flush_count(const std::function<int()>& synchronize);
  int verify_file();
  bool is_unlinked() const;
  void advance_position(std::uint64_t ImagePosition::*counter, std::uint64_t value);
  void invalidate_image(std::string_view cause, const ImagePosition& required_position);

  // Constant once open() has returned.
  const ImageOptions options_;
  ImagePosition recorded_position_;     // Of the state file, before this run.
  std::uint32_t acceptance_epoch_ = 0;  // Every later join has a higher epoch.
  ImageLocation location_;
  ImageHistory history_;
  std::uint64_t cache_id_ = 0;
  std::uint64_t relocation_run_id_ = 0;
  std::uint64_t link_count_ = 0;
  std::uint64_t log_offset_ = 0;

  ImageFile file_;
  LogChunks log_chunks_;
  std::atomic<std::uint64_t> log_end_offset_ = 0;  // Includes a prepared chunk.
  GroupFlusher flusher_;
  GroupFlusher log_flusher_;
  // The user data of all writes, and of those that a finished synchronization covers.
  std::atomic<std::uint64_t> written_data_size_ = 0;
  std::atomic<std::uint64_t> flushed_data_size_ = 0;
  std::atomic<bool> has_written_ = false;
  std::mutex stamp_mutex_;         // Held while the stamp is written.
  std::uint64_t stamp_count_ = 0;  // The latest stamp's flush count. Under stamp_mutex_.
  FairSharedMutex write_mutex_;    // Shared by writes. Guards snapshots_.
  std::vector<std::weak_ptr<ImageSnapshot>> snapshots_;

  std::mutex state_file_mutex_;  // Taken before position_mutex_.
  StateFile state_file_;
  mutable std::mutex position_mutex_;  // Never held across I/O.
  ImagePosition position_;
  std::string invalidity_cause_;  // Constant once is_invalid_ is set.
  std::atomic<bool> is_invalid_ = false;
};

}  // namespace interlock::disk
