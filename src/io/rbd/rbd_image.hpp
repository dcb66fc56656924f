// An open RBD image, and the offsets of both areas in it.
#pragma once

#include <rbd/librbd.h>

#include "rbd/ceph_connection.hpp"
#include "rbd/rbd_module.hpp"

namespace interlock::rbd {

inline constexpr std::uint64_t kObjectSize = 4 << 20;

inline constexpr std::uint64_t kDataAreaOffset =
    (shared_storage::kLogAreaSize + kObjectSize - 1) / kObjectSize * kObjectSize;
inline constexpr std::uint64_t kStampAreaOffset = kDataAreaOffset - shared_storage::kStampAreaSize;
static_assert(kStampAreaOffset >= shared_storage::kLogAreaSize);

// The data is last, so that it can grow. It shares no object with the other areas.
constexpr std::uint64_t get_area_offset(shared_storage::Area area) {
  if (area == shared_storage::Area::data) {
    return kDataAreaOffset;
  }
  return area == shared_storage::Area::log ? 0 : kStampAreaOffset;
}

// This object has the ID of the image that was last created or written under the configured name.
inline std::string get_image_id_object_name(const DiskConfig& config) {
  return "interlock_image." + config.rbd_image;
}

// Methods block, and throw as Module does.
class RbdImage final : public AreaAccess {
 public:
  RbdImage(const CephConnection& connection, const std::string& name);
  // It is read-only, and has no watch.
  RbdImage(const CephConnection& connection, const std::string& image_id,
           const std::string& snapshot_name);

  static void create_image(const CephConnection& connection, const std::string& name,
                           std::uint64_t data_size);
  // Makes verify_settings() accept the image for this cluster.
  void write_format(const ClusterConfig& config);
  // Refuses another cluster's image, and each setting under which a client may cache data.
  void verify_settings(const ClusterConfig& config) const;

  rbd_image_t get_handle() const { return image_.get(); }
  // It survives a rename, and no other image has it.
  std::string get_id() const;
  // Throws unless an OSD knows this client by `address`.
  void verify_watcher(const std::string& address) const;
  // As Snapshot::find_data_size().
  std::uint64_t find_data_size(std::uint64_t min_size);

  // Extends the object of the stamps to its full size, so that a full pool refuses no stamp.
  // Changes no byte, and ignores errors.
  void allocate_stamp_area() const;

  // These three do not throw. The first returns 0 or a negative error number, and holds no writes.
  int create_snapshot(const std::string& name);
  static void remove_snapshot(const CephConnection& connection, const std::string& image_id,
                              const std::string& name);
  // Whether this handle knows the snapshot, which then excludes the handle's later writes.
  bool has_snapshot(const std::string& name) const;
  // Returns the ID of the newest snapshot that this handle knows, or 0.
  std::uint64_t find_newest_snapshot() const;

  void read_bytes(shared_storage::Area area, std::uint64_t offset, std::span<char> buffer) override;
  void write_bytes(shared_storage::Area area, std::uint64_t offset,
                   std::string_view bytes) override;
  std::vector<std::uint64_t> list_log_chunks(std::uint64_t chunk_size) override;

 private:
  void require_setting(bool condition, std::string_view requirement) const;
  void verify_options() const;
  std::uint64_t get_size() const;
  // Calls visit(begin, end) for each extent of the range that may have been written.
  void visit_extents(std::uint64_t offset, std::uint64_t size,
                     std::function<void(std::uint64_t, std::uint64_t)> visit) const;

  const std::string name_;
  std::unique_ptr<void, decltype(&rbd_close)> image_{nullptr, rbd_close};
};

}  // namespace interlock::rbd
