// The entry point of interlock-rbd.so, and the operations of the commands.
#include <fmt/core.h>

#include "base/classic_stream.hpp"
#include "base/text.hpp"
#include "persistent/log_format.hpp"
#include "rbd/rbd_image.hpp"
#include "rbd/rbd_snapshot.hpp"
#include "rbd/rbd_store.hpp"

namespace interlock::rbd {
namespace {

constexpr auto kReportedChecks = std::to_array<std::string_view>(
    {"MON_DOWN", "OSD_DOWN", "OSD_FULL", "PG_AVAILABILITY", "PG_DEGRADED", "POOL_FULL"});

std::string get_restore_object_name(const ClusterConfig& config) {
  return "interlock_restore." + config.disk.rbd_image;
}

std::vector<std::string> list_images(const CephConnection& connection) {
  std::vector<rbd_image_spec_t> images(1);
  std::size_t image_count = images.size();
  int result = 0;
  while ((result = rbd_list2(connection.get_pool(), images.data(), &image_count)) == -ERANGE) {
    images.resize(image_count);
  }
  require_success(result, "list the images");
  std::vector<std::string> names;
  for (const rbd_image_spec_t& image : std::span(images).first(image_count)) {
    names.emplace_back(image.name);
  }
  rbd_image_spec_list_cleanup(images.data(), image_count);
  return names;
}

using ImageHandle = std::unique_ptr<void, decltype(&rbd_close)>;

// Opens the first existing image that the image ID object lists. That object has the ID of the
// image that a member has last used, preceded by those of newer images which no member has used
// yet.
ImageHandle open_replaced_image(const CephConnection& connection, const DiskConfig& config) {
  auto ids = make_classic_stream(connection.read_object(get_image_id_object_name(config)));
  for (std::string id; ids >> id;) {
    rbd_image_t image = nullptr;
    if (const int result =
            rbd_open_by_id_read_only(connection.get_pool(), id.c_str(), &image, nullptr);
        result != -ENOENT) {
      require_success(result, "open the replaced image");
      return {image, rbd_close};
    }
  }
  return {nullptr, rbd_close};
}

class RbdModule final : public Module {
 public:
  std::unique_ptr<shared_storage::DataStore> open_store(const ClusterConfig& config) override {
    return open_rbd_store(config);
  }

  // Each attempt has an image of its own, which the late writes of a killed one cannot reach.
  void create_image(const ClusterConfig& config, const AreaVisitor& fill_areas) override {
    const CephConnection connection(config.disk);
    connection.verify_pool();
    const std::string& name = config.disk.rbd_image;
    const std::string partial_prefix = name + ".interlock-partial-";
    for (const std::string& other_name : list_images(connection)) {
      if (other_name == name) {
        throw std::invalid_argument(fmt::format(
            "disk.rbd_image = {} exists, and is never overwritten", escape_bytes(name)));
      }
      if (other_name.starts_with(partial_prefix)) {
        rbd_remove(connection.get_pool(), other_name.c_str());  // Ceph refuses one that is open.
      }
    }
    const std::string partial_name = append_random_suffix(partial_prefix);
    RbdImage::create_image(connection, partial_name, config.disk.size);
    std::string image_id;
    try {
      RbdImage image(connection, partial_name);
      image_id = image.get_id();
      image.write_format(config);
      image.verify_settings(config);
      image.write_bytes(shared_storage::Area::log, 0, encode_empty_log_headers());
      // This allocates the stamps, so that a node can join while the pool is full.
      image.write_bytes(shared_storage::Area::stamps, 0,
                        std::string(shared_storage::kStampAreaSize, '\0'));
      fill_areas(image);
      const std::string id_object_name = get_image_id_object_name(config.disk);
      connection.write_object(
          id_object_name, fmt::format("{} {}", image_id, connection.read_object(id_object_name)));
    } catch (const std::exception&) {
      rbd_remove(connection.get_pool(), partial_name.c_str());
      throw;
    }
    require_success(rbd_rename(connection.get_pool(), partial_name.c_str(), name.c_str()),
                    "name the new image");
    // Each of two concurrent renames can return 0.
    if (RbdImage(connection, name).get_id() != image_id) {
      throw std::runtime_error(
          fmt::format("a concurrent command has created disk.rbd_image = {}", escape_bytes(name)));
    }
    rados_remove(connection.get_pool(), get_restore_object_name(config).c_str());
  }

  std::string load_restore_state(const ClusterConfig& config) override {
    return CephConnection(config.disk).read_object(get_restore_object_name(config));
  }

  void store_restore_state(const ClusterConfig& config, std::string_view state) override {
    CephConnection(config.disk).write_object(get_restore_object_name(config), state);
  }

  std::string read_replaced_stamps(const ClusterConfig& config) override {
    const CephConnection connection(config.disk);
    const ImageHandle image = open_replaced_image(connection, config.disk);
    if (!image) {
      return {};
    }
    std::string stamps(shared_storage::kStampAreaSize, '\0');
    const ssize_t size = rbd_read(image.get(), kStampAreaOffset, stamps.size(), stamps.data());
    return std::cmp_equal(size, stamps.size()) ? stamps : "";  // It may be damaged in any way.
  }

  Result<std::unique_ptr<Snapshot>> take_snapshot(const ClusterConfig& config,
                                                  const SnapshotMembership& membership,
                                                  const AreaVisitor& verify_image) override {
    return take_rbd_snapshot(config, membership, verify_image);
  }

  std::vector<std::string> list_problems(const ClusterConfig& config, Duration timeout) override {
    const CephConnection connection(config.disk, timeout);
    connection.verify_pool();
    const nlohmann::json health = connection.run_monitor_command("health");
    std::vector<std::string> messages;
    for (const auto& [code, check] : health.at("checks").items()) {
      const std::string message = check.at("summary").at("message");
      if (std::ranges::count(kReportedChecks, code) != 0 ||
          (code == "OSDMAP_FLAGS" && message.find("pause") != std::string::npos)) {
        messages.push_back(message);
      }
    }
    return messages;
  }
};

}  // namespace

extern "C" [[gnu::visibility("default")]] Module* interlock_get_rbd_module(const char* version) {
  static RbdModule module;
  return std::string_view(version) == INTERLOCK_RELEASE ? &module : nullptr;
}

}  // namespace interlock::rbd
