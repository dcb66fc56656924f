// One incarnation's membership: joining, the lease, failure detection, demotion, eviction and
// leaving. Deterministic and free of I/O.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "membership/control_channel.hpp"
#include "membership/demotion_policy.hpp"
#include "membership/departure_fencer.hpp"
#include "membership/eviction_policy.hpp"
#include "membership/heartbeat_monitor.hpp"
#include "membership/heartbeat_schedule.hpp"
#include "membership/host_fencer.hpp"
#include "membership/join_policy.hpp"
#include "membership/lease.hpp"
#include "membership/lifecycle.hpp"
#include "membership/link_prober.hpp"
#include "membership/membership_config.hpp"
#include "membership/membership_record.hpp"
#include "membership/peer_monitor.hpp"
#include "membership/record_replica.hpp"
#include "membership/response_monitor.hpp"
#include "protocol/disk_control.hpp"
#include "protocol/outbox.hpp"
#include "protocol/view.hpp"

namespace interlock {

// Called from inside the methods of MembershipAgent, and must not call those that change it.
class MembershipListener {
 public:
  virtual ~MembershipListener() = default;

  // get_view() changed, and still contains this incarnation. The agent has already discarded the
  // outbox of each node whose incarnation changed, and announced the record to every other member.
  // So a receiver always installs a view before it reads a message that was sent in that view.
  virtual void handle_view_change(const View& previous_view) = 0;
  // At `time`, the disk had no later view than this node has now.
  virtual void handle_view_confirmation(MonotonicTime /*time*/) {}
  // `member` is durably fenced. Once for each departure that is not graceful.
  virtual void handle_member_fenced(MemberId member) = 0;
  // get_state() became final.
  virtual void handle_stop() = 0;
  virtual bool is_recovery_handler_running() const { return true; }
};

// One member, as this node sees it.
struct MemberHealth {
  MemberId member = MemberId::none;
  Duration peer_silence{};      // Since its last message.
  Duration heartbeat_age{};     // Counts only time in which this node's renewals succeeded.
  bool is_established = false;  // It has exchanged messages with every older member.
  bool refuses_connections = false;
  NodeMask unreachable_nodes = 0;  // Those that it reports silent for half of suspicion_timeout.
  Duration response_time{};        // See ResponseMonitor.
  Duration demotion_threshold{};
  UnknownFields unknown_fields;
};

// Renewals and peer heartbeats leave only from run_timers(), so they stop when the engine hangs.
// Each change is recomputed from the newest record until a record shows it, so a swap whose outcome
// is unknown is simply repeated.
// Not thread-safe. The argument `now` must not decrease between calls.
class MembershipAgent {
 public:
  // Appends disk operations to `control_requests`. The first run_timers() starts the join.
  MembershipAgent(const MembershipConfig& config, Outbox& outbox,
                  std::vector<ControlRequest>& control_requests, MembershipListener& listener);
  MembershipAgent(const MembershipAgent&) = delete;
  MembershipAgent& operator=(const MembershipAgent&) = delete;

  void run_timers(MonotonicTime now);
  MonotonicTime get_next_deadline() const {
    return is_stopped() ? kNever : std::min(next_deadline_, responses_.get_next_deadline());
  }
  void receive_control_reply(MonotonicTime now, const ControlReply& reply);
  // Takes the membership message types, from any sender, member or not. Throws ProtocolError.
  void receive_message(MonotonicTime now, MemberId sender, MessageType type,
                       std::string_view payload);
  // Messages of any type arrived from the member `sender`.
  void record_peer_activity(MonotonicTime now, MemberId sender) {
    if (view_.contains(sender)) {
      peers_.record_activity(now, get_node(sender));
      outbox_.record_input(get_node(sender));
    }
  }
  // The port of `peer` refused a connection.
  void record_connection_refused(MonotonicTime now, MemberId peer);
  // The driver probes these members for a node that waits to rejoin, and reports each result. The
  // next tick acts on it.
  std::vector<ProbeRequest> take_probe_requests() { return join_policy_.take_probe_requests(); }
  void record_probe_result(MemberId member, bool is_reachable) {
    join_policy_.record_probe_result(member, is_reachable);
  }
  // The driver runs these fence agents, and reports each result.
  std::vector<AgentRequest> take_agent_requests() { return std::exchange(agent_requests_, {}); }
  void record_agent_result(MonotonicTime now, const AgentResult& result);

