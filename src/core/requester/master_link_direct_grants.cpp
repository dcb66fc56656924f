// The part of MasterLink that sends and accepts direct grants.
#include "requester/master_link.hpp"

namespace interlock {

// Like a revocable grant, a direct grant is one that the master cannot stop at once.
bool MasterLink::can_use_direct_grant(PoolIndex lock, MemberId master) const {
  const MasterBinding& binding = table_[lock].binding;
  return binding.get_state() == Binding::bound && binding.get_master() == master &&
         context_.is_serving(master) && !is_suspended(lock) && context_.is_lease_valid() &&
         context_.is_view_lease_valid() && !context_.is_demoted();
}

bool MasterLink::has_unanswered_attempt(PoolIndex lock, std::uint32_t attempt) const {
  return (table_.has_request(lock, RequestState::admitted) ||
          table_.has_request(lock, RequestState::queued)) &&
         table_.get_request(lock).request.attempt == attempt;
}

DirectGrantState& MasterLink::get_attempt_state(PoolIndex lock) {
  const ModeRequest request = table_.get_request(lock).request;
  mark_awaited(lock);
  DirectGrantState& state = direct_grants_[lock];
  if (state.attempt != request.attempt) {
    state = {.mode = request.mode, .attempt = request.attempt};
  }
  return state;
}

ModeMask MasterLink::record_successor(PoolIndex lock, NodeId master,
                                      const SuccessorMessage& message) {
  DirectGrantState* state = find_direct_grant_state(lock);
  if (!message.successor && !message.attempt) {
    if (state != nullptr) {
      state->successor.reset();
      state->blocked_modes = 0;
    }
    return 0;
  }
  if (!message.attempt) {
    if (table_[lock].held_mode != message.mode) {
      return 0;  // The master will learn of the new mode.
    }
    mark_awaited(lock);
    state = &(direct_grants_[lock] = {.mode = message.mode, .is_granted = true});
  } else if (has_unanswered_attempt(lock, *message.attempt)) {
    state = &get_attempt_state(lock);
  } else if (state == nullptr || state->attempt != message.attempt) {
    return 0;
  }
  state->master = context_.get_master_id(master);
  state->successor = message.successor;
  state->blocked_modes = message.blocked_modes;
  return state->is_granted ? message.blocked_modes : 0;
}

[[gnu::noinline]] void MasterLink::record_answered_attempt(PoolIndex lock) {
  if (DirectGrantState* const state = find_direct_grant_state(lock)) {
    if (state->attempt == table_.get_request(lock).request.attempt) {
      state->is_granted = true;
      state->early_grant.reset();
    }
  }
}

std::optional<GrantedMessage> MasterLink::accept_direct_grant(PoolIndex lock,
                                                              const DirectGrantMessage& message) {
  if (!has_unanswered_attempt(lock, message.attempt) || table_.is_cancelled(lock)) {
    return std::nullopt;
  }
  const RequestRecord& request = table_.get_request(lock);
  if (request.get_state() == RequestState::admitted) {
    get_attempt_state(lock).early_grant = {message.master, message.token,
                                           std::optional<std::string>(message.value)};
    return std::nullopt;
  }
  if (!can_use_direct_grant(lock, message.master) || message.token <= request.recalled_token) {
    return std::nullopt;
  }
  DirectGrantState& state = get_attempt_state(lock);
  state.accepted_token = message.token;
  const MasterHandle handle = table_[lock].binding.get_handle();
  context_.outbox.send_held(
      get_node(message.master),
      DirectGrantAcceptedMessage{handle, message.lock, message.token, message.value});
  return GrantedMessage{.handle = handle,
                        .lock = message.lock,
                        .attempt = message.attempt,
                        .blocked_modes = state.blocked_modes,
                        .value = message.value,
                        .fencing_token = can_write_value(request.request.mode)
                                             ? std::optional(message.token)
                                             : std::nullopt};
}

std::optional<DirectGrantState::EarlyGrant> MasterLink::take_early_grant(PoolIndex lock) {
  DirectGrantState* const state = find_direct_grant_state(lock);
  return state != nullptr && state->attempt == table_.get_request(lock).request.attempt
             ? std::exchange(state->early_grant, std::nullopt)
             : std::nullopt;
}

void MasterLink::recall_direct_grants(MemberId master, const DirectGrantRecallMessage& message) {
  if (const PoolIndex lock = table_.find_record(message.lock)) {
    if (DirectGrantState* const state = find_direct_grant_state(lock)) {
      state->successor.reset();
      state->blocked_modes = 0;
    }
    if (table_[lock].request != 0) {
      table_.get_request(lock).recalled_token = message.token;
    }
  }
  context_.send(master, DirectGrantRecalledMessage{message.handle, message.lock, message.token});
}

[[gnu::noinline]] void MasterLink::send_direct_grant(PoolIndex lock, Mode new_mode) {
  const auto entry = direct_grants_.find(lock);
  if (entry == direct_grants_.end() ||
      (entry->second.is_granted && entry->second.mode == new_mode)) {
    return;
  }
  const DirectGrantState state = std::move(entry->second);
  direct_grants_.erase(entry);
  const LockRecord& record = table_[lock];
  // The master may ignore the lock's earlier updates, so none of them may await an answer.
  const bool has_other_request =
      record.request != 0 && !table_.get_request(lock).request.is_acknowledgement(new_mode);
  if (!state.is_granted || !state.has_current_successor() || has_other_request ||
      record.is_persistent ||
      (get_conflict_mask(new_mode) & get_mode_bit(state.successor->mode)) != 0 ||
      !context_.view.contains(state.successor->owner) ||
      !can_use_direct_grant(lock, state.master)) {
    return;
  }
  const auto [owner, successor_lock, attempt, mode, token, takes_writes] = *state.successor;
  // An acknowledgement reads the value, which would recall every later direct grant that may write.
  if (takes_writes ? record.request != 0 : table_.get_extension(lock).has_unsent_value) {
    return;
  }
  context_.send(owner, DirectGrantMessage{state.master, successor_lock, attempt, token,
                                          table_.get_value(lock)});
  context_.outbox.prioritize_writer(get_node(owner), mode);
  context_.outbox.send(get_node(state.master),
                       DirectGrantSentMessage{record.binding.get_handle(), table_.get_lock_id(lock),
                                              token, table_.take_unsent_value(lock)});
}

}  // namespace interlock
