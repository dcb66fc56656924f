// The operations of the block-file service, independent of nbdkit.
#pragma once

#include <memory>
#include <mutex>
#include <span>

#include "base/time.hpp"
#include "disk/access_gate.hpp"
#include "disk/disk_image.hpp"
#include "disk/flush_witnesses.hpp"

namespace interlock::disk {

// Thread-safe. Methods that return int return 0 or an error number. The caller checks that each
// range lies inside the export.
//
// Readers see only a record that is durable. Heartbeat operations and record reads touch memory
// alone, and take no lock that is held across I/O.
class DiskService {
 public:
  // After a restart, data connections wait this long, which is 5 reconnection intervals. So a node
  // that can prove the image older does that before another node reads it.
  static constexpr Duration kDataStartDelay = std::chrono::milliseconds(100);

  explicit DiskService(std::unique_ptr<DiskImage> image);

  ServiceIdentity get_identity(const ExportName& connection) const {
    return {image_->get_position(), image_->get_cache_id(), data_size_,
            image_->is_relocated_since(connection.seen_position)};
  }
  // Not for a snapshot, which has a size of its own.
  std::uint64_t get_export_size(const ExportName& connection) const;
  // While this holds, the caller ends every connection, and reports no command as successful.
  bool is_image_invalid() const { return image_->is_invalid(); }

  // An error refuses the connection. A member's connection to an area supersedes its earlier ones.
  Status open_connection(const ExportName& connection);
  Result<std::shared_ptr<ImageSnapshot>> create_snapshot();
  int read_snapshot(ImageSnapshot& snapshot, std::uint64_t offset, std::span<char> buffer) {
    return image_->read_snapshot(snapshot, offset, buffer);
  }
  // Flushes, and blocks every later change of the image. The process must end afterwards.
  int close_image();

  int read(const ExportName& connection, std::uint64_t offset, std::span<char> buffer);
  int write(const ExportName& connection, std::uint64_t offset, std::string_view bytes);
  int flush(const ExportName& connection);

 private:
  Status verify_backup(const ImagePosition& seen);
  int flush_area(const ExportName& connection);
  int read_area(const ExportName& connection, std::uint64_t offset, std::span<char> buffer);
  int write_batch(const ExportName& connection, std::string_view bytes);
  int write_area(const ExportName& connection, std::uint64_t offset, std::string_view bytes);
  int write_data(const ExportName& connection, std::uint64_t offset, std::string_view bytes);
  int write_log(const ExportName& connection, std::uint64_t offset, std::string_view bytes);
  int allocate_log_chunk(std::uint64_t index);
  std::uint64_t get_area_size(ExportKind kind) const;
  int read_owner_signature();
  int read_control(MemberId issuer, std::uint64_t offset, std::span<char> buffer);
  int write_control(MemberId issuer, std::uint64_t offset, std::string_view bytes);
  int swap_record(MemberId issuer, Record record);
  int write_heartbeat(MemberId issuer, std::string bytes);
  int fence_member(MemberId issuer, MemberId target);

  std::unique_ptr<DiskImage> image_;
  const std::uint64_t data_size_;
  const MonotonicTime data_start_time_;
  std::mutex signature_mutex_;          // Orders the updates of is_owned_.
  std::atomic<bool> is_owned_ = false;  // The data starts with the SQLite extension's signature.
  AccessGate gate_;
  FlushWitnesses witnesses_;
  std::mutex allocation_mutex_;  // Serializes new chunks of the log. Precedes metadata_mutex_.
  std::mutex metadata_mutex_;    // Serializes the metadata methods of image_.
  std::mutex memory_mutex_;      // Guards the members below.
  Record record_;
  HeartbeatTable heartbeats_;
  NodeMask refused_nodes_ = 0;  // They have presented a position that the image lacks.
};

}  // namespace interlock::disk
