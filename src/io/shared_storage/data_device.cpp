#include "shared_storage/data_device.hpp"

#include <fmt/core.h>

#include <memory>

namespace interlock::shared_storage {
namespace {

struct LogTransfer {
  LogRequest request;  // Its `bytes` also receive a read.
  std::function<void(LogReply)> callback;
};

void complete_log_transfer(LogTransfer& transfer, const Status& status) {
  LogReply reply{transfer.request.id};
  if (status.get_code() == StatusCode::fenced) {
    reply.outcome = LogOutcome::fenced;  // Allocates nothing, as ~DataDevice() requires.
  } else if (!status.is_ok()) {
    reply.outcome = LogOutcome::failed;
    reply.bytes = status.get_message();
  } else if (transfer.request.operation == LogOperation::read) {
    reply.bytes = std::move(transfer.request.bytes);
  }
  transfer.callback(std::move(reply));
}

Status start_log_transfer(DataDevice& device, LogRequest& request,
                          DataDevice::CompletionCallback callback) {
  switch (request.operation) {
    case LogOperation::read:
      request.bytes.resize(request.size);
      return device.read(request.offset, std::as_writable_bytes(std::span(request.bytes)),
                         std::move(callback));
    case LogOperation::durable_write:
      return device.write(request.offset, std::as_bytes(std::span(request.bytes)),
                          /*is_durable=*/true, std::move(callback));
    case LogOperation::flush:
      break;
  }
  return device.flush(std::move(callback));
}

}  // namespace

Status validate_operation(std::uint64_t offset, std::uint64_t size, std::uint64_t area_size,
                          bool is_change_by_observer) {
  if (offset > area_size || size > area_size - offset) {
    return {StatusCode::invalid_argument,
            fmt::format("{} bytes at offset {} are outside the disk, which has {} bytes", size,
                        offset, area_size)};
  }
  return is_change_by_observer
             ? Status(StatusCode::invalid_argument, "an observer can only read the disk")
             : Status();
}

void submit_log_request(DataDevice& device, LogRequest request,
                        std::function<void(LogReply)> callback) {
  const auto transfer =
      std::make_shared<LogTransfer>(LogTransfer{std::move(request), std::move(callback)});
  const auto complete = [transfer](const Status& status) {
    complete_log_transfer(*transfer, status);
  };
  if (const Status status = start_log_transfer(device, transfer->request, complete);
      !status.is_ok()) {
    complete(status);
  }
}

}  // namespace interlock::shared_storage
