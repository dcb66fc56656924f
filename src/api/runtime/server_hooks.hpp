// What the node's own socket server needs beyond the public API.
#pragma once

#include <functional>
#include <interlock/interlock.hpp>

#include "admin/connection_registry.hpp"
#include "base/byte_queue.hpp"
#include "posix/file_descriptor.hpp"
#include "protocol/lock_query.hpp"
#include "session/operation.hpp"

namespace interlock {

// As Node::open(), but the caller serves the node's socket, and lists its clients in `connections`.
Result<Node> open_server_node(const std::filesystem::path& config_path, NodeId id,
                              const NodeOptions& options,
                              std::shared_ptr<admin::ConnectionRegistry> connections);

// Answers the ATTACH command that `socket` has sent, and serves that process. `node` is one that
// this process has opened. Thread-safe.
void attach_process(Node& node, posix::FileDescriptor socket,
                    std::string_view lockspace = kDefaultLockspaceName);

// The next end of a lock of `node` also passes on the commit numbers that the attached handles of
// that process have issued. Thread-safe.
void forward_commit_numbers(Node& node, std::uint32_t process_id);

// Returns a handle in a named lockspace, whose locks last as long as `node`. The caller checks the
// users of its own clients. Where a function of this file needs an opened node, it takes `node`.
Result<Node> open_server_lockspace(Node& node, LockspaceId lockspace);
// Rises with each change of the result of get_lockspaces(), which waits for the engine's thread.
std::uint64_t get_lockspace_revision(Node& node);
std::optional<LockspaceTable> get_lockspaces(Node& node);  // Nothing once the node has stopped.
// Those that the engine has recently served. See FairShare.
LockspaceMask get_active_lockspaces(Node& node);

// Returns the cluster's active version, as `node` last published it. Thread-safe.
std::uint32_t get_protocol_version(Node& node);

// Starts Node::leave() without waiting, so that the caller can serve the running transactions. The
// event `fenced` follows, and the caller then calls Node::leave().
void begin_leave(Node& node);

// The socket's clients need every core for `duration`, so the send thread does not run meanwhile.
void report_core_shortage(Node& node, Duration duration);

// Runs the operations that have been submitted. Afterwards their immediate events can be polled.
using OperationRunner = std::function<void()>;
// Runs `function` on the engine's thread and waits for it, so that a chain of dependent calls costs
// one hand-over and one packet per peer. The node does nothing else meanwhile: `function` must be
// short, and await no event. No other thread of this process may use `node`. Returns false, without
// running it, if the node stops.
bool run_on_engine_thread(Node& node, const std::function<void(const OperationRunner&)>& function);

// No release waits for the later writes of `queue`. For a caller that serves many clients on one
// queue, and keeps the order of each by itself.
void disable_write_ordering(CompletionQueue& queue);

// A conversion between CW and PR on `queue` then keeps both modes after the poll of its grant,
// until confirm_exchange() or the lock's next conversion. For a caller that forwards the grant.
void defer_exchange_confirmation(CompletionQueue& queue);
// Does nothing if `lock` has ended, or holds one mode.
void confirm_exchange(CompletionQueue& queue, LockId lock);

// Attaches `page` for the next release or down-conversion of `lock`, as Node::set_value() stages a
// value. The event `page_written` has `context`.
Status stage_page(CompletionQueue& queue, LockId lock, const PageImage& page, void* context);

// The asynchronous form of Node::query_resource(), list_orphans() and purge_orphans(). It ends with
// the event `released`. The caller then takes the result, or discards it at any time, by `key`.
Status submit_lock_query(CompletionQueue& queue, const LockQuery& query, std::uint64_t key,
                         void* context);
void discard_lock_query_result(CompletionQueue& queue, std::uint64_t key);

// Takes the result of such a query. Any thread may call it, one at a time.
class LockListReader {
 public:
  LockListReader(CompletionQueue& queue, std::uint64_t key) : queue_(queue), key_(key) {}

  // Reads a few KiB. Returns whether read_list() needs no more.
  bool try_read_short_list();
  Result<std::vector<LockDetails>> read_list();

 private:
  void read_part();

  CompletionQueue& queue_;
  std::uint64_t key_;
  ByteQueue bytes_;
  Result<bool> is_complete_ = false;
};

// The asynchronous Transaction::set_label(). Returns whether the event `released` follows.
Result<bool> submit_label(CompletionQueue& queue, Transaction& transaction, std::string_view label,
                          void* context);
// Restricts the adoptions of `transaction`, a joined one, to the locks of that prepared
// transaction.
Status bind_global_id(Transaction& transaction, std::string_view global_id);
// The transaction has all those locks, so its later adoptions may take any orphan.
void finish_adoption(Transaction& transaction);
// As Node::join_transaction(), for such an adoption, which no quota refuses.
Result<Transaction> begin_adoption(Node& node, TransactionId id, const TransactionOptions& options);
// As CompletionQueue::prepare_transaction(). An end of `global_id` after `call_time`, which is of
// the boot clock, cancels or awaits it.
Status submit_prepare(CompletionQueue& queue, Transaction& transaction, std::string_view global_id,
                      MonotonicTime call_time, void* context);
// Whether the transaction is prepared, or its prepare is unanswered.
Result<bool> query_prepared_state(Transaction& transaction);

// The ticket of a savepoint that is created now.
std::uint64_t get_next_ticket(CompletionQueue& queue);
struct LockRollback {
  std::optional<Mode> mode;    // After the rollback. Empty if that leaves the lock alone.
  bool is_converting = false;  // An acknowledged down-conversion has been submitted.
};
// Cancels the request of hold_at_least() on hold.lock, and converts the lock down to
// hold.prior_mode. An explicit conversion since the savepoint replaces that mode. With `is_revert`,
// a lock that returns to PW does not write its staged value.
LockRollback roll_back_lock(CompletionQueue& queue, const HoldResult& hold,
                            std::uint64_t savepoint_ticket, const ReleaseOptions& options,
                            void* context, bool is_revert = false);

// What the grant of an up-conversion changes.
struct LockSnapshot {
  std::uint64_t explicit_ticket_end = 0;  // See LockState.
  Mode explicit_mode = Mode::NL;
  Mode mode = Mode::NL;
  bool is_persistent = false;
};
LockSnapshot get_lock_snapshot(CompletionQueue& queue, LockId lock);
// Returns `lock`, which has no pending request, to `snapshot`, but never raises its mode. If
// that request was between CW and PR, it must be unconfirmed.
LockRollback restore_lock_snapshot(CompletionQueue& queue, LockId lock,
                                   const LockSnapshot& snapshot, void* context);

}  // namespace interlock
