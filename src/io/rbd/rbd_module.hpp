// The interface of the module that stores both areas in a Ceph RBD image. Only that module links
// librbd. See docs/reference/ceph.md.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "config/cluster_config.hpp"
#include "shared_storage/data_store.hpp"

namespace interlock::rbd {

// Blocking access to the areas of an image that no node uses, or of a snapshot.
class AreaAccess {
 public:
  virtual ~AreaAccess() = default;

  virtual void read_bytes(shared_storage::Area area, std::uint64_t offset,
                          std::span<char> buffer) = 0;
  virtual void write_bytes(shared_storage::Area area, std::uint64_t offset,
                           std::string_view bytes) = 0;
  // Returns the ascending indexes of the log's chunks of `chunk_size` that may have been written.
  virtual std::vector<std::uint64_t> list_log_chunks(std::uint64_t chunk_size) = 0;
};

// What a snapshot needs of a membership record.
struct SnapshotMembership {
  std::uint32_t epoch = 0;
  std::vector<MemberId> members;
  std::vector<MemberId> departed_members;
  bool admits_older_release = false;  // A node that ignores snapshots may join.
};

// The destructor removes it from the image.
class Snapshot {
 public:
  virtual ~Snapshot() = default;

  virtual AreaAccess& get_areas() = 0;
  // Returns the end of the data area's last byte that is not zero, or `min_size` if that is
  // greater.
  virtual std::uint64_t find_data_size(std::uint64_t min_size) = 0;
  // Throws unless every earlier read has returned the bytes of the snapshot's instant.
  virtual void verify_unchanged() = 0;
};

// Every method, also of the classes above, throws std::invalid_argument for a storage that no retry
// makes usable, and otherwise std::runtime_error.
class Module {
 public:
  using AreaVisitor = std::function<void(AreaAccess&)>;

  virtual std::unique_ptr<shared_storage::DataStore> open_store(const ClusterConfig& config) = 0;
  // The image gets its name only once `fill_areas` has returned, so a failed call may be repeated.
  // Refuses an existing image.
  virtual void create_image(const ClusterConfig& config, const AreaVisitor& fill_areas) = 0;
  // A text beside the missing image, which create_image() removes once it has named that. It is
  // empty at first.
  virtual std::string load_restore_state(const ClusterConfig& config) = 0;
  virtual void store_restore_state(const ClusterConfig& config, std::string_view state) = 0;
  // Returns the stamp area of the image that a member has last used as disk.rbd_image, whatever its
  // name is now, or "" if it is gone or unreadable.
  virtual std::string read_replaced_stamps(const ClusterConfig& config) = 0;
  // Runs `verify_image`, fences the departed incarnations, and takes a snapshot. It has one instant
  // of all writes if `membership` is still current after the call. Returns an error, which a
  // repetition may cure, unless every member has confirmed the snapshot.
  virtual Result<std::unique_ptr<Snapshot>> take_snapshot(const ClusterConfig& config,
                                                          const SnapshotMembership& membership,
                                                          const AreaVisitor& verify_image) = 0;
  // Returns the messages of Ceph's health checks that mean lost redundancy or stalled I/O.
  virtual std::vector<std::string> list_problems(const ClusterConfig& config, Duration timeout) = 0;

 protected:
  ~Module() = default;
};

// The module's only symbol. Returns null unless `version` is the module's release.
inline constexpr const char* kModuleSymbol = "interlock_get_rbd_module";
using ModuleGetter = Module* (*)(const char* version);

// Loads lib/interlock/interlock-rbd.so of this installation. Throws std::invalid_argument.
Module& load_module();

}  // namespace interlock::rbd
