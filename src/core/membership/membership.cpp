#include "membership/membership.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "base/check.hpp"
#include "membership/event_text.hpp"
#include "membership/membership_messages.hpp"
#include "membership/record_changes.hpp"

namespace interlock {
namespace {

// The delay between two proposers divides renewal_interval.
constexpr int kProposersPerInterval = 10;

}  // namespace

MembershipAgent::MembershipAgent(const MembershipConfig& config, Outbox& outbox,
                                 std::vector<ControlRequest>& control_requests,
                                 MembershipListener& listener)
    : config_(config),
      timing_(config.timing),
      outbox_(outbox),
      listener_(listener),
      channel_(control_requests, config.node, config.random_seed),
      replica_(config_, channel_),
      lease_(config.timing.lease_period),
      heartbeats_(timing_),
      responses_(config_, view_, peers_, outbox),
      link_prober_(config_.node, timing_, view_, peers_, outbox),
      join_policy_(config_, timing_, heartbeats_, unfence_policy_),
      demotion_policy_(config_, view_, heartbeats_, responses_, outbox),
      fencer_(config.timing, heartbeats_, channel_) {
  INTERLOCK_CHECK(config.node < kMaxNodeCount && config.timing.renewal_interval.count() > 0,
                  "node={} renewal_interval_ns={}", config.node,
                  config.timing.renewal_interval.count());
}

void MembershipAgent::run_timers(MonotonicTime now) {
  if (is_stopped()) {
    return;
  }
  observe_time(now);
  last_advance_time_ = now;
  fencer_.acknowledge_expiries(now);
  if (now >= lifecycle_.get_leave_request().deadline) {
    stop(MemberState::left, "the disk did not confirm the leave; the members will evict this node");
    return;
  }
  if (schedule_.take_poll(now, (peers_.get_refusing_nodes() & view_.nodes) != 0)) {
    exchange_disk_heartbeats(now);
    // A refusal counts only at the members that this node still reaches.
    outbox_.broadcast(view_.nodes & ~peers_.get_refusing_nodes() & ~get_node_bit(config_.node),
                      PeerHeartbeatMessage{view_.epoch});
  }
  if (schedule_.take_peer_heartbeat(now)) {
    send_peer_heartbeats(now);
  }
  if (schedule_.take_tick(now)) {
    run_tick(now);
  }
  responses_.check_peers(now);
  run_pending_work(now);
}

void MembershipAgent::receive_control_reply(MonotonicTime now, const ControlReply& reply) {
  const std::optional<PendingControl> request = channel_.take_request(reply.id);
  if (is_stopped() || !request) {
    return;
  }
  observe_time(now);
  schedule_.record_disk_reply(now);
  const bool has_failed = reply.outcome == ControlOutcome::unavailable;
  if (has_failed && get_state() == MemberState::joining && !reply.bytes.empty()) {
    lifecycle_.set_wait_reason("waiting for the disk service: " + reply.bytes);
  }
  replica_.record_reply(now, reply);
  if (reply.outcome == ControlOutcome::fenced) {
    stop_after_removal();
  } else if (reply.outcome == ControlOutcome::wrong_disk) {
    stop(MemberState::failed, fmt::format("the shared disk cannot be used: {}", reply.bytes));
  } else if (!has_failed) {
    try {
      dispatch_reply(now, *request, reply);
    } catch (const WrongDiskError& error) {
      stop(MemberState::failed, error.what());
    }
  } else if (request->operation == ControlOperation::fence) {
    fencer_.record_fence_failure(now, request->target);
  }
  run_pending_work(now);
}

void MembershipAgent::receive_message(MonotonicTime now, MemberId sender, MessageType type,
                                      std::string_view payload) {
  if (type == PeerHeartbeatMessage::kType) {
    decode<PeerHeartbeatMessage>(payload);
  } else if (type > LinkProbeMessage::kType) {
    throw ProtocolError(fmt::format("unknown membership message type {}", type));
  } else if (is_stopped()) {
    return;
  } else if (type == RecordAnnouncementMessage::kType) {
    receive_announcement(now, payload);
  } else if (view_.contains(sender) && sender != get_self()) {
    receive_member_message(now, get_node(sender), type, payload);
  }
  record_peer_activity(now, sender);
}

void MembershipAgent::receive_announcement(MonotonicTime now, std::string_view payload) try {
  if (replica_.receive_announcement(payload)) {
    observe_time(now);
    apply_record(now);
    run_pending_work(now);
  }
} catch (const WrongDiskError& error) {
  stop(MemberState::failed, error.what());
}

void MembershipAgent::receive_member_message(MonotonicTime now, NodeId sender, MessageType type,
                                             std::string_view payload) {
  if (type == PingMessage::kType) {
    outbox_.send(sender, PongMessage{});
    return;
  }
  observe_time(now);
  if (type == PongMessage::kType) {
    responses_.receive_pong(now, sender);
  } else if (type == LinkProbeMessage::kType) {
    link_prober_.receive_probe(now, decode<LinkProbeMessage>(payload));
  } else {
    demotion_policy_.receive_report(now, sender, decode<ResponseReportMessage>(payload));
  }
  run_pending_work(now);
}

void MembershipAgent::record_connection_refused(MonotonicTime now, MemberId peer) {
  if (is_stopped() || !view_.contains(peer) || peer == get_self()) {
    return;
  }
  observe_time(now);
  if (peers_.record_refusal(now, get_node(peer))) {
    schedule_.begin_polls(now);
    next_deadline_ = now;
  }
}

void MembershipAgent::record_agent_result(MonotonicTime now, const AgentResult& result) {
  if (result.node == config_.node) {
    unfence_policy_.record_result(now, result);
  } else {
    host_fencer_.record_result(result);
  }
  next_deadline_ = std::min(next_deadline_, now);
}

void MembershipAgent::leave(MonotonicTime now, bool needs_recovery, bool may_still_write) {
  if (is_stopped() || get_state() == MemberState::leaving) {
    return;
  }
  observe_time(now);
  if (lifecycle_.get_phase() == LifecyclePhase::waiting) {
    return stop(MemberState::left, "this node stopped before it joined");
  }
  lifecycle_.begin_leave(
      {needs_recovery, may_still_write, now + config_.timing.get_leave_timeout()});
  run_pending_work(now);
}

void MembershipAgent::fail(std::string reason) {
  if (!is_stopped()) {
    stop(MemberState::failed, std::move(reason));
  }
}

void MembershipAgent::fence_self(std::string reason) {
  if (!is_stopped()) {
    stop(MemberState::fenced, std::move(reason));
  }
}

void MembershipAgent::finish_departure(MonotonicTime now, MemberId member) {
  if (is_stopped() || !view_.has_departure(member) ||
      std::count(finished_departures_.begin(), finished_departures_.end(), member) != 0) {
    return;
  }
  finished_departures_.push_back(member);
  // One swap then carries every departure that the caller finishes at this time.
  next_deadline_ = std::min(next_deadline_, now);
}

void MembershipAgent::mark_departure_repaired(MonotonicTime now, MemberId member) {
  if (!is_stopped() && std::ranges::count(repaired_departures_, member) == 0) {
    repaired_departures_.push_back(member);
    next_deadline_ = std::min(next_deadline_, now);
  }
}

void MembershipAgent::claim_recovery(MonotonicTime now, MemberId member) {
  if (!is_stopped() && std::ranges::count(claimed_departures_, member) == 0) {
    claimed_departures_.push_back(member);
    next_deadline_ = std::min(next_deadline_, now);
  }
}

void MembershipAgent::release_recovery(MonotonicTime now, MemberId member) {
  released_departures_.push_back(member);
  next_deadline_ = std::min(next_deadline_, now);
}

NodeMask MembershipAgent::get_nodes_with_running_handler() const {
  return select_nodes(view_.nodes_with_recovery_handler, [this](NodeId node) {
    return node == config_.node ? listener_.is_recovery_handler_running()
                                : !heartbeats_.get_slot(node).lacks_recovery_handler;
  });
}

bool MembershipAgent::are_departures_expired(MonotonicTime now) const {
  return now >= fencer_.get_expiry_time();
}

NodeMask MembershipAgent::get_silent_nodes(MonotonicTime now, Duration duration) const {
  return peers_.get_silent_nodes(now, view_.nodes & ~get_node_bit(config_.node), duration);
}

std::vector<MemberHealth> MembershipAgent::get_member_health(MonotonicTime now) const {
  std::vector<MemberHealth> health;
  visit_nodes(view_.nodes, [&](NodeId node) {
    const bool is_self = node == config_.node;
    const HeartbeatSlot slot = is_self ? make_own_slot(now) : heartbeats_.get_slot(node);
    health.push_back({.member = view_.members[node],
                      .peer_silence = is_self ? Duration::zero() : peers_.get_silence(now, node),
                      .heartbeat_age = heartbeats_.get_age(node),
                      .is_established = slot.is_established,
                      .refuses_connections = (peers_.get_refusing_nodes() >> node & 1) != 0,
                      .unreachable_nodes = slot.silent_nodes & view_.nodes,
                      .response_time = responses_.get_response_time(node),
                      .demotion_threshold = responses_.get_threshold(node)});
  });
  return health;
}

// Discards the evidence from before a pause of this node.
void MembershipAgent::observe_time(MonotonicTime now) {
  if (last_input_time_ != kNever && now - last_input_time_ > timing_.get_pause_threshold()) {
    peers_.exclude_pause(now, now - last_input_time_);
    heartbeats_.restart_observation();
    plan_evictions(now);
  } else if (has_joined()) {
    lease_.record_running_time(last_input_time_, now);
  }
  last_input_time_ = now;
}

void MembershipAgent::send_peer_heartbeats(MonotonicTime now) {
  const NodeMask peer_nodes = view_.nodes & ~get_node_bit(config_.node);
  const NodeMask pinged_nodes = responses_.send_pings(now, peer_nodes);
  outbox_.broadcast(peer_nodes & ~pinged_nodes, PeerHeartbeatMessage{view_.epoch});
}

void MembershipAgent::run_tick(MonotonicTime now) {
  link_prober_.check_links(now);
  if (schedule_.take_disk_exchange(now)) {
    exchange_disk_heartbeats(now);
  }
}

void MembershipAgent::exchange_disk_heartbeats(MonotonicTime now) {
  if (has_joined()) {
    ++heartbeat_sequence_;
    channel_.send_request(
        now, {.operation = ControlOperation::write_heartbeat, .bytes = encode(make_own_slot(now))});
  }
  channel_.send_request(now, {.operation = ControlOperation::read_heartbeats},
                        replica_.get_disk_revision());
}

HeartbeatSlot MembershipAgent::make_own_slot(MonotonicTime now) const {
  return {.member = get_self(),
          .epoch = view_.epoch,
          .sequence = heartbeat_sequence_,
          .is_established = lifecycle_.is_established(),
          .contacted_nodes = peers_.get_contacted_nodes(),
          .silent_nodes = get_silent_nodes(now, timing_.suspicion_timeout / 2),
          .timed_out_nodes = get_silent_nodes(now, timing_.suspicion_timeout),
          .refusing_nodes = peers_.get_refusing_nodes(),
          .lapsed_duration = lease_.get_lapsed_duration(),
          .lacks_recovery_handler = !listener_.is_recovery_handler_running()};
}

void MembershipAgent::dispatch_reply(MonotonicTime now, const PendingControl& request,
                                     const ControlReply& reply) {
  if (request.operation == ControlOperation::write_heartbeat) {
    detect_own_lapse(now);
    lease_.record_renewal(now, request.send_time);
  } else if (request.operation == ControlOperation::fence) {
    for (const MemberId member : fencer_.record_fence(now, request.target, reply.renewal_age,
                                                      replica_.get_disk_revision())) {
      listener_.handle_member_fenced(member);
    }
  } else {
    replica_.observe_disk_revision(request, reply);
    if (request.operation == ControlOperation::read_heartbeats) {
      receive_heartbeats(now, request.send_time, reply);
    } else if (replica_.receive_stored_record(reply)) {
      apply_record(now);
    }
    if (!is_stopped() && reply.revision <= replica_.get_revision()) {
      listener_.handle_view_confirmation(request.send_time);
    }
  }
}

void MembershipAgent::detect_own_lapse(MonotonicTime now) {
  if (lease_.is_renewal_interrupted(now, timing_.get_outage_threshold())) {
    heartbeats_.record_own_lapse();
    peers_.record_own_lapse();
  }
}

void MembershipAgent::receive_heartbeats(MonotonicTime now, MonotonicTime send_time,
                                         const ControlReply& reply) {
  if (has_joined() && (!lease_.is_valid(now) ||
                       lease_.is_renewal_interrupted(now, timing_.get_outage_threshold()))) {
    heartbeats_.restart_observation();  // What stops this node's renewals may stop the others'.
  }
  detect_own_lapse(now);  // This reply may precede that of the first renewal.
  heartbeats_.record_read(now, send_time, reply.heartbeats);
  fencer_.record_read(now, reply);
  join_policy_.record_disk_read(now, send_time);
  if (has_joined()) {
    if (!lifecycle_.is_established() && has_contacted_older_members()) {
      lifecycle_.mark_established();
    }
    heartbeats_.detect_shared_outage(now, view_.nodes & ~get_node_bit(config_.node), peers_);
    plan_evictions(now);
  }
}

bool MembershipAgent::has_contacted_older_members() const {
  bool has_contact = true;
  visit_nodes(view_.nodes, [&](NodeId node) {
    const HeartbeatSlot& slot = heartbeats_.get_slot(node);
    has_contact &= view_.members[node] >= get_self() ||
                   ((peers_.get_contacted_nodes() & get_node_bit(node)) != 0 &&
                    slot.epoch >= get_incarnation_number(get_self()) &&
                    (slot.contacted_nodes & get_node_bit(config_.node)) != 0);
  });
  return has_contact;
}

void MembershipAgent::plan_evictions(MonotonicTime now) {
  eviction_plan_ = decide_evictions(
      {now, timing_, view_, make_own_slot(now), heartbeats_, peers_, lease_.get_renewal_latency()});
  if (eviction_plan_.evictions.empty()) {
    eviction_time_ = kNever;
    return;
  }
  const Duration delay =
      config_.timing.renewal_interval * eviction_plan_.proposer_rank / kProposersPerInterval;
  eviction_time_ = std::min(eviction_time_, now + delay);
}

// Retries have no timers of their own: the next tick runs them.
void MembershipAgent::run_pending_work(MonotonicTime now) {
  if (!is_stopped()) {
    fencer_.send_fences(now);
    demotion_policy_.update_reports(now);
    propose_change(now);
  }
  if (is_stopped()) {
    return;
  }
  // An expiry that has come stays due until run_timers() has seen it, since the caller looks at
  // are_departures_expired() only then.
  next_deadline_ = std::min({schedule_.get_next_deadline(),
                             eviction_time_ > last_advance_time_ ? eviction_time_ : kNever,
                             fencer_.get_next_deadline()});
}

void MembershipAgent::stop(MemberState state, std::string reason) {
  lifecycle_.stop(state, std::move(reason));
  next_deadline_ = kNever;
  listener_.handle_stop();
}

void MembershipAgent::apply_record(MonotonicTime now) {
  const MembershipRecord& record = get_record();
  timing_ = get_highest_timing(config_.timing, record.timing);
  const MemberEntry* entry = record.find_member(config_.node);
  const bool is_own_entry = entry != nullptr && lifecycle_.get_phase() != LifecyclePhase::waiting &&
                            entry->join_token == config_.random_seed &&
                            (!has_joined() || entry->id == get_self());
  if (is_own_entry) {
    install_view(now);
  } else if (has_joined()) {
    stop_after_removal();
  } else {
    for (const MemberEntry& member : record.members) {
      heartbeats_.track_member(get_node(member.id), member.id);
    }
  }
}

void MembershipAgent::install_view(MonotonicTime now) {
  const View previous_view = std::exchange(view_, get_record().make_view());
  outbox_.set_protocol_version(view_.protocol_version);
  visit_nodes(previous_view.nodes | view_.nodes, [&](NodeId node) {
    if (view_.members[node] != previous_view.members[node]) {
      outbox_.discard_bytes(node);
      peers_.reset_node(now, node);
      heartbeats_.track_member(node, view_.members[node]);
    }
  });
  demotion_count_ +=
      std::popcount(previous_view.get_serving_nodes() & get_delayed_nodes(get_record()));
  responses_.install_view(now, previous_view,
                          get_record().get_demoted_nodes(DemotionCause::unresponsive));
  demotion_policy_.install_view(now, previous_view);
  replica_.announce_record(outbox_, view_.nodes);
  const bool is_join = !has_joined();
  lifecycle_.record_own_entry(view_.members[config_.node],
                              get_record().find_member(config_.node)->is_provisional);
  if (is_join) {
    channel_.set_issuer(get_self());
    if (view_.nodes == get_node_bit(config_.node)) {
      lifecycle_.mark_established();
    }
    heartbeats_.record_own_join();
    exchange_disk_heartbeats(now);
  }
  fencer_.set_departures(now, get_record());
  host_fencer_.install_record(now, get_record(), get_self());
  claimed_departures_.clear();
  std::erase_if(released_departures_, [&](MemberId member) {
    const auto departure = std::ranges::find(view_.departures, member, &Departure::member);
    return departure == view_.departures.end() || departure->recoverer != get_self();
  });
  std::erase_if(finished_departures_,
                [&](MemberId member) { return !view_.has_departure(member); });
  std::erase_if(repaired_departures_, [&](MemberId member) {
    const auto departure = std::ranges::find(view_.departures, member, &Departure::member);
    return departure == view_.departures.end() || departure->is_repaired;
  });
  if (view_.epoch != previous_view.epoch) {
    eviction_time_ = kNever;
    plan_evictions(now);
  }
  // Within an epoch the view changes only by losing or repairing departures.
  if (view_.epoch != previous_view.epoch ||
      !std::ranges::equal(view_.departures, previous_view.departures, {}, &Departure::is_repaired,
                          &Departure::is_repaired)) {
    listener_.handle_view_change(previous_view);
  }
}

void MembershipAgent::stop_after_removal() {
  if (get_state() == MemberState::leaving) {
    replica_.announce_record(outbox_, view_.nodes & get_record().get_member_nodes());
    stop(MemberState::left, "this node left the cluster");
    return;
  }
  const std::vector<MembershipEvent>& events = get_record().events;
  const auto event = std::find_if(events.begin(), events.end(), [&](auto& entry) {
    return entry.member == get_self() && entry.type == MembershipEventType::evicted;
  });
  stop(MemberState::fenced,
       event != get_record().events.end()
           ? describe_membership_event(*event)
           : fmt::format("node {} (incarnation {}) was evicted; `interlock events` shows the cause",
                         config_.node, get_incarnation_number(get_self())));
}

void MembershipAgent::propose_change(MonotonicTime now) {
  if (!replica_.synchronize_record(now)) {
    return;
  }
  auto fences =
      get_state() == MemberState::member
          ? host_fencer_.propose_change(now, get_record(), get_self(), lease_.is_valid(now))
          : std::nullopt;
  if (fences) {
    MembershipRecord proposal = get_record();
    proposal.host_fences = std::move(*fences);
    replica_.swap_record(now, proposal);
  } else if (const auto proposal = has_joined() ? propose_member_change(now) : propose_join(now)) {
    replica_.swap_record(now, *proposal,
                         get_state() == MemberState::member && eviction_plan_.needs_path_check);
  }
}

std::optional<MembershipRecord> MembershipAgent::propose_join(MonotonicTime now) {
  JoinDecision decision = join_policy_.decide_join(now, get_record());
  if (decision.action == JoinAction::fail) {
    stop(MemberState::failed, std::move(decision.reason));
    return std::nullopt;
  }
  if (decision.action == JoinAction::wait) {
    lifecycle_.set_wait_reason(std::move(decision.reason));
    return std::nullopt;
  }
  MembershipRecord proposal = get_record();
  if (decision.action == JoinAction::evict_previous) {
    lifecycle_.set_wait_reason(std::move(decision.reason));
    const Eviction eviction{
        proposal.find_member(config_.node)->id,
        {.cause = EvictionCause::restarted, .heartbeat_age = heartbeats_.get_age(config_.node)}};
    evict_members(proposal, {&eviction, 1}, eviction.member, get_wall_time(now));
    return proposal;
  }
  lifecycle_.set_wait_reason(
      "waiting for the disk service to commit the join; if this lasts, check the path's MTU");
  lifecycle_.record_join_proposal();
  add_member(proposal, config_, heartbeats_.get_age(config_.node), get_wall_time(now));
  unfence_policy_.store_host_label(proposal);
  return proposal;
}

std::optional<MembershipRecord> MembershipAgent::propose_member_change(MonotonicTime now) const {
  const bool is_leaving = get_state() == MemberState::leaving;
  const bool is_eviction_due = now >= eviction_time_ && heartbeats_.is_current(now);
  const std::optional<Demotion> demotion = demotion_policy_.decide_demotion(get_record());
  const NodeMask promoted_nodes = demotion_policy_.decide_promotions(now, get_record());
  // Without a lease the swap could take effect long after its reason has ended.
  const bool is_role_change_due = (demotion || promoted_nodes != 0) && lease_.is_valid(now);
  const bool is_epoch_obsolete =
      get_record().epoch == obsolete_epoch_ && has_spare_epoch(get_record());
  const bool ends_provisional_state = lifecycle_.get_phase() == LifecyclePhase::requesting_lease &&
                                      has_room_for_departure(get_record());
  const NodeMask node_bit = get_node_bit(config_.node);
  const bool begins_retirement = can_retire() && (view_.retiring_nodes & node_bit) == 0 &&
                                 view_.departures.empty() &&
                                 !demotion_policy_.has_silent_demoted_member();
  const bool ends_drain =
      get_record().epoch == retired_epoch_ && (get_record().drained_nodes & node_bit) != 0;
  const bool changes_retirement =
      (begins_retirement || ends_drain) && has_spare_epoch(get_record());
  if (!is_leaving && !changes_retirement && !is_epoch_obsolete && !ends_provisional_state &&
      released_departures_.empty() && !is_eviction_due && !is_role_change_due &&
      finished_departures_.empty() && repaired_departures_.empty() && claimed_departures_.empty()) {
    return std::nullopt;
  }
  MembershipRecord proposal = get_record();
  for (Departure& departure : proposal.departures) {
    if (std::ranges::count(claimed_departures_, departure.member) != 0) {
      departure.recoverer = get_self();
    } else if (is_releasing_recovery(departure.member)) {
      departure.recoverer = MemberId::none;
    }
    departure.is_repaired |= std::ranges::count(repaired_departures_, departure.member) != 0;
  }
  for (MemberEntry& entry : proposal.members) {
    entry.is_provisional &= !(ends_provisional_state && entry.id == get_self());
  }
  for (const MemberId member : finished_departures_) {
    remove_departure(proposal, member, get_self(), fencer_.get_phases(now, member));
  }
  if (is_leaving) {
    const LeaveRequest& request = lifecycle_.get_leave_request();
    remove_leaving_member(proposal, get_self(), request.needs_recovery, request.may_still_write,
                          get_wall_time(now));
  } else if (is_eviction_due) {
    evict_members(proposal, eviction_plan_.evictions, get_self(), get_wall_time(now));
  } else if (is_role_change_due && demotion) {
    demote_member(proposal, *demotion, get_self(), get_wall_time(now));
  } else if (is_role_change_due) {
    promote_members(proposal, promoted_nodes, get_self(), get_wall_time(now));
  } else if (changes_retirement) {
    set_retirement(proposal, config_.node, begins_retirement, get_wall_time(now));
  } else if (is_epoch_obsolete) {
    ++proposal.epoch;
  }
  return proposal;
}

}  // namespace interlock
