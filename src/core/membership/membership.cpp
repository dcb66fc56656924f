// The inputs, timers and heartbeats of MembershipAgent.
#include "membership/membership.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "base/check.hpp"
#include "membership/membership_messages.hpp"

namespace interlock {
namespace {

constexpr int kLeaveTimeoutCount = 3;
// The delay between two proposers, and the first poll after a refusal, divide renewal_interval.
constexpr int kProposersPerInterval = 10;
constexpr int kFirstPollDivisor = 25;

// Returns the first time after `now` at which the wall clock is a multiple of `interval`. Members
// with synchronized clocks then send together, and one wake-up receives many heartbeats.
MonotonicTime get_next_aligned_time(MonotonicTime now, WallTime wall_time, Duration interval) {
  return now + interval - (wall_time.time_since_epoch() % interval + interval) % interval;
}

}  // namespace

MembershipAgent::MembershipAgent(const MembershipConfig& config, Outbox& outbox,
                                 std::vector<ControlRequest>& control_requests,
                                 MembershipListener& listener)
    : config_(config),
      outbox_(outbox),
      listener_(listener),
      channel_(control_requests, config.node, config.random_seed),
      heartbeats_(config.timing),
      join_policy_(config_, heartbeats_),
      fencer_(config.timing, channel_),
      disk_revision_(config.minimum_revision) {
  INTERLOCK_CHECK(config.node < kMaxNodeCount && config.timing.renewal_interval.count() > 0,
                  "node={} renewal_interval_ns={}", config.node,
                  config.timing.renewal_interval.count());
}

void MembershipAgent::advance_time(MonotonicTime now) {
  if (is_stopped()) {
    return;
  }
  observe_time(now);
  last_advance_time_ = now;
  if (now >= leave_deadline_) {
    stop(MemberState::left, "the disk did not confirm the leave; the members will evict this node");
    return;
  }
  if (now >= next_poll_time_) {
    exchange_disk_heartbeats(now);
    poll_interval_ *= 2;
    const bool continues = (peers_.get_refusing_nodes() & view_.nodes) != 0 &&
                           poll_interval_ < config_.timing.renewal_interval;
    next_poll_time_ = continues ? now + poll_interval_ : kNever;
  }
  if (now >= next_tick_time_) {
    run_tick(now);
  }
  run_pending_work(now);
}

void MembershipAgent::receive_control_reply(MonotonicTime now, const ControlReply& reply) {
  const std::optional<PendingControl> request = channel_.take_request(reply.id);
  if (is_stopped() || !request) {
    return;
  }
  observe_time(now);
  last_disk_reply_time_ = now;
  const bool has_failed = reply.outcome == ControlOutcome::unavailable;
  if (has_failed && state_ == MemberState::joining && !reply.bytes.empty()) {
    state_reason_ = "waiting for the disk service: " + reply.bytes;
  }
  if (reply.id == awaited_record_request_id_) {
    awaited_record_request_id_ = 0;
    next_record_request_time_ = has_failed ? now + config_.timing.renewal_interval / 2 : now;
  }
  if (reply.outcome == ControlOutcome::fenced) {
    stop_after_removal();
  } else if (reply.outcome == ControlOutcome::wrong_disk) {
    stop(MemberState::failed, fmt::format("the shared disk cannot be used: {}", reply.bytes));
  } else if (!has_failed) {
    dispatch_reply(now, *request, reply);
  } else if (request->operation == ControlOperation::fence) {
    fencer_.record_fence_failure(now, request->target);
  }
  run_pending_work(now);
}

void MembershipAgent::receive_message(MonotonicTime now, MemberId sender, MessageType type,
                                      std::string_view payload) {
  if (type == PeerHeartbeatMessage::kType) {
    decode<PeerHeartbeatMessage>(payload);
  } else if (type != RecordAnnouncementMessage::kType) {
    throw ProtocolError(fmt::format("unknown membership message type {}", type));
  } else if (!is_stopped()) {
    receive_announcement(now, payload);
  }
  record_peer_activity(now, sender);
}

void MembershipAgent::record_connection_refused(MonotonicTime now, MemberId peer) {
  if (is_stopped() || !view_.contains(peer) || peer == self_) {
    return;
  }
  observe_time(now);
  if (peers_.record_refusal(get_node(peer))) {
    poll_interval_ = config_.timing.renewal_interval / kFirstPollDivisor / 2 + Duration(1);
    next_poll_time_ = now;
    next_deadline_ = now;
  }
}

void MembershipAgent::leave(MonotonicTime now, bool needs_recovery) {
  if (is_stopped() || state_ == MemberState::leaving) {
    return;
  }
  observe_time(now);
  state_ = MemberState::leaving;
  leave_needs_recovery_ = needs_recovery;
  leave_deadline_ = now + kLeaveTimeoutCount * config_.timing.suspicion_timeout;
  run_pending_work(now);
}

void MembershipAgent::fail(std::string reason) {
  if (!is_stopped()) {
    stop(MemberState::failed, std::move(reason));
  }
}

void MembershipAgent::finish_departure(MonotonicTime now, MemberId member) {
  if (is_stopped() || !is_departure(member) ||
      std::count(finished_departures_.begin(), finished_departures_.end(), member) != 0) {
    return;
  }
  finished_departures_.push_back(member);
  // One swap then carries every departure that the caller finishes at this time.
  next_deadline_ = std::min(next_deadline_, now);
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
                      .unreachable_nodes = slot.silent_nodes & view_.nodes});
  });
  return health;
}

