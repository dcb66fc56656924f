// The operations of a completion queue that still lack their final event.
#pragma once

#include <map>

#include "base/pool.hpp"
#include "client/disk_transfer.hpp"
#include "client/event_buffer.hpp"
#include "client/undelivered_grant.hpp"

namespace interlock::detail {

struct PendingOperation {
  OperationType type = OperationType::padding;
  Mode mode = Mode::NL;
  LockId lock = LockId::none;
  void* context = nullptr;
  RequestLimit limit;
  // Not ok if the operation undoes a conversion, whose request then fails with it.
  StatusCode failure = StatusCode::ok;
  bool adopts_orphan = false;
};

// An operation's index is its context in the engine. Because the client keeps this table, each
// operation ends with one event even if the engine fails or its process dies. Not thread-safe.
class PendingOperations {
 public:
  PendingOperations(Client& client, const PortId& port) : client_(client), port_(port) {}
  PendingOperations(const PendingOperations&) = delete;
  PendingOperations& operator=(const PendingOperations&) = delete;
  // Needs that the disk operations have ended.
  ~PendingOperations() { client_.get_write_count() -= write_count_; }

  std::size_t get_size() const { return operations_.get_size(); }
  bool has_disk_operations() const { return !transfers_.empty(); }
  PendingOperation& operator[](PoolIndex index) { return operations_[index]; }

  PoolIndex add_operation(const PendingOperation& operation);
  PoolIndex add_disk_operation(DiskTransfer transfer, void* context);
  // For an operation that was not submitted.
  void remove_operation(PoolIndex index) { operations_.free(index); }

  // Returns the application's form of an event from the engine. A final event ends its operation.
  Event translate_event(Event event);
  // Ends every operation with `fenced`, and adds the event of that type.
  void fail_operations(EventBuffer& buffer);
  // Resolves the deferred grants of `buffer` whose deadline has come, and returns the next
  // deadline. Follows each EventBuffer::take_events().
  MonotonicTime expire_grants(EventBuffer& buffer);

 private:
  // Returns the event that ends the request of `event`, or nothing if that follows later.
  std::optional<Event> resolve_grant(const UndeliveredGrant& grant, Event event);

  Client& client_;
  const PortId& port_;
  Pool<PendingOperation> operations_;
  std::vector<UndeliveredGrant> grants_;  // Ends with one for each `granted` in the buffer.
  std::map<PoolIndex, DiskTransfer> transfers_;
  std::uint64_t write_count_ = 0;
};

}  // namespace interlock::detail
