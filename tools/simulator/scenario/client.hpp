// The applications of all nodes. Each method calls an engine, checks its result, and records the
// call and the resulting events in the History.
#pragma once

#include <deque>

#include "simulator/scenario/event_recorder.hpp"
#include "simulator/scenario/lockspace_client.hpp"

namespace interlock::simulator {

// The node of an operation must be an active member. A method that returns a pointer returns null
// if the engine is at a limit or cannot lock ranges yet. The objects live as long as the client.
// Names have the form of lockspace_names.hpp. Not thread-safe.
class Client : private ClusterObserver {
 public:
  explicit Client(CheckedCluster& cluster);

  // Whether `member` runs, is not paused, and has not begun to leave.
  bool can_call(MemberId member) const;

  // Each name of an operation must satisfy this.
  bool can_use_name(NodeId node, std::string_view name) const {
    return simulator::can_use_name(get_lockspaces(node), name);
  }
  const LockspaceTable& get_lockspaces(NodeId node) const {
    return cluster_.get_engine(node).get_lockspaces();
  }

  // With `joined`, the result is another part of that transaction.
  ClientTransaction* begin_transaction(NodeId node, const ClientTransaction* joined = nullptr);
  void end_transaction(ClientTransaction& transaction, const ReleaseOptions& options = {});
  void describe_transaction(const ClientTransaction& transaction, std::uint32_t victim_cost);
  void abort_transaction(const ClientTransaction& transaction);
  void cancel_requests(const ClientTransaction& transaction);

  // These three announce an end, a release or a down-conversion that waits for disk writes.
  void prepare_end(ClientTransaction& transaction);
  void prepare_release(ClientLock& lock);
  void set_deferred_down_conversion(ClientLock& lock, bool is_lowering);
  // Cancels the lock's request, and converts it down if it holds more than `mode`.
  void roll_back_lock(ClientLock& lock, Mode mode, const ReleaseOptions& options);

  // `transaction` may be null.
  ClientLock* request_lock(NodeId node, ClientTransaction* transaction, std::string_view name,
                           Mode mode, const RequestOptions& options = {}, bool is_adoption = false,
                           const KeyRange& range = {});
  // As CompletionQueue::request_ordered_locks(), for sorted `specifications` that can wait. Ends
  // at the first request that the engine refuses at a limit.
  std::vector<ClientLock*> request_ordered_locks(ClientTransaction& transaction,
                                                 std::span<const LockSpecification> specifications,
                                                 const RequestOptions& options = {});
  // No lock of `transaction` on `name` may have a request pending.
  void request_at_least(ClientTransaction& transaction, std::string_view name, Mode mode,
                        const RequestOptions& options, const KeyRange& range = {});
  void request_conversion(ClientLock& lock, Mode mode, const RequestOptions& options = {}) {
    convert_lock(lock, mode, options, false);
  }
  void cancel_request(ClientLock& lock);
  void release_lock(ClientLock& lock, const ReleaseOptions& options = {});
  void prefetch_lock(MemberId member, std::string_view name, Mode mode);
  void prefetch_release(const ClientLock& lock);
  void attach_lock(ClientTransaction& transaction, ClientLock& lock);
  void detach_lock(ClientLock& lock);
  void set_value(ClientLock& lock, std::string_view bytes);
  void check_fencing_token(const ClientLock& lock);
  // Checks that operations on a lock that no longer exists are refused.
  void use_stale_lock(const ClientLock& lock);
  // The result is filled when the answer arrives.
  const std::optional<ResourceLocation>& locate(NodeId node, std::string_view name);
  // The result is complete once has_unanswered_query() is false.
  std::shared_ptr<std::deque<RetainedLock>> list_retained_locks(NodeId node, MemberId owner);
  // The same. A purge needs a name.
  std::shared_ptr<std::vector<LockDetails>> query_locks(NodeId node, LockQueryType type,
                                                        const std::string& name = {}) {
    return query_locks(node, {type, {name}});
  }
  std::shared_ptr<std::vector<LockDetails>> query_locks(NodeId node, const LockQuery& lock_query);
  // The result is filled when the answer arrives.
  const std::optional<StatusCode>& release_retained_lock(NodeId node, MemberId owner,
                                                         std::string_view name);
  void complete_recovery(NodeId node, MemberId recovered_member);

  // Whether a running node has yet to deliver an acknowledgement or a location.
  bool has_unanswered_query() const;

 private:
  // Checks that a node that has stopped refuses each operation, without any effect.
  void handle_stop(NodeId node, Engine& engine) override;

  void convert_lock(ClientLock& lock, Mode mode, const RequestOptions& options,
                    bool invalidates_value);
  void record_cancel(ClientLock& lock);
  void record_interruption(ClientLock& lock);
  void record_release(ClientLock& lock, const ReleaseOptions& options);
  ReportedOrphan make_reported_orphan(const LockDetails& orphan) const;

  // Calls the engine, and then `record(result)` if it succeeded.
  template <typename Operation, typename Recorder>
  void call_engine(MemberId member, std::string_view operation_name, Operation&& operation,
                   Recorder&& record);
  static LockRequest make_lock_request(const ClientTransaction* transaction, std::string_view name,
                                       Mode mode, const RequestOptions& options);
  ClientLock& add_lock(MemberId owner, LockId id, ClientTransaction* transaction,
                       const LockRequest& request);
  // Requests a new lock under its qualified name, with a QuotaCheck.
  Result<LockId> submit_request(Engine& engine, NodeId node, LockRequest request);
  void record_detachment(ClientLock& lock);
  EventTarget make_release_target(MemberId owner, const ReleaseOptions& options,
                                  const std::vector<ClientLock*>& locks);

  CheckedCluster& cluster_;
  History& history_;
  std::deque<ClientTransaction> transactions_;
  std::deque<ClientLock> locks_;
  std::deque<ClientQuery> queries_;
  EventRecorder event_recorder_;
};

}  // namespace interlock::simulator