  // Ends the lease at once, and commits a graceful departure. If the disk does not answer within
  // 3 * suspicion_timeout the state becomes `left` anyway, and the other members evict this one.
  // With `may_still_write`, which requires `needs_recovery`, a member runs the fence agent.
  void leave(MonotonicTime now, bool needs_recovery, bool may_still_write);
  // Enters the state `failed` at once. The other members evict this one.
  void fail(std::string reason);
  // The same, but a new incarnation may join.
  void fence_self(std::string reason);
  // Removes the departure of `member` from the record, retrying until it is gone. Idempotent.
  void finish_departure(MonotonicTime now, MemberId member);
  // The same for Departure::is_repaired.
  void mark_departure_repaired(MonotonicTime now, MemberId member);
  // Proposes this node as the recoverer of `member`. Any other change of the record drops the
  // claim.
  void claim_recovery(MonotonicTime now, MemberId member);
  // Ends this node's claim, retrying until the record shows that.
  void release_recovery(MonotonicTime now, MemberId member);
  bool is_releasing_recovery(MemberId member) const {
    return std::ranges::count(released_departures_, member) != 0;
  }
  // Those of View::nodes_with_recovery_handler whose handler was running at their last renewal.
  NodeMask get_nodes_with_running_handler() const;
  // Ends this member's provisional state, if the record has room for its departure.
  void request_lease() { lifecycle_.request_lease(); }
  // See DemotionPolicy::set_replicated_nodes().
  void set_replicated_nodes(NodeMask nodes) { demotion_policy_.set_replicated_nodes(nodes); }
  // Makes the next tick end the current epoch, even if no member or role changes.
  void request_new_epoch() { obsolete_epoch_ = view_.epoch; }
  // Makes this member retire, as soon as the shards that move would not be frozen.
  void request_retirement() { is_retirement_requested_ = true; }
  void withdraw_retirement_request() { is_retirement_requested_ = false; }
  // Whether that has been requested, and another member can take this one's shards.
  bool can_retire() const {
    return is_retirement_requested_ && !view_.is_demoted(config_.node) &&
           (view_.get_directory_nodes() & ~get_node_bit(config_.node)) != 0 &&
           (view_.retiring_nodes != 0 || !get_record().find_member(config_.node)->is_retiring);
  }
  // This member has handed everything over in the current epoch.
  void finish_retirement() { retired_epoch_ = view_.epoch; }

  MemberState get_state() const { return lifecycle_.get_state(); }
  // Why the node has not joined yet, or why it stopped.
  const std::string& get_state_reason() const { return lifecycle_.get_reason(); }
  // See JoinPolicy::get_required_duration().
  Duration get_required_join_duration() const { return join_policy_.get_required_duration(); }
  // MemberId::none until the join is committed.
  MemberId get_self() const { return lifecycle_.get_self(); }
  // The reference stays valid for the agent's lifetime.
  const View& get_view() const { return view_; }
  std::uint64_t get_record_revision() const {
    return std::max(replica_.get_revision(), config_.minimum_revision);
  }
  // Grants may be handed over strictly before this time.
  MonotonicTime get_lease_expiry() const {
    return lifecycle_.get_phase() == LifecyclePhase::leased ? lease_.get_expiry() : MonotonicTime{};
  }
  // Whether no member can have waited out this one's lease. Unlike that lease, it also holds for a
  // provisional member.
  bool has_valid_renewal(MonotonicTime now) const { return lease_.is_valid(now); }
  StorageFence get_storage_fence(MemberId member) const {
    return fencer_.get_storage_fence(member);
  }
  // Whether this node has fenced every departure of the view, and has since waited out the lease
  // of each one that is not graceful. get_next_deadline() covers the moment when that becomes true.
  bool are_departures_expired(MonotonicTime now) const;
  // The same for the one departure `member`.
  bool is_departure_expired(MonotonicTime now, MemberId member) const {
    return now >= fencer_.get_expiry_time(member);
  }
  // The members from which nothing has arrived for at least `duration`.
  NodeMask get_silent_nodes(MonotonicTime now, Duration duration) const;
  // Whether a demoted member still answers much later than the others.
  bool has_slow_demoted_member() const {
    return (responses_.get_currently_slow_nodes() & view_.demoted_nodes) != 0;
  }
  // The automatic demotions of any member that this incarnation has seen.
  std::uint64_t get_demotion_count() const { return demotion_count_; }
  // The newest record. Its events may lag by one renewal_interval.
  // Whether no write of the departed `member` can follow this node's later access to the lock log.
  bool is_excluded_from_log(MemberId member) const {
    return get_storage_fence(member).is_durable &&
           !(config_.is_log_fenced_by_agents && awaits_host_fence(get_record(), member));
  }
  const MembershipRecord& get_record() const { return replica_.get_record(); }
  // One entry for each member of the view, this one included, in node order.
  std::vector<MemberHealth> get_member_health(MonotonicTime now) const;

