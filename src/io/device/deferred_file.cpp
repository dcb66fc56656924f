#include "device/deferred_file.hpp"

#include <stdexcept>

#include "posix/signals.hpp"

namespace interlock::device {
namespace {

// Without a path to the LUN, the host may queue the read of the header.
constexpr Duration kFirstOpeningTimeout = std::chrono::seconds(2);

}  // namespace

DeferredFile::DeferredFile(const ClusterConfig& config) : config_(config) {
  std::packaged_task<Result<posix::FileDescriptor>()> open_file(
      [this] { return open_device_file(config_); });
  first_opening_ = open_file.get_future();
  thread_ = posix::start_thread_without_signals(std::move(open_file));
  if (first_opening_.wait_for(kFirstOpeningTimeout) != std::future_status::ready) {
    return;
  }
  thread_.join();
  Result<posix::FileDescriptor> file = first_opening_.get();
  if (file.is_ok()) {
    file_ = *std::move(file);
  } else if (file.get_status().get_code() == StatusCode::invalid_argument) {
    throw std::invalid_argument(file.get_status().get_message());
  }
}

DeferredFile::~DeferredFile() {
  if (thread_.joinable()) {
    thread_.join();
  }
}

Result<int> DeferredFile::get_descriptor() {
  const std::lock_guard lock(mutex_);
  if (!file_.is_open()) {
    Result<posix::FileDescriptor> file =
        first_opening_.valid() ? first_opening_.get() : open_device_file(config_);
    if (!file.is_ok()) {
      return Status(StatusCode::io_error, file.get_status().get_message());
    }
    file_ = *std::move(file);
  }
  return file_.get();
}

}  // namespace interlock::device
