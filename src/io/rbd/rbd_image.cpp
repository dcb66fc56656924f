#include "rbd/rbd_image.hpp"

#include <fmt/core.h>

#include <map>
#include <set>

#include "base/text.hpp"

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

RbdImage::RbdImage(const CephConnection& connection, const std::string& name,
                   const char* snapshot_name)
    : name_(name) {
  rbd_image_t image = nullptr;
  const int result = rbd_open(connection.get_pool(), name.c_str(), &image, snapshot_name);
  require_setting(result != -ENOENT, "exist; `interlock format` creates it for a new cluster");
  require_success(result, fmt::format("open the image {}", escape_bytes(name)));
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
  std::uint64_t size = 0;
  require_success(rbd_get_size(get_handle(), &size), "read the image's size");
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

void RbdImage::read_bytes(Area area, std::uint64_t offset, std::span<char> buffer) {
  const std::int64_t size = require_success(
      rbd_read(get_handle(), get_area_offset(area) + offset, buffer.size(), buffer.data()),
      "read the image");
  require_setting(std::cmp_equal(size, buffer.size()), "not shrink");
}

void RbdImage::write_bytes(Area area, std::uint64_t offset, std::string_view bytes) {
  require_success(
      rbd_write(get_handle(), get_area_offset(area) + offset, bytes.size(), bytes.data()),
      "write the image");
}

std::vector<std::uint64_t> RbdImage::list_log_chunks(std::uint64_t chunk_size) {
  struct Listing {
    std::uint64_t chunk_size = 0;
    std::set<std::uint64_t> indexes;
  } listing{chunk_size};
  const auto add_extent = [](std::uint64_t offset, std::size_t size, int exists, void* context) {
    auto& [size_of_chunk, indexes] = *static_cast<Listing*>(context);
    for (std::uint64_t index = offset / size_of_chunk;
         exists != 0 && index * size_of_chunk < offset + size; ++index) {
      indexes.insert(index);
    }
    return 0;
  };
  require_success(rbd_diff_iterate2(get_handle(), nullptr, get_area_offset(Area::log),
                                    shared_storage::kLogAreaSize, /*include_parent=*/1,
                                    /*whole_object=*/0, add_extent, &listing),
                  "list the extents of the lock log");
  return {listing.indexes.begin(), listing.indexes.end()};
}

}  // namespace interlock::rbd
