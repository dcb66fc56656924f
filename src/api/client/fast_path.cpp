#include "client/fast_path.hpp"

#include "client/lock_calls.hpp"

namespace interlock::detail {
namespace {

constexpr std::uint32_t kSlotCount = SessionBlock::kFastSlotCount;

std::uint64_t get_location(const ClientSession& owner, std::uint32_t slot_index) {
  return std::uint64_t{owner.get_block_index()} * kSlotCount + slot_index;
}

// Gives the record of `lock` the state `state`, if the lock is leaving `slot` for the engine. A
// slot that was freed keeps the record for its next lock.
void unlink_record(HandleTable& handles, Handle lock, std::uint64_t location, const FastSlot& slot,
                   HandleState state) {
  while (true) {
    // The record is read first, so it is that of `lock` if the slot still has that lock.
    const HandleRecord record = handles.load_record(lock);
    const FastSlot::Snapshot snapshot = slot.load_state();
    if (record.state != HandleState::fast_lock || record.owner != location ||
        snapshot.lock != lock || snapshot.state == FastState::free ||
        handles.replace_record(lock, record,
                               HandleRecord{get_handle_generation(lock), state,
                                            record.uses_value_cache, slot.get_transaction()})) {
      return;
    }
  }
}

// Searches a bounded number of the slots in use, and then adds one. So a thread uses few more slots
// than it has held locks at once, and a recall reads only those.
std::optional<std::uint32_t> find_unused_slot(ClientSession& session) {
  constexpr std::uint32_t kMaxProbeCount = 48;
  SessionBlock& block = session.get_block();
  const std::uint32_t slot_end = block.get_used_slots().size();
  for (std::uint32_t count = std::min(slot_end, kMaxProbeCount); count != 0; --count) {
    const std::uint32_t index = session.advance_slot_cursor(slot_end);
    const FastState state = block.fast_slots[index].load_state().state;
    if (state == FastState::free || state == FastState::transferred) {
      return index;
    }
  }
  if (slot_end == kSlotCount) {
    return std::nullopt;
  }
  block.fast_slot_end = slot_end + 1;
  return slot_end;
}

// Returns an unused slot and the handle of its next lock. A slot keeps its handle's index until a
// transfer, so the handle's record does not change from lock to lock.
std::optional<FastGrant> prepare_slot(ClientSession& session, ClientSession& slot_session) {
  const std::optional<std::uint32_t> index = find_unused_slot(slot_session);
  if (!index) {
    session.get_slot_sessions().record_full_session(slot_session);
    return std::nullopt;
  }
  const FastSlot& slot = slot_session.get_block().fast_slots[*index];
  const auto [lock, state] = slot.load_state();
  if (state == FastState::free && lock != 0) [[likely]] {
    return FastGrant{make_handle(get_handle_generation(lock) + 1, get_handle_index(lock)), *index};
  }
  HandleTable& handles = session.get_client().get_handles();
  if (state == FastState::transferred) {
    unlink_record(handles, lock, get_location(slot_session, *index), slot, HandleState::lock);
  }
  const Handle new_lock = session.take_handle();
  handles.store_record(new_lock, HandleState::fast_lock, get_location(slot_session, *index));
  return FastGrant{new_lock, *index};
}

}  // namespace

std::optional<FastGrant> try_acquire_fast_lock(ClientSession& session, ClientSession& slot_session,
                                               const HashedName& name, Mode mode, FastLock lock) {
  const Client& client = session.get_client();
  const DelegationTable& delegations = client.get_page().delegations;
  lock.token = delegations.find_token(name, mode);
  const std::optional<FastGrant> grant = lock.token != 0 && client.can_grant_locally()
                                             ? prepare_slot(session, slot_session)
                                             : std::nullopt;
  if (!grant) {
    return std::nullopt;
  }
  lock.lock = grant->lock;
  session.get_client().get_handles().store_owner(lock.lock, lock.transaction);
  FastSlot& slot = slot_session.get_block().fast_slots[grant->slot_index];
  if (!slot.try_acquire(lock, slot_session.get_block().is_active,
                        delegations.get_token_word(lock.token))) [[unlikely]] {
    // Any operation activates a session, and the request itself goes to `session`.
    if (&slot_session != &session && slot_session.get_block().is_active == 0) {
      slot_session.submit_operation({.type = OperationType::refill_ring, .argument = kSessionPort});
    }
    return std::nullopt;
  }
  if (slot_session.count_fast_grant()) [[unlikely]] {
    session.submit_operation({.type = OperationType::sample_fast_grant, .mode = mode}, name.bytes);
  }
  return grant;
}

FastSlotReference::FastSlotReference(Client& client, std::uint64_t location)
    : location_(location),
      slot_(client.get_segment()
                .get_block<SessionBlock>(location / kSlotCount)
                .fast_slots[location % kSlotCount]) {}

FastSlotReference::FastSlotReference(const ClientSession& owner, std::uint32_t slot_index)
    : location_(get_location(owner, slot_index)), slot_(owner.get_block().fast_slots[slot_index]) {}

void FastSlotReference::transfer_lock(ClientSession& session, Handle lock) const {
  slot_.try_promote(lock);
  if (slot_.load_state().state == FastState::promoted) {
    session.submit_operation({.type = OperationType::transfer_fast_lock,
                              .argument = location_ / kSlotCount,
                              .size = location_ % kSlotCount});
  }
}

bool FastSlotReference::try_release_lock(ClientSession& session, Handle lock) const {
  Client& client = session.get_client();
  // Only the engine can hold a release back until earlier writes have completed.
  if (client.get_write_count().load(std::memory_order_acquire) == 0 && slot_.try_release(lock)) {
    return true;
  }
  transfer_lock(session, lock);
  unlink_record(client.get_handles(), lock, location_, slot_, HandleState::ended);
  forget_lock(client, LockId{lock});  // The slot's session may have unlinked the record first.
  return false;
}

}  // namespace interlock::detail
