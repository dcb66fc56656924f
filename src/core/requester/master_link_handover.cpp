// How a lock follows its resource from one live master to another.
#include "requester/master_link.hpp"

namespace interlock {

// A lock that is no longer bound has its release in flight, so its master does not transfer it.
void MasterLink::suspend_locks(NodeId master, const SuspendMessage& message) {
  const MemberId master_id = context_.get_master_id(master);
  for (const BoundLock& lock : message.locks) {
    table_.get_locks().prefetch_record(get_record_index(lock.lock));
  }
  for (const auto [id, handle] : message.locks) {
    if (find_bound_lock(id, master_id, handle) != 0) {
      suspensions_.try_emplace(
          id, Suspension{master_id, context_.get_master_id(message.destination), handle});
    }
  }
}

PoolIndex MasterLink::find_bound_lock(LockId id, MemberId master_id, MasterHandle handle) const {
  const PoolIndex lock = table_.find_record(id);
  if (lock == 0) {
    return 0;
  }
  const MasterBinding& binding = table_[lock].binding;
  return binding.get_state() == Binding::bound && binding.get_master() == master_id &&
                 binding.get_handle() == handle
             ? lock
             : 0;
}

bool MasterLink::is_suspended(PoolIndex lock) const {
  const auto entry = suspensions_.find(table_.get_lock_id(lock));
  return entry != suspensions_.end() &&
         find_bound_lock(entry->first, entry->second.source, entry->second.handle) != 0;
}

void MasterLink::resume_locks(NodeId master, const ResumeMessage& message) {
  const MemberId master_id = context_.get_master_id(master);
  for (const auto [id, handle] : message.locks) {
    const auto entry = suspensions_.find(id);
    if (entry != suspensions_.end() && entry->second.source == master_id &&
        entry->second.handle == handle) {
      end_suspension(id, entry->second, master_id, handle);
      suspensions_.erase(entry);
    }
  }
}

void MasterLink::rebind_locks(NodeId master, const RebindMessage& message) {
  const MemberId master_id = context_.get_master_id(master);
  for (const auto [id, previous_handle, handle] : message.locks) {
    const auto entry = suspensions_.find(id);
    if (entry == suspensions_.end() || entry->second.destination != master_id ||
        entry->second.handle != previous_handle) {
      throw ProtocolError("a master rebinds a lock that is not suspended for it");
    }
    end_suspension(id, entry->second, master_id, handle);
    suspensions_.erase(entry);
  }
}

// Any ResumeMessage or RebindMessage has preceded the flush markers. So the lock is lost, and its
// buffered messages with it, like messages in flight to a failed master.
void MasterLink::end_lost_suspensions() {
  boost::unordered::erase_if(suspensions_, [this](const auto& entry) {
    const Suspension& suspension = entry.second;
    const MemberId master_id =
        context_.is_serving(suspension.source) ? suspension.destination : suspension.source;
    const bool is_lost = !context_.is_serving(master_id);
    if (is_lost) {
      end_suspension(entry.first, suspension, master_id, suspension.handle);
    }
    return is_lost;
  });
}

void MasterLink::end_suspension(LockId id, const Suspension& suspension, MemberId master_id,
                                MasterHandle handle) {
  if (const PoolIndex lock = find_bound_lock(id, suspension.source, suspension.handle)) {
    get_binding(lock).set_state(Binding::bound, master_id, handle);
    grants_.visit_covered_locks(lock, [&](PoolIndex covered) {
      get_binding(covered).set_state(Binding::covered, master_id,
                                     table_[covered].binding.get_handle());
    });
  }
  const auto send_message = [&](auto message, auto handle_field) {
    message.*handle_field = handle;
    if (context_.is_serving(master_id)) {
      context_.outbox.send(get_node(master_id), message);
    }
  };
  for (const auto& [type, payload] : suspension.messages) {
    if (type == UpdateMessage::kType) {
      send_message(decode<UpdateMessage>(payload), &UpdateMessage::handle);
    } else if (type == ReleaseMessage::kType) {
      send_message(decode<ReleaseMessage>(payload), &ReleaseMessage::handle);
    } else if (type == PrepareReleaseMessage::kType) {
      send_message(decode<PrepareReleaseMessage>(payload), &PrepareReleaseMessage::handle);
    } else {
      const auto message = decode<SplitMessage>(payload);
      if (const PoolIndex lock = table_.find_record(message.lock);
          lock != 0 && table_[lock].binding.get_state() == Binding::splitting) {
        get_binding(lock).set_state(Binding::splitting, master_id);
      }
      send_message(message, &SplitMessage::delegation_handle);
    }
  }
}

}  // namespace interlock
