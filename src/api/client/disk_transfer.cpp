#include "client/disk_transfer.hpp"

#include <fmt/core.h>

#include "base/retry_cause.hpp"
#include "protocol/validation.hpp"

namespace interlock::detail {

Result<DiskTransfer> DiskTransfer::create(Client& client, const DiskCall& call) try {
  const std::size_t size = call.buffer.size();
  const bool may_have_flag = call.type == OperationType::write_disk && client.allows_owner_writes();
  const std::uint64_t offset = may_have_flag ? call.offset & ~kDiskOwnerFlag : call.offset;
  INTERLOCK_RETURN_IF_ERROR(validate_disk_range(offset, size, client.get_page().disk_size));
  DiskTransfer transfer;
  transfer.buffer_ = call.buffer;
  transfer.operation_ = {.type = call.type, .argument = call.offset, .size = size};
  transfer.operation_.set_flag(kDurableFlag, call.is_durable);
  if (!client.is_attached()) {
    transfer.operation_.lock = encode_context(call.buffer.data());
  } else if (size != 0) {
    INTERLOCK_RETURN_IF_ERROR(transfer.map_shared_buffer(client));
    if (call.type == OperationType::write_disk) {
      std::ranges::copy(call.buffer, std::exchange(transfer.shared_buffer_, {}).begin());
      transfer.mapping_ = {};  // The node has the file.
    }
  }
  return transfer;
} catch (const std::system_error& error) {
  return Status(StatusCode::io_error, error.what());
}

void DiskTransfer::finish_read() const {
  if (operation_.type == OperationType::read_disk) {
    std::ranges::copy(shared_buffer_, buffer_.begin());
  }
}

Status DiskTransfer::map_shared_buffer(Client& client) {
  // A block never leaves the pool. Under RLIMIT_FSIZE, threads and queues may need all of them.
  if (buffer_.size() <= kBlockSize && client.get_segment().get_block_count() == kMaxBlockCount) {
    block_slot_ = {client.get_disk_blocks().borrow_slot(), SlotReturner{&client}};
  }
  if (block_slot_) {
    if (*block_slot_ == 0) {
      *block_slot_ = client.allocate_block();
    }
    operation_.transaction = *block_slot_;
    shared_buffer_ = {&client.get_segment().get_block<std::byte>(*block_slot_), buffer_.size()};
    return {};
  }
  if (operation_.type == OperationType::read_disk) {
    mapping_count_.reset(&get_process_state().disk_mapping_count);
    if (++*mapping_count_ > kMaxMappingCount) {
      return {RetryCause::limit,
              fmt::format("{} disk reads of this process await a poll", kMaxMappingCount)};
    }
  }
  const posix::FileDescriptor file = posix::create_memory_file("interlock-buffer", buffer_.size());
  mapping_ = posix::MemoryMapping(file.get(), buffer_.size());
  shared_buffer_ = mapping_.get_bytes();
  operation_.lock = client.pass_descriptor(file.get());
  return {};
}

void DiskTransfer::SlotReturner::operator()(const std::uint32_t* slot) const {
  // A stopped client ends its operations itself, while the node may still read their blocks.
  if (!client->is_stopped()) {
    client->get_disk_blocks().return_slot(slot);
  }
}

}  // namespace interlock::detail
