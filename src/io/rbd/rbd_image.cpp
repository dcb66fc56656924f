#include "rbd/rbd_image.hpp"

#include <fmt/core.h>

#include <map>
#include <set>

#include "base/text.hpp"
#include "rbd/ceph_address.hpp"

namespace interlock::rbd {
namespace {

using shared_storage::Area;

constexpr const char* kFormatKey = "interlock.format";
// The others serve one writer at a time, or put the data into another pool.
constexpr std::uint64_t kPermittedFeatures = RBD_FEATURE_LAYERING | RBD_FEATURE_STRIPINGV2 |
                                             RBD_FEATURE_DEEP_FLATTEN | RBD_FEATURE_OPERATIONS;

std::string format_identity(const ClusterConfig& config) {
  return fmt::format("format=1 cluster_id={}", config.cluster_id);
}

}  // namespace

RbdImage::RbdImage(const CephConnection& connection, const std::string& name) : name_(name) {
  rbd_image_t image = nullptr;
  const int result = rbd_open(connection.get_pool(), name.c_str(), &image, nullptr);
  require_setting(result != -ENOENT, "exist; `interlock format` creates it for a new cluster");
  require_success(result, fmt::format("open the image {}", escape_bytes(name)));
  image_.reset(image);
}

RbdImage::RbdImage(const CephConnection& connection, const std::string& image_id,
                   const std::string& snapshot_name)
    : name_(snapshot_name) {
  rbd_image_t image = nullptr;
  const int result = rbd_open_by_id_read_only(connection.get_pool(), image_id.c_str(), &image,
                                              snapshot_name.c_str());
  if (result == -ENOENT) {
    throw std::runtime_error(fmt::format("the snapshot {} has been removed", snapshot_name));
  }
  require_success(result, fmt::format("open the snapshot {}", snapshot_name));
  image_.reset(image);
}

void RbdImage::create_image(const CephConnection& connection, const std::string& name,
                            std::uint64_t data_size) {
  int order = std::countr_zero(kObjectSize);
  require_success(
      rbd_create2(connection.get_pool(), name.c_str(), get_area_offset(Area::data) + data_size,
                  RBD_FEATURE_LAYERING, &order),
      fmt::format("create the image {}", escape_bytes(name)));
}

void RbdImage::write_format(const ClusterConfig& config) {
  require_success(rbd_metadata_set(get_handle(), kFormatKey, format_identity(config).c_str()),
                  "write the image's metadata");
}

void RbdImage::require_setting(bool condition, std::string_view requirement) const {
  if (!condition) {
    throw std::invalid_argument(
        fmt::format("disk.rbd_image = {} must {}", escape_bytes(name_), requirement));
  }
}

void RbdImage::verify_settings(const ClusterConfig& config) const {
  std::array<char, 1024> identity{};
  std::size_t identity_size = identity.size();
  const int result = rbd_metadata_get(get_handle(), kFormatKey, identity.data(), &identity_size);
  require_setting(result != -ENOENT, "be an image that `interlock format` has created");
  require_success(result, "read the image's metadata");
  require_setting(identity.data() == format_identity(config),
                  fmt::format("have the metadata \"{}\", not \"{}\"", format_identity(config),
                              escape_bytes(identity.data())));
  std::uint64_t features = 0;
  require_success(rbd_get_features(get_handle(), &features), "read the image's features");
  require_setting((features & ~kPermittedFeatures) == 0,
                  "have no exclusive-lock, object-map, fast-diff, journaling or data pool");
  const std::uint64_t size = get_size();
  const std::uint64_t required_size = get_area_offset(Area::data) + config.disk.size;
  require_setting(size >= required_size,
                  fmt::format("have {} bytes for disk.size = {}, not {}; run `rbd resize`",
                              required_size, config.disk.size, size));
  verify_options();
}

// A pool or an image can override the client's options.
void RbdImage::verify_options() const {
  const std::map<std::string_view, std::string_view> required_values{
      {"rbd_cache", "false"},
      {"rbd_non_blocking_aio", "true"},
      {"rbd_persistent_cache_mode", "disabled"},
      {"rbd_read_from_replica_policy", "default"}};
  std::vector<rbd_config_option_t> options(1024);
  auto option_count = static_cast<int>(options.size());
  require_success(rbd_config_image_list(get_handle(), options.data(), &option_count),
                  "read the image's options");
  std::string requirement;
  for (const rbd_config_option_t& option : std::span(options).first(option_count)) {
    if (const auto entry = required_values.find(option.name);
        entry != required_values.end() && entry->second != option.value) {
      requirement = fmt::format("have the option {} = {}, also in its pool and in ceph.conf",
                                entry->first, entry->second);
    }
  }
  rbd_config_image_list_cleanup(options.data(), option_count);
  require_setting(requirement.empty(), requirement);
}

std::string RbdImage::get_id() const {
  std::array<char, RBD_MAX_IMAGE_NAME_SIZE> id{};
  require_success(rbd_get_id(get_handle(), id.data(), id.size()), "read the image's ID");
  return id.data();
}

std::uint64_t RbdImage::get_size() const {
  std::uint64_t size = 0;
  require_success(rbd_get_size(get_handle(), &size), "read the image's size");
  return size;
}

void RbdImage::verify_watcher(const std::string& address) const {
  std::vector<rbd_image_watcher_t> watchers(kMaxNodeCount);
  std::size_t watcher_count = watchers.size();
  int result = 0;
  while ((result = rbd_watchers_list(get_handle(), watchers.data(), &watcher_count)) == -ERANGE) {
    watchers.resize(watcher_count);
  }
  require_success(result, "list the image's watchers");
  const bool is_listed = std::ranges::any_of(
      std::span(watchers).first(watcher_count),
      [&](const rbd_image_watcher_t& entry) { return normalize_address(entry.addr) == address; });
  rbd_watchers_list_cleanup(watchers.data(), watcher_count);
  if (!is_listed) {
    throw std::runtime_error(fmt::format(
        "Ceph: no watcher of the image has this client's address {}, so no fence could exclude it",
        escape_bytes(address)));
  }
}

int RbdImage::create_snapshot(const std::string& name) {
  const auto ignore_progress = [](std::uint64_t, std::uint64_t, void*) { return 0; };
  return rbd_snap_create2(get_handle(), name.c_str(), RBD_SNAP_CREATE_SKIP_QUIESCE, ignore_progress,
                          nullptr);
}

void RbdImage::remove_snapshot(const CephConnection& connection, const std::string& image_id,
                               const std::string& name) {
  rbd_image_t image = nullptr;
  if (rbd_open_by_id(connection.get_pool(), image_id.c_str(), &image, nullptr) == 0) {
    rbd_snap_remove(image, name.c_str());
    rbd_close(image);
  }
}

bool RbdImage::has_snapshot(const std::string& name) const {
  std::uint64_t id = 0;
  return rbd_snap_get_id(get_handle(), name.c_str(), &id) == 0;
}

std::uint64_t RbdImage::find_newest_snapshot() const {
  std::vector<rbd_snap_info_t> snapshots(1);
  auto capacity = static_cast<int>(snapshots.size());
  int result = 0;
  while ((result = rbd_snap_list(get_handle(), snapshots.data(), &capacity)) == -ERANGE) {
    snapshots.resize(capacity);
  }
  std::uint64_t id = 0;
  for (const rbd_snap_info_t& snapshot :
       std::span(snapshots).first(require_success(result, "list the image's snapshots"))) {
    id = std::max(id, snapshot.id);
  }
  rbd_snap_list_end(snapshots.data());
  return id;
}

void RbdImage::read_bytes(Area area, std::uint64_t offset, std::span<char> buffer) {
  const std::int64_t size = require_success(
      rbd_read(get_handle(), get_area_offset(area) + offset, buffer.size(), buffer.data()),
      "read the image");
  require_setting(std::cmp_equal(size, buffer.size()), "not shrink");
}

void RbdImage::write_bytes(Area area, std::uint64_t offset, std::string_view bytes) {
  const std::int64_t size = require_success(
      rbd_write(get_handle(), get_area_offset(area) + offset, bytes.size(), bytes.data()),
      "write the image");
  require_setting(std::cmp_equal(size, bytes.size()), "not shrink");
}

void RbdImage::allocate_stamp_area() const {
  static constexpr std::array<char, 512> kZeros{};
  std::uint64_t mismatch_offset = 0;
  rbd_compare_and_write(get_handle(), kDataAreaOffset - kZeros.size(), kZeros.size(), kZeros.data(),
                        kZeros.data(), &mismatch_offset, /*op_flags=*/0);
}

void RbdImage::visit_extents(std::uint64_t offset, std::uint64_t size,
                             std::function<void(std::uint64_t, std::uint64_t)> visit) const {
  const auto add_extent = [](std::uint64_t begin, std::size_t length, int exists, void* context) {
    if (exists != 0) {
      (*static_cast<decltype(visit)*>(context))(begin, begin + length);
    }
    return 0;
  };
  require_success(rbd_diff_iterate2(get_handle(), nullptr, offset, size, /*include_parent=*/1,
                                    /*whole_object=*/0, add_extent, &visit),
                  "list the extents of the image");
}

std::vector<std::uint64_t> RbdImage::list_log_chunks(std::uint64_t chunk_size) {
  static_assert(get_area_offset(Area::log) == 0);
  std::set<std::uint64_t> indexes;
  visit_extents(0, shared_storage::kLogAreaSize, [&](std::uint64_t begin, std::uint64_t end) {
    for (std::uint64_t index = begin / chunk_size; index * chunk_size < end; ++index) {
      indexes.insert(index);
    }
  });
  return {indexes.begin(), indexes.end()};
}

std::uint64_t RbdImage::find_data_size(std::uint64_t min_size) {
  std::map<std::uint64_t, std::uint64_t, std::greater<>> extent_sizes;  // By offset in the data.
  const std::uint64_t start = kDataAreaOffset + min_size;
  if (const std::uint64_t size = get_size(); size > start) {
    visit_extents(start, size - start, [&](std::uint64_t begin, std::uint64_t end) {
      std::uint64_t& extent_size = extent_sizes[begin - kDataAreaOffset];
      extent_size = std::max(extent_size, end - begin);
    });
  }
  for (const auto& [offset, size] : extent_sizes) {
    std::string bytes(size, '\0');
    read_bytes(Area::data, offset, bytes);
    if (const std::size_t index = bytes.find_last_not_of('\0'); index != std::string::npos) {
      return std::max(min_size, offset + index + 1);
    }
  }
  return min_size;
}

}  // namespace interlock::rbd