 private:
  bool is_stopped() const { return lifecycle_.is_stopped(); }
  bool has_joined() const { return get_self() != MemberId::none; }
  void observe_time(MonotonicTime now);
  void send_peer_heartbeats(MonotonicTime now);
  void run_tick(MonotonicTime now);
  void exchange_disk_heartbeats(MonotonicTime now);
  HeartbeatSlot make_own_slot(MonotonicTime now) const;
  void receive_announcement(MonotonicTime now, std::string_view payload);
  void receive_member_message(MonotonicTime now, NodeId sender, MessageType type,
                              std::string_view payload);
  // Throws WrongDiskError.
  void dispatch_reply(MonotonicTime now, const PendingControl& request, const ControlReply& reply);
  void detect_own_lapse(MonotonicTime now);
  void receive_heartbeats(MonotonicTime now, MonotonicTime send_time, const ControlReply& reply);
  bool has_contacted_older_members() const;
  void plan_evictions(MonotonicTime now);
  void run_pending_work(MonotonicTime now);
  void stop(MemberState state, std::string reason);
  void apply_record(MonotonicTime now);
  void install_view(MonotonicTime now);
  void stop_after_removal();
  void propose_change(MonotonicTime now);
  std::optional<MembershipRecord> propose_join(MonotonicTime now);
  std::optional<MembershipRecord> propose_member_change(MonotonicTime now) const;

  WallTime get_wall_time(MonotonicTime now) const {
    return WallTime(now.time_since_epoch() + config_.wall_clock_offset);
  }

  const MembershipConfig config_;
  MembershipTiming timing_;  // The highest values of this node and the members.
  Outbox& outbox_;
  MembershipListener& listener_;
  ControlChannel channel_;
  RecordReplica replica_;
  Lease lease_;
  PeerMonitor peers_;
  HeartbeatMonitor heartbeats_;
  ResponseMonitor responses_;
  LinkProber link_prober_;
  std::vector<AgentRequest> agent_requests_;
  HostFencer host_fencer_{config_, agent_requests_};
  UnfencePolicy unfence_policy_{config_, agent_requests_};
  JoinPolicy join_policy_;
  DemotionPolicy demotion_policy_;
  DepartureFencer fencer_;

  Lifecycle lifecycle_;
  HeartbeatSchedule schedule_{config_};
  View view_;

  EvictionPlan eviction_plan_;
  MonotonicTime eviction_time_ = kNever;  // When this node's turn to propose the plan comes.
  std::vector<MemberId> claimed_departures_;
  std::vector<MemberId> released_departures_;
  std::vector<MemberId> repaired_departures_;
  std::vector<MemberId> finished_departures_;
  bool is_retirement_requested_ = false;
  std::uint32_t retired_epoch_ = 0;
  std::uint32_t obsolete_epoch_ = 0;

  std::uint64_t demotion_count_ = 0;
  std::uint64_t heartbeat_sequence_ = 0;
  MonotonicTime last_input_time_ = kNever;
  MonotonicTime last_advance_time_;
  MonotonicTime next_deadline_;
};

}  // namespace interlock
