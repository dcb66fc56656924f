// What the engine's thread knows about one client. None of it is in shared memory.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <set>

#include "base/pool.hpp"
#include "dispatch/conversion_log.hpp"
#include "dispatch/operation_reader.hpp"
#include "dispatch/write_barrier.hpp"

namespace interlock::detail {

// The engine keeps a key as the notice context of each lock and transaction, and so returns it with
// each notice, and when a lock ends.
struct BindingKey {
  std::uint32_t client_id = 0;
  PoolIndex index = 0;

  static BindingKey decode(void* context) { return std::bit_cast<BindingKey>(context); }
  void* encode() const { return std::bit_cast<void*>(*this); }
};

// Not thread-safe.
class ClientState {
 public:
  // `connection` is open for an attached process.
  ClientState(std::uint32_t client_id, std::shared_ptr<ClientChannel> client_channel,
              posix::FileDescriptor connection, LockspaceId client_lockspace, PortTable& ports);

  bool is_attached() const { return socket.is_open(); }
  bool has_failed() const { return has_invalid_slot || channel->header.has_failed != 0; }
  // Tells the client that its locks are lost. Only the first call has an effect.
  void publish_stop(NodeState state, std::string_view reason);

  // Refills the client's ring of handle indexes, if it may be low.
  void issue_indexes();
  // The client has found that ring empty.
  void raise_index_level();
  // Binds an issued index. Throws SessionError.
  HandleBinding& bind_handle(Handle handle, BindingType type);
  // Returns null unless `handle` is bound, or is issued if `type` says so.
  HandleBinding* find_binding(Handle handle, BindingType type);
  // Binds a new lock of `transaction`, which may be 0. Throws SessionError.
  HandleBinding& bind_lock(Handle handle, Handle transaction, Mode mode,
                           std::uint64_t notice_context);
  void raise_max_mode(HandleBinding& lock, Mode mode);
  EventTarget make_notice_target(Handle handle, PortId port) const {
    return {BindingKey{id, get_handle_index(handle)}.encode(), port};
  }

  // Returns a descriptor of the engine's own for the result of Client::pass_descriptor(). It is
  // closed if this process has none to spare. Throws SessionError.
  posix::FileDescriptor take_descriptor(std::uint64_t tag);
  // Wakes each thread that sleeps on a futex, after a stop.
  void wake_all_threads() noexcept;

  const std::uint32_t id;
  const std::shared_ptr<ClientChannel> channel;
  const posix::FileDescriptor socket;
  const LockspaceId lockspace;
  // Of an attached process.
  pid_t process_id = 0;
  uid_t user_id = 0;
  OperationReader reader;
  Pool<HandleBinding> bindings;
  ConversionLog conversions{bindings};
  // The application has not received these locks. The value is whether it still may.
  std::map<PoolIndex, bool> unconfirmed_adoptions;
  // See OperationType::stage_range.
  boost::unordered_flat_map<Handle, EncodedRange> staged_ranges;
  // By handle index: the last transaction with savepoints whose prepare the engine has accepted,
  // and its last savepoint until then.
  boost::unordered_flat_map<PoolIndex, std::pair<Handle, std::uint64_t>> prepared_savepoints;
  WriteBarrier write_barrier;
  std::set<PortId> queue_ports;
  std::size_t disk_operation_count = 0;
  CommitNumber commit_number = 0;  // The latest one that CommitNumbers has collected.
  bool has_invalid_slot = false;
  // Those that a transfer has begun in the engine, and that its sessions still count as local.
  std::set<Handle> transferred_transactions;
  bool is_revoked = false;  // Its lockspace has removed its user. It may only end what it has.
  bool is_closed = false;   // Its shared memory is no longer read.

 private:
  bool has_published_stop_ = false;
  std::size_t index_level_ = 64;
  std::map<std::uint64_t, posix::FileDescriptor> received_descriptors_;
};

}  // namespace interlock::detail
