// The buffer of one disk operation, as the node can reach it.
#pragma once

#include "client/client.hpp"

namespace interlock::detail {

struct DiskCall {
  OperationType type = OperationType::flush_disk;
  std::uint64_t offset = 0;
  std::span<std::byte> buffer;  // A write does not change it.
  bool is_durable = false;
};

inline DiskCall make_disk_write(std::uint64_t offset, std::span<const std::byte> bytes,
                                bool is_durable) {
  return {OperationType::write_disk, offset,
          std::span(const_cast<std::byte*>(bytes.data()), bytes.size()), is_durable};
}

// The embedding process lends its buffer. An attached process copies it through shared memory:
// a block of its Segment if it can, or else a new memory file.
class DiskTransfer {
 public:
  static Result<DiskTransfer> create(Client& client, const DiskCall& call);

  // Must be submitted, since the node holds the shared memory until then.
  const Operation& get_operation() const { return operation_; }
  // Follows the operation's success.
  void finish_read() const;

 private:
  struct SlotReturner {
    void operator()(const std::uint32_t* slot) const;

    Client* client;
  };

  struct CountDecrementer {
    void operator()(std::atomic<std::size_t>* count) const { --*count; }
  };

  // Half of what a process may have by default.
  static constexpr std::size_t kMaxMappingCount = 32768;

  Status map_shared_buffer(Client& client);

  Operation operation_;
  std::span<std::byte> buffer_;
  std::span<std::byte> shared_buffer_;
  std::unique_ptr<std::uint32_t, SlotReturner> block_slot_;
  std::unique_ptr<std::atomic<std::size_t>, CountDecrementer> mapping_count_;  // Has mapping_.
  posix::MemoryMapping mapping_;
};

}  // namespace interlock::detail
