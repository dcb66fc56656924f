#include "recovery/rebuild.hpp"

#include <algorithm>

namespace interlock {

void Rebuild::begin_epoch(bool has_lost_member) {
  if (is_complete()) {
    start_time_ = context_.now;
  }
  phase_ = RebuildPhase::flushing;
  flushed_nodes_ = registered_nodes_ = restored_nodes_ = 0;
  has_reported_registration_ = has_reported_restoration_ = false;
  unregistered_shards_.reset();
  registration_cursor_.reset();

  roles_.requester.begin_rebuild();
  roles_.master.install_view(has_lost_member);
  roles_.master.get_resources().set_erasure_allowed(false);
  context_.outbox.broadcast(
      context_.view.nodes,
      FlushMarkerMessage{context_.view.epoch, roles_.directory.install_view(),
                         roles_.requester.get_answer_handler().get_highest_sequence()});
}

void Rebuild::handle(MemberId sender, const FlushMarkerMessage& message) {
  if (message.epoch != context_.view.epoch) {
    return;
  }
  for (const ShardId shard : message.unregistered_shards) {
    if (shard >= kShardCount) {
      throw ProtocolError(fmt::format("a flush marker names shard={}", shard));
    }
    unregistered_shards_.set(shard);
  }
  roles_.master.reserve_sequences(message.highest_sequence);
  flushed_nodes_ |= get_node_bit(get_node(sender));
}

void Rebuild::handle(MemberId sender, const RegistrationDoneMessage& message) {
  registered_nodes_ |= message.epoch == context_.view.epoch ? get_node_bit(get_node(sender)) : 0;
}

void Rebuild::handle(MemberId sender, const RestorationDoneMessage& message) {
  restored_nodes_ |= message.epoch == context_.view.epoch ? get_node_bit(get_node(sender)) : 0;
}

RebuildProgress Rebuild::get_progress() const {
  NodeMask finished_nodes = context_.view.nodes;
  if (phase_ == RebuildPhase::flushing) {
    finished_nodes = flushed_nodes_;
  } else if (phase_ == RebuildPhase::registering) {
    finished_nodes = registered_nodes_;
  } else if (phase_ == RebuildPhase::restoring) {
    finished_nodes = restored_nodes_;
  }
  return {phase_, context_.view.nodes & ~finished_nodes, start_time_};
}

bool Rebuild::is_phase_finished() const {
  switch (phase_) {
    case RebuildPhase::fencing:
      return membership_.are_departures_expired(context_.now);
    case RebuildPhase::recovering:
      return context_.view.departures.empty();
    case RebuildPhase::resuming:
      return !roles_.master.has_background_work();
    default:
      return get_progress().awaited_nodes == 0;
  }
}

void Rebuild::update_phase() {
  if (membership_.are_departures_expired(context_.now)) {
    roles_.requester.get_answer_handler().handle_expired_departures();
  }
  while (!is_complete() && is_phase_finished()) {
    enter_phase(static_cast<RebuildPhase>(static_cast<int>(phase_) + 1));
  }
  if (phase_ == RebuildPhase::registering || phase_ == RebuildPhase::restoring) {
    report_local_progress();
  }
}

void Rebuild::enter_phase(RebuildPhase phase) {
  phase_ = phase;
  switch (phase) {
    case RebuildPhase::flushing:
      break;
    case RebuildPhase::registering:
      if (unregistered_shards_.any()) {
        registration_cursor_ = 0;
      }
      // Restores run beside the registrations. A directory node holds back those that come early.
      roles_.requester.get_restorer().begin_restoration();
      roles_.locator.resend_lost_queries();
      break;
    case RebuildPhase::restoring:
      roles_.directory.finish_registration();
      roles_.requester.get_restorer().restore_unbound_locks();
      break;
    case RebuildPhase::fencing:
      roles_.master.get_resources().set_erasure_allowed(true);
      break;
    case RebuildPhase::recovering:
      roles_.master.begin_recovery();
      roles_.requester.get_restorer().allow_adoptions();
      start_recoveries();
      break;
    case RebuildPhase::resuming:
      started_recoveries_.clear();
      roles_.directory.resume_lookups();
      roles_.master.resume_granting();
      break;
    case RebuildPhase::complete:
      roles_.requester.get_gate().end_rebuild();
      ++context_.statistics.rebuild_count;
      context_.emit_node_event(EventType::rebuild_completed, context_.self);
      break;
  }
}

void Rebuild::report_local_progress() {
  const View& view = context_.view;
  if (!has_reported_registration_ && !registration_cursor_) {
    has_reported_registration_ = true;
    context_.outbox.broadcast(view.nodes, RegistrationDoneMessage{view.epoch});
  }
  // Until every registration is in, a master may still unbind locks.
  if (!has_reported_restoration_ && phase_ == RebuildPhase::restoring &&
      roles_.requester.get_restorer().is_restoration_done()) {
    has_reported_restoration_ = true;
    context_.outbox.broadcast(view.nodes, RestorationDoneMessage{view.epoch});
  }
}

bool Rebuild::has_background_work() const {
  return registration_cursor_ || roles_.requester.get_restorer().can_restore_more() ||
         roles_.master.has_background_work() || roles_.directory.has_background_work();
}

void Rebuild::run_slice() {
  if (roles_.requester.get_restorer().can_restore_more()) {
    roles_.requester.get_restorer().run_restoration_slice();
  }
  if (registration_cursor_) {
    registration_cursor_ = roles_.master.get_resources().get_records().scan(
        *registration_cursor_, context_.slice_size,
        [this](PoolIndex resource) { register_resource(resource); });
  }
  roles_.master.run_slice();
  roles_.directory.run_slice();
}

void Rebuild::register_resource(PoolIndex resource) {
  const HashedName name(roles_.master.get_resources()[resource].name.get_view());
  const ShardId shard = get_shard(name);
  const NodeId owner = roles_.directory.get_shard_map().get_owner(shard);
  if (!unregistered_shards_.test(shard) || owner == context_.get_local_node()) {
    return;
  }
  // A moved resource is frozen until the rebuild ends, which after a failure would take too long.
  if (!context_.view.departures.empty() || !roles_.master.relinquish_resource(resource)) {
    context_.outbox.send(owner, RegisterMessage{context_.view.epoch, name.bytes});
  }
}

// The oldest candidate is elected, so only its own departure elects another, and that one starts
// only after the first is fenced.
void Rebuild::start_recoveries() {
  const View& view = context_.view;
  const std::vector<Departure> departures = view.departures;
  for (const Departure& departure : departures) {
    const bool needs_handler = departure.needs_recovery && (departure.had_recovery_handler ||
                                                            view.nodes_with_recovery_handler != 0);
    const NodeMask candidates = needs_handler ? view.nodes_with_recovery_handler : view.nodes;
    if (view.get_oldest_member(candidates) != context_.self ||
        std::count(started_recoveries_.begin(), started_recoveries_.end(), departure.member) != 0) {
      continue;
    }
    started_recoveries_.push_back(departure.member);
    if (needs_handler) {
      context_.emit_node_event(EventType::recovery_requested, departure.member);
    } else {
      membership_.finish_departure(context_.now, departure.member);
    }
  }
}

Status Rebuild::complete_recovery(MemberId member) {
  if (std::count(started_recoveries_.begin(), started_recoveries_.end(), member) == 0) {
    return {StatusCode::invalid_argument,
            fmt::format("this node is not recovering node {} incarnation {}", get_node(member),
                        get_incarnation_number(member))};
  }
  membership_.finish_departure(context_.now, member);
  return {};
}

}  // namespace interlock
