#include "recovery/graceful_leave.hpp"

namespace interlock {

void GracefulLeave::begin_leave(bool needs_recovery) {
  needs_recovery_ = needs_recovery;
  const NodeMask successors =
      context_.view.get_serving_nodes() & ~get_node_bit(context_.get_local_node());
  if (successors == 0 || master_.get_lock_count() == 0) {
    return finish_leave();
  }
  successors_.assign_shards(successors);
  deadline_ = context_.now + membership_.get_record().timing.suspicion_timeout / 2;
  cursor_ = 0;
}

void GracefulLeave::finish_leave() {
  deadline_ = kNever;
  cursor_.reset();
  barrier_.discard_continuations();
  membership_.leave(context_.now, needs_recovery_);
  context_.lease_expiry = membership_.get_lease_expiry();
}

void GracefulLeave::run_timers() {
  if (context_.now >= deadline_) {
    return finish_leave();
  }
  if (!cursor_) {
    return;
  }
  cursor_ = master_.get_resources().get_records().scan(
      *cursor_, context_.slice_size, [this](PoolIndex resource) {
        are_writers_unbound_
            ? master_.get_value_handover().send_value(resource, successors_, context_.view.epoch)
            : unbind_writer(resource);
      });
  if (!cursor_) {
    barrier_.start_barrier([this] {
      cursor_ = 0;
      if (std::exchange(are_writers_unbound_, true)) {
        finish_leave();
      }
    });
  }
}

// Two writers are an adopter and its predecessor, and neither copy is certain.
void GracefulLeave::unbind_writer(PoolIndex resource) {
  const Resource& record = master_.get_resources()[resource];
  std::vector<PoolIndex> writers;
  master_.get_queues().visit_holders(record.queues, kWriterModes,
                                     [&](PoolIndex lock) { writers.push_back(lock); });
  if (writers.size() != 1 || record.is_restricted()) {
    return;
  }
  if (const MasterLock& writer = master_.get_queues().get_lock(writers.front());
      !writer.is_revocable && writer.owner != context_.self) {
    context_.send(writer.owner, UnbindMessage{writer.id, writer.write_count,
                                              master_.get_values().get_field(record.value)});
  }
}

// The release that follows a down-conversion does not repeat its value. The lock keeps its mode
// here, so it is unbound like any other writer.
void GracefulLeave::handle_message(MemberId sender, const UpdateMessage& message) {
  const PoolIndex lock = master_.find_lock(sender, message.handle, message.lock);
  if (lock != 0 && message.written_value) {
    master_.write_value(master_.get_queues().get_lock(lock).resource, *message.written_value);
  }
}

void GracefulLeave::handle_message(MemberId sender, const ReleaseMessage& message) {
  if (const PoolIndex lock = master_.find_lock(sender, message.handle, message.lock)) {
    if (message.written_value) {
      master_.write_value(master_.get_queues().get_lock(lock).resource, *message.written_value);
    }
    master_.destroy_lock(lock);
  }
}

}  // namespace interlock
