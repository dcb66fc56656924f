// The applications of all nodes. Each method calls an engine, checks its result, and records the
// call and the resulting events in the History.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>

#include "simulator/scenario/checked_cluster.hpp"

namespace interlock::simulator {

struct ClientLock;

// One node's part of a transaction.
struct ClientTransaction {
  MemberId owner = MemberId::none;
  StartedTransaction started;
  TransactionNumber number = 0;
  std::vector<ClientLock*> locks;  // Its own and the attached ones, while they exist.
  bool is_abort_requested = false;
};

struct ClientLock {
  MemberId owner = MemberId::none;
  LockId id = LockId::none;
  Lock* model = nullptr;
  ClientTransaction* transaction = nullptr;  // Its owner, or the one to which it is attached.
  // Set for a lock outside any transaction.
  std::optional<TransactionNumber> own_number;
  std::optional<StatusCode> outcome;  // Of the latest request. A grant is `ok`.
  std::vector<Mode> blocked_modes;
  // The latest request was an at-least that changed nothing, so its grant reads no value.
  bool is_reused = false;

  bool exists() const { return (model->held_mode || model->request) && !model->owner->has_exited; }
  bool is_pending() const { return model->request.has_value(); }
  // A down-conversion has taken effect, even while its grant is pending.
  bool is_cancellable() const {
    return model->request && model->request->kind != RequestKind::down_conversion;
  }
  bool is_queued() const { return model->request && model->request->queued_event; }
};

// The node of an operation must be an active member. A method that returns a pointer returns null
// if the engine is at a limit. The objects live as long as the client. Not thread-safe.
class Client : private ClusterObserver {
 public:
  explicit Client(CheckedCluster& cluster);

  // Whether `member` runs, is not paused, and has not begun to leave.
  bool can_call(MemberId member) const;

  // With `joined`, the result is another part of that transaction.
  ClientTransaction* begin_transaction(NodeId node, const ClientTransaction* joined = nullptr);
  void end_transaction(ClientTransaction& transaction, const ReleaseOptions& options = {});
  void describe_transaction(const ClientTransaction& transaction, std::uint32_t victim_cost);
  void abort_transaction(const ClientTransaction& transaction);

  // `transaction` may be null.
  ClientLock* request_lock(NodeId node, ClientTransaction* transaction, std::string_view name,
                           Mode mode, const RequestOptions& options = {}, bool is_adoption = false);
  // No lock of `transaction` on `name` may have a request pending.
  void request_at_least(ClientTransaction& transaction, std::string_view name, Mode mode,
                        const RequestOptions& options);
  void request_conversion(ClientLock& lock, Mode mode, const RequestOptions& options = {});
  void cancel_request(ClientLock& lock);
  void release_lock(ClientLock& lock, const ReleaseOptions& options = {});
  void prefetch_lock(MemberId member, std::string_view name, Mode mode);
  void prefetch_release(const ClientLock& lock);
  // Marks the queue of all lock requests of `member` as congested, for about `duration`.
  void congest_queue(MemberId member, Duration duration);
  void attach_lock(ClientTransaction& transaction, ClientLock& lock);
  void detach_lock(ClientLock& lock);
  void set_value(ClientLock& lock, std::string_view bytes);
  // Checks that operations on a lock that no longer exists are refused.
  void use_stale_lock(const ClientLock& lock);
  // The result is filled when the answer arrives.
  const std::optional<ResourceLocation>& locate(NodeId node, std::string_view name);
  void complete_recovery(NodeId node, MemberId recovered_member);

  // Whether a running node still owes an acknowledgement or a location.
  bool has_unanswered_query() const;

 private:
  // The queue number tells the type of an event's context.
  static constexpr EventTarget kLockTarget{.queue = 1};
  static constexpr std::uint32_t kQueryQueue = 2;
  static constexpr std::uint32_t kTransactionQueue = 3;

  // An acknowledged release or a locate.
  struct Query {
    MemberId owner = MemberId::none;
    std::vector<const Lock*> released_locks;
    std::optional<ResourceLocation> location;
    bool is_answered = false;
  };

  void handle_event(NodeId node, const EngineEvent& event) override;
  void handle_end_of_events(NodeId node) override;
  void handle_send(MemberId sender, MemberId receiver, std::string_view bytes) override;
  void handle_lock_event(NodeId node, const Event& event);
  void handle_answer(Query& query, const Event& event);
  void handle_queued(ClientLock& lock);
  void handle_grant(ClientLock& lock, Mode mode);
  void record_cancel(ClientLock& lock);
  void set_queue_congested(MemberId member, bool is_congested);
  void schedule_congestion_end(MemberId member, Duration delay);

  // Calls the engine, and then `record(result)` if it succeeded.
  template <typename Operation, typename Recorder>
  void call_engine(MemberId member, std::string_view operation_name, Operation&& operation,
                   Recorder&& record);
  static LockRequest make_lock_request(const ClientTransaction* transaction, std::string_view name,
                                       Mode mode, const RequestOptions& options);
  static void remove_from_transaction(ClientLock& lock);
  ClientLock& add_lock(MemberId owner, LockId id, ClientTransaction* transaction,
                       const LockRequest& request);
  ClientLock& get_lock(MemberId owner, LockId id);
  void record_detachment(ClientLock& lock);
  EventTarget make_release_target(MemberId owner, const ReleaseOptions& options,
                                  const std::vector<ClientLock*>& locks);

  CheckedCluster& cluster_;
  History& history_;
  std::deque<ClientTransaction> transactions_;
  std::deque<ClientLock> locks_;
  std::deque<Query> queries_;
  boost::unordered_flat_map<std::pair<MemberId, LockId>, ClientLock*> locks_by_id_;
  // The epoch of the latest flush marker from one member to another.
  boost::unordered_flat_map<std::pair<MemberId, MemberId>, std::uint32_t> link_epochs_;
};

}  // namespace interlock::simulator
