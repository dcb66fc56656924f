#include "backends/backends.hpp"

#include <stdexcept>

#include "device/device_file.hpp"
#include "device/device_store.hpp"
#include "disk/image_backend.hpp"
#include "rbd/rbd_module.hpp"
#include "voter/quorum_arbiter.hpp"

namespace interlock::backends {

Status format_data_store(const ClusterConfig& config) try {
  switch (config.disk.backend) {
    case DiskBackend::san:
    case DiskBackend::local:
      return device::format_device_file(config);
    case DiskBackend::rbd:
      rbd::load_module().create_image(config, [](rbd::AreaAccess& /*areas*/) {});
      return {};
    case DiskBackend::image:
      break;
  }
  return {StatusCode::invalid_argument,
          "`interlock disk` formats an image file at its first start"};
} catch (const std::invalid_argument& error) {
  return {StatusCode::invalid_argument, error.what()};
}

std::unique_ptr<shared_storage::DataStore> open_data_store(const ClusterConfig& config,
                                                           bool may_be_fenced) {
  switch (config.disk.backend) {
    case DiskBackend::san:
    case DiskBackend::local:
      return device::open_device_store(config, may_be_fenced);
    case DiskBackend::rbd:
      return rbd::load_module().open_store(config);
    case DiskBackend::image:
      break;
  }
  throw std::invalid_argument("disk.backend = image has no separate data store");
}

std::unique_ptr<shared_storage::Arbiter> open_arbiter(
    const ClusterConfig& config, std::shared_ptr<disk::PositionTracker> positions) {
  if (config.has_voters()) {
    return voter::open_quorum_arbiter(config);
  }
  return std::make_unique<DiskControlClient>(config, std::move(positions));
}

std::unique_ptr<shared_storage::StorageBackend> open_storage_backend(
    const ClusterConfig& config, std::shared_ptr<disk::PositionTracker> positions) {
  if (!config.has_voters()) {
    return std::make_unique<disk::ImageBackend>(config, std::move(positions));
  }
  auto store = open_data_store(config);
  return std::make_unique<shared_storage::CompositeBackend>(std::move(store),
                                                            open_arbiter(config, nullptr));
}

}  // namespace interlock::backends