// Discards the evidence from before a pause of this node.
void MembershipAgent::observe_time(MonotonicTime now) {
  if (last_input_time_ != kNever && now - last_input_time_ > config_.timing.get_pause_threshold()) {
    peers_.exclude_pause(now, now - last_input_time_);
    heartbeats_.restart_observation();
    plan_evictions(now);
  }
  last_input_time_ = now;
}

void MembershipAgent::run_tick(MonotonicTime now) {
  const MembershipTiming& timing = config_.timing;
  const WallTime wall_time = get_wall_time(now);
  next_tick_time_ = get_next_aligned_time(now, wall_time, timing.renewal_interval);
  const bool is_peer_heartbeat_due = now >= next_peer_heartbeat_time_;
  if (is_peer_heartbeat_due) {
    next_peer_heartbeat_time_ =
        get_next_aligned_time(now, wall_time, timing.get_peer_heartbeat_interval());
    outbox_.broadcast(view_.nodes & ~get_node_bit(config_.node), PeerHeartbeatMessage{view_.epoch});
  }
  // A disk that has stopped answering gets requests at the lower rate of the peer heartbeats.
  if (is_peer_heartbeat_due || now - last_disk_reply_time_ < timing.suspicion_timeout) {
    exchange_disk_heartbeats(now);
  }
}

void MembershipAgent::exchange_disk_heartbeats(MonotonicTime now) {
  if (has_joined()) {
    ++heartbeat_sequence_;
    channel_.send_request(
        now, {.operation = ControlOperation::write_heartbeat, .bytes = encode(make_own_slot(now))});
  }
  channel_.send_request(now, {.operation = ControlOperation::read_heartbeats}, disk_revision_);
}

HeartbeatSlot MembershipAgent::make_own_slot(MonotonicTime now) const {
  return {.member = self_,
          .epoch = view_.epoch,
          .sequence = heartbeat_sequence_,
          .is_established = is_established_,
          .contacted_nodes = peers_.get_contacted_nodes(),
          .silent_nodes = get_silent_nodes(now, config_.timing.suspicion_timeout / 2),
          .timed_out_nodes = get_silent_nodes(now, config_.timing.suspicion_timeout),
          .refusing_nodes = peers_.get_refusing_nodes()};
}

void MembershipAgent::dispatch_reply(MonotonicTime now, const PendingControl& request,
                                     const ControlReply& reply) {
  if (request.operation == ControlOperation::write_heartbeat) {
    renewal_expiry_ = std::max(renewal_expiry_, request.send_time + config_.timing.lease_period);
  } else if (request.operation == ControlOperation::fence) {
    for (const MemberId member : fencer_.record_fence(now, request.target)) {
      listener_.handle_member_fenced(member);
    }
  } else if (reply.revision < request.minimum_revision) {
    stop(MemberState::failed,
         fmt::format("the shared disk {}: its membership record has revision {}, but this node has "
                     "seen revision {}",
                     reply.revision == 0 ? "is empty" : "is older than this node's view",
                     reply.revision, request.minimum_revision));
  } else {
    disk_revision_ = std::max(disk_revision_, reply.revision);
    if (request.operation == ControlOperation::read_heartbeats) {
      receive_heartbeats(now, request.send_time, reply);
    } else {
      receive_stored_record(now, reply);
    }
  }
}

void MembershipAgent::receive_heartbeats(MonotonicTime now, MonotonicTime send_time,
                                         const ControlReply& reply) {
  if (has_joined() && now >= renewal_expiry_) {
    heartbeats_.restart_observation();  // What stops this node's renewals may stop the others'.
  }
  heartbeats_.record_read(now, send_time, reply.heartbeats);
  if (has_joined()) {
    is_established_ = is_established_ || has_contacted_older_members();
    plan_evictions(now);
  }
}

bool MembershipAgent::has_contacted_older_members() const {
  bool has_contact = true;
  visit_nodes(view_.nodes, [&](NodeId node) {
    const HeartbeatSlot& slot = heartbeats_.get_slot(node);
    has_contact &=
        view_.members[node] >= self_ || ((peers_.get_contacted_nodes() & get_node_bit(node)) != 0 &&
                                         slot.epoch >= get_incarnation_number(self_) &&
                                         (slot.contacted_nodes & get_node_bit(config_.node)) != 0);
  });
  return has_contact;
}

void MembershipAgent::plan_evictions(MonotonicTime now) {
  eviction_plan_ =
      decide_evictions({now, config_.timing, view_, make_own_slot(now), heartbeats_, peers_});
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
    synchronize_record(now);
  }
  if (is_stopped()) {
    return;
  }
  // An expiry that has come stays due until advance_time() has seen it, since the caller looks at
  // are_departures_expired() only then.
  const auto get_future_time = [&](MonotonicTime time) {
    return time > last_advance_time_ ? time : kNever;
  };
  next_deadline_ = std::min({next_tick_time_, next_poll_time_, get_future_time(eviction_time_),
                             get_future_time(fencer_.get_expiry_time())});
}

void MembershipAgent::stop(MemberState state, std::string reason) {
  state_ = state;
  state_reason_ = std::move(reason);
  next_deadline_ = kNever;
  listener_.handle_stop();
}

}  // namespace interlock
