#include "client/disk_transfer.hpp"

#include "protocol/validation.hpp"

namespace interlock::detail {

Result<DiskTransfer> DiskTransfer::create(Client& client, const DiskCall& call) try {
  const std::size_t size = call.buffer.size();
  INTERLOCK_RETURN_IF_ERROR(validate_disk_range(call.offset, size, client.get_page().disk_size));
  DiskTransfer transfer;
  transfer.buffer_ = call.buffer;
  transfer.operation_ = {.type = call.type, .argument = call.offset, .size = size};
  transfer.operation_.set_flag(kDurableFlag, call.is_durable);
  if (!client.is_attached()) {
    transfer.operation_.lock = encode_context(call.buffer.data());
  } else if (size != 0) {
    const posix::FileDescriptor file = posix::create_memory_file("interlock-buffer", size);
    transfer.shared_buffer_ = posix::MemoryMapping(file.get(), size);
    if (call.type == OperationType::write_disk) {
      std::ranges::copy(call.buffer, transfer.shared_buffer_.get_bytes().begin());
    }
    transfer.operation_.lock = client.pass_descriptor(file.get());
  }
  return transfer;
} catch (const std::system_error& error) {
  return Status(StatusCode::io_error, error.what());
}

void DiskTransfer::finish_read() const {
  if (operation_.type == OperationType::read_disk) {
    std::ranges::copy(shared_buffer_.get_bytes(), buffer_.begin());
  }
}

}  // namespace interlock::detail
