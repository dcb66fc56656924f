#include "dispatch/disk_operations.hpp"

#include "base/page_allocator.hpp"

namespace interlock::detail {
namespace {

// Returns an empty mapping if the process lacks a descriptor or address space.
posix::MemoryMapping map_buffer(ClientState& client, const Operation& operation) try {
  const posix::FileDescriptor file = client.take_descriptor(operation.lock);
  if (!file.is_open()) {
    return {};
  }
  if (!posix::is_memory_file(file.get(), operation.size)) {
    throw SessionError("the buffer of a disk operation is smaller than its size");
  }
  return {file.get(), operation.size};
} catch (const std::bad_alloc&) {
  return {};
}

std::span<std::byte> map_block(ClientState& client, std::uint64_t index, std::uint64_t size) {
  if (index >= kMaxBlockCount || size > kBlockSize) {
    throw SessionError("the buffer of a disk operation is not inside a block");
  }
  return {&client.channel->map_block<std::byte>(index), size};
}

// If the client has died, the last munmap() frees every page of the file. Each call also keeps the
// other threads from mapping memory, so it takes only one slice.
Job make_unmapping_job(posix::MemoryMapping mapping) {
  return Job([mapping = std::move(mapping)]() mutable {
    for (std::span bytes = mapping.release_bytes(); !bytes.empty();) {
      const std::size_t size = std::min(bytes.size(), DeferredUnmapper::kSliceSize);
      ::munmap(bytes.data(), size);
      bytes = bytes.subspan(size);
    }
  });
}

}  // namespace

Status DiskOperations::submit_operation(ClientState& client, const Operation& operation,
                                        Status permission, DataDevice::Callback callback) {
  posix::MemoryMapping mapping;
  std::span<std::byte> buffer;
  if (!client.is_attached()) {
    buffer = {static_cast<std::byte*>(decode_context(operation.lock)), operation.size};
  } else if (operation.transaction != 0) {
    buffer = map_block(client, operation.transaction, operation.size);
  } else if (operation.size != 0) {
    mapping = map_buffer(client, operation);
    buffer = mapping.get_bytes();
  }
  // The descriptor of a refused operation has been consumed by now.
  if (!permission.is_ok()) {
    return permission;
  }
  if (is_suspended_) {
    ++client.disk_operation_count;
    return {};
  }
  if (buffer.size() != operation.size ||
      (client.is_attached() && buffers_.size() >= kMaxAttachedOperationCount)) {
    return {RetryCause::limit, "the node cannot map the buffer of another disk operation"};
  }
  const auto position = buffers_.insert(buffers_.end(), std::move(mapping));
  const auto finish_operation = [this, &client, position] {
    if (position->get_bytes().size() > DeferredUnmapper::kSliceSize) {
      job_executor_(make_unmapping_job(std::move(*position)));
    }
    buffers_.erase(position);
    --client.disk_operation_count;
  };
  ++client.disk_operation_count;
  Status status = device_.submit_operation(
      operation, buffer,
      [this, finish_operation, report = std::move(callback)](const Status& outcome) {
        if (outcome.get_code() == StatusCode::fenced) {
          is_fenced_ = true;
          return;
        }
        finish_operation();
        report(outcome);
      });
  if (!status.is_ok()) {
    finish_operation();
  }
  return status;
}

}  // namespace interlock::detail
