#include "simulator/scenario/event_recorder.hpp"

#include "protocol/lock_messages.hpp"

namespace interlock::simulator {

EventRecorder::EventRecorder(CheckedCluster& cluster)
    : cluster_(cluster), history_(cluster.get_history()) {
  cluster.add_observer(*this);
}

void EventRecorder::add_lock(ClientLock& lock) {
  if (!locks_by_id_.emplace(std::pair(lock.owner, lock.id), &lock).second) {
    throw Violation("outcome", "{} issued a lock ID twice", format_member(lock.owner));
  }
}

ClientLock& EventRecorder::get_lock(MemberId owner, LockId id) {
  const auto found = locks_by_id_.find({owner, id});
  if (found == locks_by_id_.end()) {
    throw Violation("outcome", "{} named the unknown lock ID {:#x}", format_member(owner),
                    static_cast<std::uint64_t>(id));
  }
  return *found->second;
}

// The ID of a lock outside any transaction consists of its owner and its lock ID.
TransactionNumber EventRecorder::find_transaction_number(TransactionId id) const {
  if (const auto found = transaction_numbers_.find(id); found != transaction_numbers_.end()) {
    return found->second;
  }
  const auto lock = locks_by_id_.find(
      {static_cast<MemberId>(id.origin & UINT32_MAX), static_cast<LockId>(id.sequence)});
  return lock != locks_by_id_.end() ? lock->second->own_number.value_or(0) : 0;
}

void EventRecorder::handle_event(NodeId node, const EngineEvent& event) {
  if (event.queue == kLockTarget.queue) {
    handle_lock_event(node, event.event);
  } else if (event.queue == kQueryQueue) {
    handle_answer(*static_cast<ClientQuery*>(event.event.context), event.event);
  } else if (event.queue == kTransactionQueue) {
    static_cast<ClientTransaction*>(event.event.context)->is_abort_requested = true;
  }
}

// No event reports an undelivered grant. During a rebuild, a request can also have its position
// long before its `queued` event.
void EventRecorder::handle_end_of_events(NodeId node) {
  const Engine& engine = cluster_.get_engine(node);
  if (!engine.is_active()) {
    return;
  }
  record_detector_state(node);
  const bool is_rebuilding = engine.get_rebuild_progress().phase != RebuildPhase::complete;
  const auto record_progress = [&](const LockDescription& description) {
    if (!is_rebuilding && !description.has_undelivered_grant) {
      return;
    }
    const auto found = locks_by_id_.find({cluster_.get_member(node), description.lock});
    if (found == locks_by_id_.end()) {
      return;
    }
    if (is_rebuilding && description.sequence != 0) {
      history_.record_position(*found->second->model, description.sequence);
    }
    history_.record_accepted_grant(*found->second->model, description.has_undelivered_grant);
  };
  for (std::optional<std::uint32_t> cursor = 0; cursor;) {
    cursor = engine.scan_pending_locks(*cursor, 64, std::cref(record_progress));
  }
}

void EventRecorder::record_detector_state(NodeId node) {
  const Engine& engine = cluster_.get_engine(node);
  const MemberId member = cluster_.get_member(node);
  history_.record_protocol_version(member, engine.get_membership().get_view().protocol_version);
  if (const deadlock::Term& term = engine.get_resolver_term();
      std::exchange(resolver_terms_[node], term) != term) {
    history_.record_term_change(member);
  }
}

void EventRecorder::handle_send(MemberId sender, MemberId receiver, std::string_view bytes) {
  const View& view = cluster_.get_engine(get_node(sender)).get_membership().get_view();
  std::uint32_t& epoch = link_epochs_[{sender, receiver}];
  while (!bytes.empty()) {
    const Frame frame = take_frame(bytes);
    if (frame.type == FlushMarkerMessage::kType) {
      Decoder(frame.payload).read(epoch);
    }
    const auto record_master = [&](auto message) {
      Decoder(frame.payload).read(message);
      if (const auto found = locks_by_id_.find({receiver, message.lock});
          found != locks_by_id_.end()) {
        found->second->model->masters.insert(sender);
      }
    };
    if (frame.type == QueuedMessage::kType) {
      record_master(QueuedMessage());
    } else if (frame.type == GrantedMessage::kType) {
      record_master(GrantedMessage());
    }
    // A grant from before the sender's demotion is void.
    if (frame.type != GrantedMessage::kType || epoch < view.role_epochs[get_node(sender)]) {
      continue;
    }
    GrantedMessage message;
    Decoder(frame.payload).read(message);
    if (const auto found = locks_by_id_.find({receiver, message.lock});
        found != locks_by_id_.end()) {
      history_.record_sent_grant(*found->second->model, sender);
    }
  }
}

void EventRecorder::handle_lock_event(NodeId node, const Event& event) {
  ClientLock& lock = get_lock(cluster_.get_member(node), event.lock);
  if (event.type == EventType::queued) {
    handle_queued(lock);
  } else if (event.type == EventType::blocking) {
    cluster_.increment_counter("event", "blocking");
    lock.blocked_modes.push_back(event.mode);
    history_.record_notice(*lock.model, event.mode);
  } else if (event.type == EventType::granted) {
    lock.fencing_token = event.fencing_token;
    history_.record_token(*lock.model, event.fencing_token);
    handle_grant(lock, event.mode);
  } else {
    cluster_.increment_counter("outcome", get_status_code_name(event.status));
    lock.outcome = event.status;
    history_.record_failure(*lock.model, event.status, event.retry_cause);
    if (!lock.exists()) {
      lock.remove_from_transaction();
    }
  }
}

void EventRecorder::handle_answer(ClientQuery& query, const Event& event) {
  if (std::exchange(query.is_answered, true)) {
    throw Violation("outcome", "{} answered a release or locate twice", format_member(query.owner));
  }
  query.handle_answer(event.status);
  if (event.status != StatusCode::ok) {
    return;
  }
  query.location = event.location;
  for (const Lock* lock : query.released_locks) {
    cluster_.increment_counter("event", "released");
    history_.record_acknowledgement(*lock);
  }
}

// The engine no longer reports the position of a request that ended within the same call.
void EventRecorder::handle_queued(ClientLock& lock) {
  cluster_.increment_counter("event", "queued");
  const LockDescription description = cluster_.describe_lock(get_node(lock.owner), lock.id);
  if (!lock.model->request || description.held_mode != lock.model->request->mode) {
    history_.record_queued(*lock.model,
                           description.sequence != 0 ? description.sequence : UINT64_MAX);
  }
}

void EventRecorder::handle_grant(ClientLock& lock, Mode mode) {
  cluster_.increment_counter("outcome", "granted");
  lock.outcome = StatusCode::ok;
  if (lock.model->request && lock.model->request->kind == RequestKind::adoption) {
    // The engine chooses among several orphans, and the model checks its choice.
    if (const auto id =
            cluster_.describe_lock(get_node(lock.owner), lock.id).original_transaction) {
      cluster_.increment_counter("outcome", "adopted");
      history_.record_adoption(*lock.model, find_transaction_number(*id));
    } else if (lock.model->request->options.adopt_orphan) {
      throw Violation("orphan", "{} is not persistent", format_lock(*lock.model));
    }
  }
  if (lock.is_reused || !cluster_.is_active_member(get_node(lock.owner))) {
    history_.record_grant(*lock.model, mode);
    return;
  }
  const Result<ValueBlock> value = cluster_.read_value(get_node(lock.owner), lock.id);
  if (!lock.model->range.is_whole()) {
    if (value.get_status().get_code() != StatusCode::invalid_argument) {
      throw Violation("value", "{} has a value block", format_lock(*lock.model));
    }
    return history_.record_grant(*lock.model, mode);
  }
  if (!value.is_ok()) {
    throw Violation("value", "{}: {}", format_lock(*lock.model), value.get_status().get_message());
  }
  cluster_.increment_counter(
      "value", !value->is_valid ? "invalid" : (value->size != 0 ? "written" : "empty"));
  history_.record_grant(*lock.model, mode, *value);
}

}  // namespace interlock::simulator
