// A lock that a session grants to itself under a delegation. See journal/fast-path.md.
#pragma once

#include <algorithm>
#include <atomic>
#include <optional>

#include "session/operation.hpp"
#include "session/segment.hpp"

namespace interlock::detail {

// Names one publication of a delegation. 0 is none.
using DelegationToken = std::uint64_t;

enum class FastState : std::uint8_t {
  free,
  held,         // The engine does not know the lock.
  promoted,     // The same, but the client has asked for its transfer and cannot free the slot.
  transferred,  // The engine has the lock, and the session may reuse the slot.
};

struct FastLock {
  Handle lock = 0;
  DelegationToken token = 0;
  Handle transaction = 0;
  std::uint64_t transaction_sequence = 0;
  std::uint64_t notice_context = 0;
  std::uint64_t notice_port = 0;
};

// The session stores `held` and then reads the delegation's token. The engine clears the token and
// then reads the state. All four accesses are sequentially consistent, so either the session sees
// the revocation or the engine sees the lock. If both do, a compare-and-swap decides. The same
// protocol on the word `is_active` lets the engine stop reading the slots of an idle session.
//
// `Word` is std::atomic<std::uint64_t>, or the model checker's replacement. Zeros are a free slot.
template <typename Word>
class BasicFastSlot {
 public:
  struct Snapshot {
    Handle lock = 0;  // The latest one, also in a free slot.
    FastState state = FastState::free;
  };

  Snapshot load_state() const {
    const std::uint64_t word = state_.load(std::memory_order_seq_cst);
    return {word >> 2, static_cast<FastState>(word & 3)};
  }
  DelegationToken get_token() const { return token_.load(std::memory_order_relaxed); }
  Handle get_transaction() const { return transaction_.load(std::memory_order_relaxed); }

  // For the session's thread, on a free or transferred slot. Returns whether the lock is granted.
  bool try_acquire(const FastLock& lock, const Word& is_active, const Word& published_token) {
    token_.store(lock.token, std::memory_order_relaxed);
    transaction_.store(lock.transaction, std::memory_order_relaxed);
    transaction_sequence_.store(lock.transaction_sequence, std::memory_order_relaxed);
    notice_context_.store(lock.notice_context, std::memory_order_relaxed);
    notice_port_.store(lock.notice_port, std::memory_order_relaxed);
    state_.store(make_word(lock.lock, FastState::held), std::memory_order_seq_cst);
    // In the other order, a revocation and an activation could come between the two loads.
    return (is_active.load(std::memory_order_seq_cst) != 0 &&
            published_token.load(std::memory_order_seq_cst) == lock.token) ||
           !try_release(lock.lock);
  }

  // For any thread of the client. These return false unless `lock` was in the state `held`.
  bool try_release(Handle lock) { return change_state(lock, FastState::held, FastState::free); }
  bool try_promote(Handle lock) { return change_state(lock, FastState::held, FastState::promoted); }

  // For the engine. Takes over the slot's lock, if it has one and is_selected(token).
  template <typename Predicate>
  std::optional<FastLock> try_transfer(Predicate&& is_selected) {
    const auto [handle, state] = load_state();
    if (!needs_transfer(state)) {
      return std::nullopt;
    }
    // The swap fails if the slot was reused meanwhile, since each use has another handle.
    const FastLock lock{handle,
                        get_token(),
                        get_transaction(),
                        transaction_sequence_.load(std::memory_order_relaxed),
                        notice_context_.load(std::memory_order_relaxed),
                        notice_port_.load(std::memory_order_relaxed)};
    const bool is_transferred = is_selected(lock.token) &&
                                (change_state(handle, FastState::held, FastState::transferred) ||
                                 change_state(handle, FastState::promoted, FastState::transferred));
    return is_transferred ? std::optional(lock) : std::nullopt;
  }

  // For the engine. Clears `is_active` and returns true, unless a slot has a lock. It calls
  // get_slots() after the store, since the session may add a slot until then.
  template <typename SlotGetter>
  static bool try_deactivate(Word& is_active, SlotGetter&& get_slots) {
    is_active.store(0, std::memory_order_seq_cst);
    if (std::ranges::none_of(get_slots(), needs_transfer,
                             [](const BasicFastSlot& slot) { return slot.load_state().state; })) {
      return true;
    }
    is_active.store(1, std::memory_order_release);
    return false;
  }

 private:
  static bool needs_transfer(FastState state) {
    return state == FastState::held || state == FastState::promoted;
  }
  static std::uint64_t make_word(Handle lock, FastState state) {
    return lock << 2 | static_cast<std::uint64_t>(state);
  }
  bool change_state(Handle lock, FastState old_state, FastState new_state) {
    std::uint64_t expected = make_word(lock, old_state);
    return state_.compare_exchange_strong(expected, make_word(lock, new_state));
  }

  Word state_;
  Word token_;
  Word transaction_;
  Word transaction_sequence_;
  Word notice_context_;
  Word notice_port_;
};

using FastSlot = BasicFastSlot<std::atomic<std::uint64_t>>;

}  // namespace interlock::detail
