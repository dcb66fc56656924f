// The role of the oldest member: it writes the lock log, and guards the orphans.
#pragma once

#include <variant>

#include "keeper/change_applier.hpp"
#include "membership/membership.hpp"
#include "protocol/takeover_messages.hpp"

namespace interlock {

// It decides the members' requests in their order of arrival, and replies only once the log is
// durable up to that decision. So no reply reveals a state that a failure can undo. Handlers throw
// ProtocolError. docs/internals/orphans.md has the protocol.
class Keeper {
 public:
  Keeper(NodeContext& context, MembershipAgent& membership, Requester& requester,
         const LogLayout& layout)
      : context_(context), membership_(membership), requester_(requester), layout_(layout) {}

  void handle_message(MemberId sender, const LockChangeRequest& request);
  void handle_message(MemberId sender, const ClaimRequest& request);
  void handle_message(MemberId sender, const KeeperQuery& query);
  void handle_message(MemberId sender, const GuardDemandMessage& message);
  void handle_message(MemberId sender, const PrepareFlushReply& reply);
  void handle_log_reply(LogReply reply);
  std::vector<LogRequest>& get_log_requests() { return log_outbox_.requests; }
  void install_view(const View& previous_view);

  MonotonicTime get_next_deadline() const { return is_keeper_ ? compute_next_deadline() : kNever; }
  void run_timers();
  void trim_memory(TrimBudget& budget);

  // Returns whether this node is the keeper, and no persistent lock needs the retained locks of
  // `departed` any more. No recovery handler may still run for that member.
  bool try_guard_locks(MemberId departed);
  // As LockTable::describe_lock(), with the original transaction of a persistent lock, and the
  // label of an orphan. Any member may call it.
  LockDescription describe_lock(PoolIndex lock) const;
  // For how long a decision has awaited the log, or the storage has refused its requests.
  Duration get_log_stall_age() const;
  // Returns null unless this node is the keeper, and has loaded the log.
  const LockStore* find_store() const { return tables_ ? &tables_->store : nullptr; }

 private:
  // An end by an unknown global ID, after every member has flushed its prepares of that ID.
  struct FlushedQuery : KeeperQuery {};
  struct Flush {
    MemberId sender = MemberId::none;
    FlushedQuery query;
    std::vector<MemberId> awaited_members;
  };
  using Request = std::variant<LockChangeRequest, ClaimRequest, KeeperQuery, FlushedQuery>;
  struct Decision {
    LogSequence sequence = 0;
    MonotonicTime time;
    MemberId sender = MemberId::none;
    RequestEffects effects;
    std::optional<GuardDemandDoneMessage> demand_reply;  // It replaces `effects`.
  };

  void enqueue_request(MemberId sender, Request request);
  MonotonicTime compute_next_deadline() const;
  bool can_load_log() const;
  bool can_decide_request() const;
  bool has_durable_decision() const;
  bool can_decide_demand() const;
  // Returns false unless `query` must await a flush.
  bool try_start_flush(MemberId sender, const KeeperQuery& query);
  // Returns whether `flush` is complete, and its query is enqueued again.
  bool try_finish_flush(const Flush& flush);
  void decide_requests();
  // Returns whether `applier_` has finished.
  bool continue_changes();
  void commit_decision(MemberId sender, MemberId holder, RequestEffects effects);
  void decide_demands();
  void finish_decision(Decision decision);
  void send_reply(MemberId receiver, KeeperReply reply) const;

  NodeContext& context_;
  MembershipAgent& membership_;
  Requester& requester_;
  const LogLayout layout_;
  bool is_keeper_ = false;  // It never becomes false again.
  LogOutbox log_outbox_;
  std::optional<LockStore> store_;
  std::optional<KeeperTables> tables_;    // Once the store is loaded.
  std::optional<ChangeApplier> applier_;  // While it exists, the tables have part of a request.
  std::map<MemberId, LockChangeRequest> incomplete_requests_;
  std::deque<std::pair<MemberId, Request>> requests_;
  std::deque<std::pair<MemberId, GuardDemandMessage>> demands_;  // Of the current epoch.
  std::deque<Decision> decisions_;                               // They wait for the log.
  std::map<std::uint64_t, Flush> flushes_;                       // By PrepareFlushRequest::number.
  std::uint64_t last_flush_number_ = 0;
  // Of the last record that may have ended a lock of each member or departure.
  std::map<MemberId, LogSequence> holder_sequences_;
  MonotonicTime storage_error_time_ = kNever;  // When the current error began.
};

}  // namespace interlock
