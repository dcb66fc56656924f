// Records what the applications do and are told, and checks the promises at each step. It knows
// nothing of the engine. Every method may throw Violation. Not thread-safe.
#pragma once

#include <memory>
#include <string_view>
#include <vector>

#include "simulator/checks/checker.hpp"
#include "simulator/checks/orphan_model.hpp"

namespace interlock::simulator {

class History {
 public:
  History(const Scheduler& scheduler, const ModelOptions& options);

  TransactionNumber allocate_transaction() { return ++transaction_count_; }
  Lock& record_request(MemberId owner, TransactionNumber transaction, std::string_view name,
                       Mode mode, const RequestOptions& options = {}, bool is_adoption = false,
                       const KeyRange& range = {});
  // Follows record_request() of `lock`, which waits for the grant of `predecessor`.
  void record_predecessor(Lock& lock, Lock& predecessor);
  void record_conversion(Lock& lock, Mode mode, const RequestOptions& options = {},
                         bool invalidates_value = false);
  // The pending request, if there is one, must now fail with `cancelled`.
  void record_cancel(Lock& lock);
  // Includes a cancel.
  void record_release(Lock& lock, bool invalidates_value = false);
  // For a persistent lock above NL. Includes a cancel.
  void record_orphaning(Lock& lock);
  void record_acknowledgement(const Lock& lock);
  void record_attachment(Lock& lock, TransactionNumber transaction);
  // The lock keeps its mode, but is on no deadlock cycle until the next record_attachment().
  void record_lowering(Lock& lock);

  // Does nothing unless `lock` has a request whose position is not recorded yet.
  void record_position(Lock& lock, std::uint64_t sequence);
  // Records the `queued` event, and also the position if that is new.
  void record_queued(Lock& lock, std::uint64_t sequence);
  // Only the deadlock oracle uses this: a request whose grant is in flight waits for nothing.
  void record_sent_grant(Lock& lock, MemberId master);
  // Whether the lock's owner has a grant that it cannot deliver yet.
  void record_accepted_grant(Lock& lock, bool is_accepted);
  // These two precede record_grant(). The lock takes over a persistent lock of `transaction`.
  void record_adoption(Lock& lock, TransactionNumber transaction);
  void record_token(Lock& lock, FencingToken token);
  void record_grant(Lock& lock, Mode mode, const std::optional<ValueBlock>& value = {});
  void record_failure(Lock& lock, StatusCode status, RetryCause cause = RetryCause::none);
  void record_prefetch(MemberId member, std::string_view name);
  void record_notice(const Lock& lock, Mode blocked_mode);

  void record_view(MemberId installer, std::uint32_t epoch, const std::vector<MemberId>& members);
  // `member` joined, was demoted or was promoted in `epoch`.
  void record_role(MemberId member, std::uint32_t epoch, bool is_demoted);
  void record_protocol_version(MemberId member, std::uint32_t version) {
    get_member(member).protocol_version = version;
  }
  void record_term_change(MemberId member) {
    get_member(member).term_start_time = scheduler_.get_time();
  }
  void record_eviction(MemberId member);
  void record_lease_lapse(MemberId member);
  void record_renewal(MemberId member);
  // The lease starts no later than `time`, which has passed.
  void record_renewal(MemberId member, TrueTime time) {
    const std::optional<TrueTime> previous_time = get_member(member).renewal_time;
    record_renewal(member);
    get_member(member).renewal_time = std::max(previous_time.value_or(time), time);
  }
  void record_fence(MemberId member);
  void record_pause(MemberId member, bool is_paused);
  void record_leave(MemberId member);
  void record_exit(MemberId member);
  // The result records a refusal of that call.
  std::function<void()> record_retained_release(MemberId owner, std::string_view name);
  OrphanQuery& record_orphan_query(MemberId caller, OrphanQuery query);
  void record_orphan_answer(OrphanQuery& query, StatusCode status,
                            const std::vector<ReportedOrphan>& orphans);
  // Checks the answer to a query of `name` that was submitted at `submission_step`.
  void record_query_answer(std::string_view name, Step submission_step,
                           std::vector<LockDetails> locks);
  void record_recovery(MemberId member);

  // To be called periodically.
  void check_deadlines(bool is_converged);

  bool may_have_orphan() const { return orphans_.may_have_orphan(); }
  FaultLog& get_faults() { return model_.faults; }
  const Model& get_model() const { return model_; }

 private:
  template <typename Method, typename... Arguments>
  void notify_checkers(Method method, const Arguments&... arguments) {
    for (const auto& checker : checkers_) {
      ((*checker).*method)(arguments...);
    }
  }

  void begin_step();
  bool may_have_expired(const Request& request) const;
  Member& get_member(MemberId id);
  Resource& get_resource(std::string_view name);
  Request& submit_request(Lock& lock, RequestKind kind, Mode mode, const RequestOptions& options);
  void change_held_mode(Lock& lock, std::optional<Mode> mode);
  void end_hold(Lock& lock, bool invalidates_value);
  void resume_successor(const Lock& lock, bool is_granted);
  void end_request(Lock& lock);
  void end_departed_lock(Lock& lock, bool is_adopted);
  void finish_change(Resource& resource);
  void record_departure();
  void record_master_end();
  // The visitor may change the lock.
  void visit_locks(const std::function<void(Lock&)>& visit);

  const Scheduler& scheduler_;
  Model model_;
  OrphanModel orphans_{model_};
  std::map<std::string, Resource*, std::less<>> resources_by_name_;
  std::vector<std::unique_ptr<Checker>> checkers_;
  TransactionNumber transaction_count_ = 0;
  std::uint32_t stable_epoch_ = 0;  // When the cluster was last stable.
  bool has_recent_departure_ = false;
  bool has_recent_failure_ = false;
  bool has_recent_fence_ = false;
};

}  // namespace interlock::simulator
