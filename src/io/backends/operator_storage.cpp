#include "backends/operator_storage.hpp"

#include <fmt/core.h>

#include <future>

#include "backends/backends.hpp"
#include "base/status_macros.hpp"
#include "persistent/log_format.hpp"

namespace interlock::backends {

Result<std::string> OperatorStorage::read_stamp_area() {
  std::string area(shared_storage::kStampAreaSize, '\0');
  std::unique_ptr<shared_storage::DataDevice> device;
  INTERLOCK_RETURN_IF_ERROR(run_operation([&](Callback callback) {
    device = store_->open_device(shared_storage::Area::stamps, MemberId::none);
    return device->read(0, std::as_writable_bytes(std::span(area)), std::move(callback));
  }));
  return area;
}

Status OperatorStorage::fence_writer(MemberId target) {
  if (config_.disk.backend == DiskBackend::san) {
    return {StatusCode::io_error, "on a SAN, only a member runs the node's fence agent"};
  }
  return run_operation([&](Callback callback) {
    store_->fence_writer(target, std::move(callback));
    return Status();
  });
}

Status OperatorStorage::discard_lock_log(MemberId writer) {
  return write_durably(shared_storage::Area::log, writer, 0, encode_empty_log_headers());
}

Status OperatorStorage::write_stamp_slot(MemberId writer, std::string_view slot) {
  return write_durably(shared_storage::Area::stamps, writer,
                       get_node(writer) * shared_storage::kStampSlotSize, slot);
}

Status OperatorStorage::write_durably(shared_storage::Area area, MemberId writer,
                                      std::uint64_t offset, std::string_view bytes) {
  std::unique_ptr<shared_storage::DataDevice> device;
  return run_operation([&](Callback callback) {
    device = store_->open_device(area, writer);
    return device->write(offset, std::as_bytes(std::span(bytes)), /*is_durable=*/true,
                         std::move(callback));
  });
}

Status OperatorStorage::run_operation(const std::function<Status(Callback)>& start) {
  const auto promise = std::make_shared<std::promise<Status>>();
  std::future<Status> future = promise->get_future();
  Status status;
  try {
    if (!store_) {
      store_ = open_data_store(config_);
    }
    status = start([promise](Status result) { promise->set_value(std::move(result)); });
  } catch (const std::exception& error) {
    status = {StatusCode::io_error, error.what()};
  }
  if (status.is_ok()) {
    status =
        future.wait_for(timeout_) == std::future_status::ready
            ? future.get()
            : Status(StatusCode::timeout,
                     fmt::format("timed out after {} ms", timeout_ / std::chrono::milliseconds(1)));
  }
  return status.is_ok()
             ? status
             : Status(StatusCode::io_error, "cannot use the storage: " + status.get_message());
}

}  // namespace interlock::backends
