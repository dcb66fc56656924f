// The operations of a completion queue whose final event the application has not received.
#pragma once

#include <map>

#include "base/pool.hpp"
#include "client/disk_transfer.hpp"
#include "client/event_buffer.hpp"
#include "client/undelivered_grant.hpp"

namespace interlock::detail {

struct PendingOperation {
  OperationType type = OperationType::padding;
  void* context = nullptr;
  LockRequestRecord request;  // A release has only its lock.
  bool is_abandoned = false;  // The client has ended it, so the engine's events are dropped.
  bool is_answered = false;   // The engine's final event has been read.
  bool is_buffered = false;   // Its `granted`, `failed` or `page_read` is in the EventBuffer.
};

// An operation's index is its context in the engine. Because the client keeps this table, each
// operation ends with one event even if the engine fails or its process dies. In the EventBuffer,
// `granted`, `failed` and `page_read` still have that index as their context. Not thread-safe.
class PendingOperations {
 public:
  explicit PendingOperations(Client& client) : client_(client) {}
  PendingOperations(const PendingOperations&) = delete;
  PendingOperations& operator=(const PendingOperations&) = delete;
  // Needs that the disk operations have ended.
  ~PendingOperations() { client_.get_write_count() -= write_count_; }

  // The number of operations that await the engine.
  std::size_t get_size() const { return operations_.get_size() - answered_count_; }
  bool has_disk_operations() const { return !transfers_.empty(); }
  bool has_writes() const { return write_count_ != 0; }
  PendingOperation& operator[](PoolIndex index) { return operations_[index]; }

  PoolIndex add_operation(const PendingOperation& operation);
  PoolIndex add_disk_operation(DiskTransfer transfer, void* context);
  // For an operation that was not submitted.
  void remove_operation(PoolIndex index) { operations_.free(index); }

  // Pushes the application's form of an event from the engine. A final event ends its operation.
  void translate_event(Event event, EventBuffer& buffer);
  // Gives `events`, which have left the buffer, the form in which the application receives them.
  void deliver_events(std::span<Event> events);
  void defer_exchange_confirmation() { confirms_exchanges_ = false; }
  // These two are for the destruction of the queue. After the first, no GrantData is written.
  void discard_grant_data();
  void discard_outcomes();
  // Ends the requests whose RequestLimit::get_abandon_time() has come, and returns the next such
  // time.
  MonotonicTime abandon_requests(EventBuffer& buffer);
  // These two end every operation with `fenced`. The first also adds the event of that type.
  void fail_operations(EventBuffer& buffer);
  void fail_disk_operations(EventBuffer& buffer);
  // Resolves the deferred grants of `buffer` whose deadline has come, and returns the next
  // deadline. Follows each EventBuffer::take_events().
  MonotonicTime expire_grants(EventBuffer& buffer);

 private:
  void free_if_finished(PoolIndex index);
  void push_final_events(EventType type, EventBuffer& buffer);
  void deliver_page_read(Event& event);
  const LockRequestRecord& get_request(const Event& outcome) {
    return operations_[encode_context(outcome.context)].request;
  }

  Client& client_;
  Pool<PendingOperation> operations_;
  std::size_t answered_count_ = 0;
  bool confirms_exchanges_ = true;  // See receive_grant().
  std::map<PoolIndex, DiskTransfer> transfers_;
  std::uint64_t write_count_ = 0;
};

}  // namespace interlock::detail
