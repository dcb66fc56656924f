#include "dispatch/delegation_publisher.hpp"

#include "lock/mode.hpp"

namespace interlock::detail {

void DelegationPublisher::record_grant(LockId delegation, const HashedName& name, Mode mode) {
  Entry& entry = entries_[DelegationTable::get_index(name, mode)];
  if (entry.token != 0) {
    if (entry.delegation != delegation && ++entry.collision_count == kMaxCollisionCount) {
      displaced_delegations_.push_back(entry.delegation);
    }
    return;
  }
  if (entry.delegation != delegation) {
    entry = {.delegation = delegation};
  }
  if (++entry.grant_count == kMinGrantCount) {
    entry.mode = mode;
    entry.token = table_.publish_delegation(name, mode, ++publication_count_);
    published_tokens_.emplace(delegation, entry.token);
  }
}

void DelegationPublisher::revoke_displaced_delegations() {
  for (; !displaced_delegations_.empty(); displaced_delegations_.pop_back()) {
    revoke_delegation(displaced_delegations_.back());
  }
}

void DelegationPublisher::revoke_delegation(LockId delegation) {
  const auto position = published_tokens_.find(delegation);
  if (position == published_tokens_.end()) {
    return;
  }
  const DelegationToken token = position->second;
  published_tokens_.erase(position);
  revoke_tokens({&token, 1});
}

void DelegationPublisher::revoke_delegations(const std::function<bool(LockId)>& is_selected) {
  std::vector<DelegationToken> tokens;
  boost::unordered::erase_if(published_tokens_, [&](const auto& publication) {
    const bool is_revoked = is_selected(publication.first);
    if (is_revoked) {
      tokens.push_back(publication.second);
    }
    return is_revoked;
  });
  if (!tokens.empty()) {
    revoke_tokens(tokens);
  }
}

void DelegationPublisher::revoke_tokens(std::span<const DelegationToken> tokens) {
  for (const DelegationToken token : tokens) {
    table_.revoke_delegation(token);
    entries_[DelegationTable::get_index(token)].is_revoked = true;
  }
  // An idle session gives up all its fast locks, so that later scans omit it.
  active_sessions_.scan_sessions([&](SessionState& session) {
    transfer_locks(session,
                   ActiveSessions::is_idle(session) ? Selection::published : Selection::revoked);
  });
  for (const DelegationToken token : tokens) {
    entries_[DelegationTable::get_index(token)] = {};
  }
}

void DelegationPublisher::transfer_lock(ClientState& client, SessionState& session,
                                        std::uint32_t slot_index) {
  transfer_slot(client, session.block, session.block.fast_slots[slot_index], Selection::published);
}

void DelegationPublisher::transfer_locks(SessionState& session, Selection selection) {
  for (FastSlot& slot : session.block.get_used_slots()) {
    // A scan must not read the owner of each session.
    if (const FastState state = slot.load_state().state;
        state != FastState::free && state != FastState::transferred) {
      transfer_slot(session.port.owner, session.block, slot, selection);
    }
  }
}

void DelegationPublisher::transfer_slot(ClientState& client, SessionBlock& block, FastSlot& slot,
                                        Selection selection) {
  // Such a client has no fast path, so its slots say nothing.
  if (client.lockspace != kDefaultLockspace || client.is_revoked) [[unlikely]] {
    return;
  }
  const std::optional<FastLock> lock = slot.try_transfer([&](DelegationToken slot_token) {
    // A session may briefly hold a slot with an outdated token, until it checks that token again.
    const Entry& entry = entries_[DelegationTable::get_index(slot_token)];
    const bool is_selected = slot_token != 0 && entry.token == slot_token &&
                             (entry.is_revoked || selection == Selection::published);
    if (is_selected) {
      ++block.transfer_count;
    }
    return is_selected;
  });
  try {
    if (lock) {
      add_lock(client, *lock);
    }
  } catch (const SessionError&) {
    // The client must stop before the engine gives up the delegation.
    client.publish_stop(NodeState::fenced, "a fast slot of this process has invalid content");
    client.has_invalid_slot = true;
    has_new_invalid_slot_ = true;
  }
}

void DelegationPublisher::add_lock(ClientState& client, const FastLock& lock) {
  const Entry& entry = entries_[DelegationTable::get_index(lock.token)];
  HandleBinding* transaction = client.find_binding(lock.transaction, BindingType::transaction);
  if (lock.transaction != 0 && transaction == nullptr) {
    // Even a refused transaction must own the lock, since only its end releases it.
    transaction = client.find_binding(lock.transaction, BindingType::refused_transaction);
    if (transaction == nullptr) {
      transaction = &client.bind_handle(lock.transaction, BindingType::transaction);
      active_sessions_.add_transferred_transaction(client, lock.transaction);
    }
    transaction->type = BindingType::transaction;
    transaction->set_transaction(engine_.add_transaction(lock.transaction_sequence));
  }
  HandleBinding& binding =
      client.bind_lock(lock.lock, lock.transaction, entry.mode, lock.notice_context);
  const auto notice_port = static_cast<PortId>(lock.notice_port);
  binding.set_lock(engine_.add_delegated_lock(
      entry.delegation,
      transaction != nullptr ? transaction->get_transaction() : TransactionHandle::none,
      client.make_notice_target(lock.lock,
                                client.queue_ports.contains(notice_port) ? notice_port : 0)));
}

void DelegationPublisher::transfer_client_locks(const ClientState& client) {
  for (const std::unique_ptr<SessionState>& session : client.reader.get_sessions()) {
    if (session) {
      transfer_locks(*session, Selection::published);
    }
  }
}

}  // namespace interlock::detail
