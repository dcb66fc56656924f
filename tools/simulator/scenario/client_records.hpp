// What the simulated applications know about their transactions, locks and queries.
#pragma once

#include "simulator/scenario/checked_cluster.hpp"

namespace interlock::simulator {

struct ClientLock;

// One node's part of a transaction.
struct ClientTransaction {
  MemberId owner = MemberId::none;
  StartedTransaction started;
  TransactionNumber number = 0;
  std::vector<ClientLock*> locks;  // Its own and the attached ones, while they exist.
  bool is_abort_requested = false;
  bool is_ending = false;  // Its end waits for disk writes.
  // The modes of its own locks at its savepoint.
  std::optional<std::map<LockId, Mode>> savepoint;
};

struct ClientLock {
  MemberId owner = MemberId::none;
  LockId id = LockId::none;
  Lock* model = nullptr;
  ClientTransaction* transaction = nullptr;  // Its owner, or the one to which it is attached.
  // Set for a lock outside any transaction.
  std::optional<TransactionNumber> own_number;
  std::optional<StatusCode> outcome;  // Of the latest request. A grant is `ok`.
  FencingToken fencing_token = 0;     // Of the latest grant.
  std::vector<Mode> blocked_modes;
  // The latest request was an at-least that changed nothing, so its grant reads no value.
  bool is_reused = false;
  bool is_released = false;
  bool is_lowering = false;  // Its release or down-conversion waits for disk writes.

  bool exists() const { return (model->held_mode || model->request) && !model->owner->has_exited; }
  bool is_pending() const { return model->request.has_value(); }
  // A down-conversion has taken effect, even while its grant is pending.
  bool is_cancellable() const {
    return model->request && model->request->kind != RequestKind::down_conversion;
  }
  bool is_queued() const { return model->request && model->request->queued_event; }
  void remove_from_transaction() {
    if (transaction != nullptr) {
      std::erase(std::exchange(transaction, nullptr)->locks, this);
    }
  }
};

// The queue number tells the type of an event's context.
inline constexpr EventTarget kLockTarget{.queue = 1};
inline constexpr std::uint32_t kQueryQueue = 2;
inline constexpr std::uint32_t kTransactionQueue = 3;

// An acknowledged release, a locate or a LockQuery.
struct ClientQuery {
  MemberId owner = MemberId::none;
  std::vector<const Lock*> released_locks;
  std::optional<ResourceLocation> location;
  std::optional<StatusCode> outcome;  // Of a release of retained locks.
  std::function<void(StatusCode)> handle_answer = [](StatusCode) {};
  bool is_answered = false;
};

}  // namespace interlock::simulator
