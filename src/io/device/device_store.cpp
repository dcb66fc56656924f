#include "device/device_store.hpp"

#include <fcntl.h>
#include <fmt/core.h>

#include <optional>
#include <stdexcept>

#include "device/file_device.hpp"
#include "posix/system_call.hpp"

namespace interlock::device {
namespace {

posix::FileDescriptor open_or_throw(const ClusterConfig& config) {
  Result<posix::FileDescriptor> file = open_device_file(config);
  if (file.get_status().get_code() == StatusCode::invalid_argument) {
    throw std::invalid_argument(file.get_status().get_message());
  }
  if (!file.is_ok()) {
    throw std::runtime_error(file.get_status().get_message());
  }
  return *std::move(file);
}

// Only the constructor reads the header, since a node's engine thread calls open_device().
class DeviceStore final : public shared_storage::DataStore {
 public:
  explicit DeviceStore(const ClusterConfig& config)
      : config_(config), file_(open_or_throw(config)) {
    if (config.disk.backend == DiskBackend::local) {
      fence_.emplace(open_or_throw(config));
    }
  }

  std::unique_ptr<shared_storage::DataDevice> open_device(shared_storage::Area area,
                                                          MemberId member) override {
    return std::make_unique<FileDevice>(config_, reopen_file(), fence_ ? &*fence_ : nullptr, area,
                                        member);
  }

  // With DiskBackend::san, membership runs the target's fence agent before anyone takes over.
  void fence_writer(MemberId target, CompletionCallback callback) override {
    if (fence_) {
      fence_->fence_writer(target, std::move(callback));
    } else {
      callback({});
    }
  }

 private:
  // Each local device needs an open file description of its own for its lock.
  posix::FileDescriptor reopen_file() const {
    const int descriptor =
        fence_ ? ::open(fmt::format("/proc/self/fd/{}", file_.get()).c_str(), O_RDWR | O_CLOEXEC)
               : ::fcntl(file_.get(), F_DUPFD_CLOEXEC, 0);
    return posix::FileDescriptor(posix::check_result(descriptor, "open"));
  }

  const ClusterConfig config_;
  const posix::FileDescriptor file_;
  std::optional<LocalFence> fence_;
};

}  // namespace

std::unique_ptr<shared_storage::DataStore> open_device_store(const ClusterConfig& config) {
  return std::make_unique<DeviceStore>(config);
}

}  // namespace interlock::device
