#include "requester/persistent_lock_publisher.hpp"

namespace interlock {

Mode PersistentLockPublisher::get_granted_mode(PoolIndex lock) const {
  return table_.has_request(lock, RequestState::undelivered) && is_request_persistent(lock)
             ? combine_modes(get_held_mode(lock), table_.get_request(lock).request.mode)
             : get_held_mode(lock);
}

GroupDescription PersistentLockPublisher::describe_group(PoolIndex transaction) {
  TransactionRecord& record = table_.get_transactions()[transaction];
  if (record.group_number == 0) {
    record.group_number = issue_id().number;
  }
  return {{context_.self, record.group_number}, record.id, record.label};
}

LockChange PersistentLockPublisher::raise_mode(PoolIndex lock) {
  const Publication previous = get_publication(lock);
  const Publication publication{previous.role == PublicationRole::none ? issue_id() : previous.id,
                                get_granted_mode(lock), PublicationRole::holder};
  publications_.set_publication(lock, publication);
  const auto predecessor = predecessors_.find(table_.get_lock_id(lock));
  const bool has_predecessor =
      predecessor != predecessors_.end() && context_.view.protocol_version >= 9;
  const bool is_on_page = context_.view.protocol_version >= 9 && table_.is_on_page(lock);
  return {.type = LockChangeType::raise,
          .id = publication.id,
          .mode = publication.mode,
          .name = std::string(table_[lock].name.get_view()),
          .range = {EncodedRange(table_.get_range(lock))},
          .predecessor = {has_predecessor ? predecessor->second : MemberId::none},
          .is_on_page = {is_on_page}};
}

// An attachment can end at any time without a message, so an attached lock has its own group.
std::uint64_t PersistentLockPublisher::publish_grant(PoolIndex lock, ReplyHandler handle_reply) {
  LockChangeRequest request;
  if (const ClaimedLock* const claim = find_claim(lock)) {
    const Mode mode = table_.get_request(lock).request.mode;
    publications_.set_publication(lock, {claim->id, mode, PublicationRole::holder});
    adopted_locks_[lock] = {claim->transaction, claim->is_prepared.value};
    request.changes.push_back(
        {LockChangeType::adopt, claim->id, mode, {}, table_.get_lock_id(lock)});
    claims_.erase(lock);
  } else if (get_granted_mode(lock) != Mode::NL) {
    if (const LockRecord& record = table_[lock]; get_role(lock) == PublicationRole::none) {
      request.group = record.transaction != 0 && !record.is_attached
                          ? describe_group(record.transaction)
                          : GroupDescription{issue_id(), get_original_transaction(lock)};
    }
    request.changes.push_back(raise_mode(lock));
  }
  return link_.send_request(std::move(request), std::move(handle_reply));
}

// The group is new, since the handle's group may still have the locks that it has orphaned.
GroupDescription PersistentLockPublisher::create_prepared_group(PoolIndex transaction) {
  TransactionRecord& record = table_.get_transactions()[transaction];
  const StoredId group = issue_id();
  record.pending_group_number = group.number;
  return {group, record.id, record.label, record.global_id};
}

void PersistentLockPublisher::publish_prepared_locks(std::uint64_t number,
                                                     const GroupDescription& group,
                                                     std::span<const PoolIndex> locks,
                                                     bool is_continued) {
  LockChangeRequest part{.group = group, .is_continued = is_continued};
  part.changes.reserve(locks.size());
  for (const PoolIndex lock : locks) {
    part.changes.push_back(raise_mode(lock));
  }
  link_.append_part(number, std::move(part));
}

void PersistentLockPublisher::begin_sliced_end(PoolIndex transaction) {
  SlicedEnd& end = sliced_ends_[transaction] = {link_.begin_request()};
  end.handlers.emplace_back();
}

void PersistentLockPublisher::finish_end_slice(PoolIndex transaction, bool is_last) {
  SlicedEnd& end = sliced_ends_.at(transaction);
  link_.append_part(end.request_number,
                    {.changes = std::exchange(end.changes, {}), .is_continued = !is_last});
  if (!is_last) {
    end.handlers.emplace_back();
    return;
  }
  link_.finish_request(end.request_number, [this, handlers = std::move(end.handlers)](
                                               const KeeperReply& /*reply*/) mutable {
    std::ranges::move(handlers, std::back_inserter(answered_slices_));
  });
  sliced_ends_.erase(transaction);
}

void PersistentLockPublisher::run_slice() {
  link_.send_backlog();
  if (!answered_slices_.empty()) {
    const std::vector<ReplyHandler> handlers = std::move(answered_slices_.front());
    answered_slices_.pop_front();
    for (const ReplyHandler& handle_reply : handlers) {
      handle_reply({});
    }
  }
}

bool PersistentLockPublisher::is_prepared(PoolIndex lock) const {
  const auto adopted = adopted_locks_.find(lock);
  return table_.is_prepared(lock) ||
         (adopted != adopted_locks_.end() && adopted->second.is_prepared);
}

// After NL, an up-conversion begins another persistent lock.
[[gnu::noinline]] void PersistentLockPublisher::publish_lower_mode(PoolIndex lock) {
  const Publication publication = get_publication(lock);
  const Mode mode = intersect_modes(publication.mode, get_granted_mode(lock));
  if (mode == publication.mode) {
    return;
  }
  ReplyHandler handle_reply;
  if (is_prepared(lock)) {
    const LockId id = table_.get_lock_id(lock);
    UnloggedLowering& lowering = unlogged_lowerings_[id];
    lowering = {combine_modes(lowering.prior_mode, publication.mode), lowering.change_count + 1};
    handle_reply = [this, id](const KeeperReply& /*reply*/) { finish_lowering(id); };
  }
  if (mode == Mode::NL) {
    erase_publication(lock);
    send_change({LockChangeType::release, publication.id}, std::move(handle_reply));
  } else {
    publications_.set_publication(lock, {publication.id, mode, PublicationRole::holder});
    send_change({LockChangeType::lower, publication.id, mode}, std::move(handle_reply));
  }
}

void PersistentLockPublisher::finish_lowering(LockId id) {
  if (--unlogged_lowerings_.at(id).change_count == 0) {
    unlogged_lowerings_.erase(id);
    if (const PoolIndex lock = table_.find_record(id)) {
      resume_lock_(lock);
    }
  }
}

void PersistentLockPublisher::erase_publication(PoolIndex lock) {
  if (get_role(lock) == PublicationRole::guard) {
    --table_.get_usage(table_.get_lockspace(lock)).guard_count;
    replacement_time_ = context_.now;
  }
  publications_.set_publication(lock, {});
  adopted_locks_.erase(lock);
  replaced_locks_.erase(lock);
}

[[gnu::noinline]] void PersistentLockPublisher::remove_lock(PoolIndex lock,
                                                            ReplyHandler handle_reply) {
  if (const ClaimedLock* const claim = find_claim(lock)) {
    withdraw_claim(table_.get_lock_id(lock), claim->id);
    claims_.erase(lock);
  }
  const Publication publication = get_publication(lock);
  if (publication.role != PublicationRole::none) {
    erase_publication(lock);
  }
  if (publication.role == PublicationRole::holder) {
    return send_change({LockChangeType::release, publication.id}, std::move(handle_reply));
  }
  if (publication.role == PublicationRole::guard && table_[lock].held_mode) {
    --context_.statistics.orphan_count;
  }
  if (!handle_reply) {
    return;
  }
  if (publication.role == PublicationRole::none && link_.has_pending_change()) {
    link_.send_request(LockChangeRequest(), std::move(handle_reply));  // It may have become NL.
  } else {
    handle_reply({});
  }
}

void PersistentLockPublisher::publish_end(PoolIndex lock, LockChangeType type,
                                          ReplyHandler handle_reply) {
  const Publication publication = get_publication(lock);
  publications_.set_publication(lock,
                                {publication.id, publication.mode, PublicationRole::former_holder});
  const MasterBinding& binding = table_[lock].binding;
  if (type != LockChangeType::release) {
    ++unlogged_orphan_count_;
    handle_reply = [this, handle_end = std::move(handle_reply)](const KeeperReply& reply) {
      --unlogged_orphan_count_;
      replacement_time_ = context_.now;
      handle_end(reply);
    };
  }
  LockChange change{type,
                    publication.id,
                    publication.mode,
                    {},
                    table_.get_lock_id(lock),
                    binding.get_state() == Binding::bound ? binding.get_handle() : 0};
  const auto end = sliced_ends_.find(table_[lock].transaction);
  if (end == sliced_ends_.end()) {
    return send_change(std::move(change), std::move(handle_reply));
  }
  end->second.changes.push_back(std::move(change));
  end->second.handlers.back().push_back(std::move(handle_reply));
}

void PersistentLockPublisher::publish_label(PoolIndex transaction, std::uint64_t group_number,
                                            ReplyHandler handle_reply) {
  const TransactionRecord& record = table_.get_transactions()[transaction];
  link_.send_request(
      LockChangeRequest{.group = {{{context_.self, group_number}, record.id, record.label}}},
      std::move(handle_reply));
}

void PersistentLockPublisher::send_change(LockChange change, ReplyHandler handle_reply) {
  batch_.push_back(std::move(change));
  if (handle_reply) {
    batch_handlers_.push_back(std::move(handle_reply));
  }
  if (!is_batch_open_) {
    send_batch();
  }
}

[[gnu::noinline]] void PersistentLockPublisher::send_batch() {
  link_.send_request(LockChangeRequest{.changes = std::exchange(batch_, {})},
                     [handlers = std::exchange(batch_handlers_, {})](const KeeperReply& reply) {
                       for (const ReplyHandler& handle_reply : handlers) {
                         handle_reply(reply);
                       }
                     });
}

void PersistentLockPublisher::record_claim(PoolIndex lock, const ClaimedLock& claim) {
  claims_[lock] = claim;
}

[[gnu::noinline]] const ClaimedLock* PersistentLockPublisher::look_up_claim(PoolIndex lock) const {
  const auto claim = claims_.find(lock);
  return claim != claims_.end() ? &claim->second : nullptr;
}

void PersistentLockPublisher::withdraw_claim(LockId lock, StoredId id) {
  send_change({.type = LockChangeType::withdraw, .id = id, .lock = lock});
}

void PersistentLockPublisher::discard_adoption(PoolIndex lock) { erase_publication(lock); }

void PersistentLockPublisher::confirm_adoption(PoolIndex lock) {
  if (const auto entry = adopted_locks_.find(lock);
      entry != adopted_locks_.end() && get_role(lock) == PublicationRole::holder &&
      table_[lock].held_mode && !std::exchange(entry->second.is_confirmed, true)) {
    send_change({LockChangeType::confirm, get_publication(lock).id});
  }
}

// The release of an earlier holder or of a cancelled adopter may still be in flight. A recovery
// handler's request may match a plain lock too.
bool PersistentLockPublisher::handle_refusal(PoolIndex lock) {
  const bool has_claim = find_claim(lock) != nullptr;
  if (has_claim) {
    remove_lock(lock, {});
    refused_adopters_.push_back(table_.get_lock_id(lock));
  }
  return has_claim;
}

TransactionId PersistentLockPublisher::get_original_transaction(PoolIndex lock) const {
  const auto entry = adopted_locks_.find(lock);
  return entry != adopted_locks_.end() ? entry->second.transaction
                                       : table_.get_transactions().get_owning_transaction_id(lock);
}

void PersistentLockPublisher::record_guard(PoolIndex lock, StoredId id, const Adoption& replaced) {
  publications_.set_publication(
      lock, {id, table_.get_request(lock).request.mode, PublicationRole::guard});
  ++table_.get_usage(table_.get_lockspace(lock)).guard_count;
  if (replaced.predecessor != LockReference()) {
    replaced_locks_[lock] = replaced;
  }
}

[[gnu::noinline]] Adoption PersistentLockPublisher::describe_adoption(PoolIndex lock) const {
  if (get_role(lock) == PublicationRole::guard) {
    const auto replaced = replaced_locks_.find(lock);
    return replaced != replaced_locks_.end() ? replaced->second : Adoption{AdoptionKind::guard};
  }
  const ClaimedLock* const claim = find_claim(lock);
  const RequestRecord& request = table_.get_request(lock);
  Adoption adoption{.guard_digest = {request.guard_digest}};
  if (claim == nullptr) {
    adoption.kind = request.is_beside_orphans ? AdoptionKind::beside_orphans : adoption.kind;
    return adoption;
  }
  if (claim->transaction == table_.get_transactions().get_transaction_id(lock)) {
    adoption.kind = AdoptionKind::by_transaction;
  }
  adoption.predecessor = claim->guard;
  return adoption;
}

[[gnu::noinline]] void PersistentLockPublisher::record_delivery(PoolIndex lock) {
  if (get_role(lock) == PublicationRole::guard) {
    ++context_.statistics.orphan_count;
    replaced_locks_.erase(lock);
  } else if (adopted_locks_.contains(lock) &&
             !context_.observer->is_adoption_awaited(table_[lock].notice_context)) {
    confirm_adoption(lock);
  }
}

void PersistentLockPublisher::trim_memory(TrimBudget& budget) {
  publications_.trim_memory();
  trim_hash_table(claims_);
  trim_hash_table(adopted_locks_);
  provisional_locks_.trim_memory(budget);
  if (context_.view.departures.empty()) {
    predecessors_.clear();
    trim_hash_table(predecessors_);
  }
}

}  // namespace interlock
