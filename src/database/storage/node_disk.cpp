#include "storage/node_disk.hpp"

#include "storage/error.hpp"

namespace interlock::storage {
namespace {

constexpr std::size_t kMaxPendingCount = 32;

// Returns only when no operation borrows its buffer any more.
template <typename Operation, typename Submit>
void run_operations(CompletionQueue& queue, std::span<const Operation> operations, Submit submit) {
  Status status;
  std::size_t pending_count = 0;
  std::array<Event, kMaxPendingCount> events;
  while (true) {
    while (status.is_ok() && !operations.empty() && pending_count < kMaxPendingCount) {
      status = submit(operations.front());
      operations = operations.subspan(1);
      pending_count += status.is_ok() ? 1 : 0;
    }
    if (pending_count == 0) {
      break;
    }
    for (const Event& event : std::span(events).first(queue.poll(events, std::chrono::hours(1)))) {
      if (event.type == EventType::disk_completed) {
        --pending_count;
        if (event.status != StatusCode::ok) {
          status = {event.status, "a disk operation ended with " +
                                      std::string(get_status_code_name(event.status))};
        }
      }
    }
  }
  throw_if_error(status);
}

}  // namespace

NodeDisk::NodeDisk(Node& node) : node_(node), queue_(get_or_throw(node.create_queue())) {
  node.allow_owner_writes();
}

void NodeDisk::read_all(std::span<const DiskRead> reads) {
  run_operations(queue_, reads, [this](const DiskRead& read) {
    return queue_.read_disk(read.offset, read.buffer, nullptr);
  });
}

void NodeDisk::write_all(std::span<const DiskWrite> writes) {
  run_operations(queue_, writes, [this](const DiskWrite& write) {
    return queue_.write_disk(kDiskOwnerFlag | write.offset, write.bytes, /*is_durable=*/true,
                             nullptr);
  });
}

void NodeDisk::flush_writes() { throw_if_error(node_.flush_disk()); }

}  // namespace interlock::storage
