// The fast path's protocol under every interleaving of a session and the engine.
#include "session/fast_slot.hpp"

#include <gmock/gmock.h>

#include "session/testing/model_checker.hpp"

namespace interlock::detail {
namespace {

using testing::ElementsAre;
using testing::Pair;

constexpr DelegationToken kToken = 7;
constexpr DelegationToken kNextToken = 8;
// Each thread returns a mask of these.
constexpr Handle kFirstLock = 1;
constexpr Handle kSecondLock = 2;
constexpr std::uint64_t kWrongTransfer = 4;

// The session takes a lock, and either promotes it, or releases it and takes another in the same
// slot. The engine revokes the delegation, and then publishes and revokes another in its entry.
// Returns the locks that the client believes held or in the engine, and those in the engine.
template <bool WeakensStores>
std::set<std::pair<std::uint64_t, std::uint64_t>> list_lock_masks(bool promotes) {
  using Word = ModelChecker::Word<WeakensStores>;
  BasicFastSlot<Word> slot;
  Word is_active;
  Word published_token;
  const auto acquire_lock = [&](Handle lock) {
    return slot.try_acquire({.lock = lock, .token = kToken, .transaction = 10 * lock}, is_active,
                            published_token);
  };
  const auto run_session = [&]() -> std::uint64_t {
    const bool needs_engine = acquire_lock(kFirstLock) && !slot.try_release(kFirstLock);
    const bool has_second_lock =
        slot.load_state().state != FastState::promoted && acquire_lock(kSecondLock);
    return (needs_engine ? kFirstLock : 0) | (has_second_lock ? kSecondLock : 0);
  };
  const auto revoke_token = [&](DelegationToken token) -> std::uint64_t {
    published_token.store(0, std::memory_order_seq_cst);
    const auto lock = slot.try_transfer([=](DelegationToken other) { return other == token; });
    return !lock                                                     ? 0
           : token == kToken && lock->transaction == 10 * lock->lock ? lock->lock
                                                                     : kWrongTransfer;
  };
  const auto run_engine = [&] {
    const std::uint64_t mask = revoke_token(kToken);
    published_token.store(kNextToken, std::memory_order_seq_cst);
    return mask | revoke_token(kNextToken);
  };
  // A lock is promoted only once its call has returned.
  const auto run_promoting_session = [&]() -> std::uint64_t {
    return acquire_lock(kFirstLock) ? (slot.try_promote(kFirstLock), kFirstLock) : 0;
  };
  std::set<std::pair<std::uint64_t, std::uint64_t>> masks;
  const ModelChecker::Thread client =
      promotes ? ModelChecker::Thread(run_promoting_session) : run_session;
  for (const auto& results : ModelChecker::list_outcomes(
           {client, run_engine}, {{&is_active, 1}, {&published_token, kToken}})) {
    masks.emplace(results[0], results[1]);
  }
  return masks;
}

// The session takes a lock. The engine deactivates it if it can, revokes the delegation, and then
// activates it again. Returns whether the client believes the lock held, and whether the engine
// does.
template <bool WeakensStores>
std::set<ModelChecker::Results> list_deactivation_outcomes() {
  using Word = ModelChecker::Word<WeakensStores>;
  BasicFastSlot<Word> slot;
  Word slot_count;
  Word is_active;
  Word published_token;
  const auto run_session = [&] {
    slot_count.store(1, std::memory_order_seq_cst);
    return slot.try_acquire({.lock = kFirstLock, .token = kToken}, is_active, published_token);
  };
  const auto run_engine = [&] {
    const bool is_listed = !BasicFastSlot<Word>::try_deactivate(
        is_active, [&] { return std::span(&slot, slot_count.load(std::memory_order_seq_cst)); });
    published_token.store(0, std::memory_order_seq_cst);
    const bool has_lock = is_listed && slot.try_transfer([](DelegationToken) { return true; });
    is_active.store(1, std::memory_order_release);
    return has_lock;
  };
  return ModelChecker::list_outcomes({run_session, run_engine},
                                     {{&is_active, 1}, {&published_token, kToken}});
}

TEST(FastSlotTest, DeactivatedSessionHoldsNoLock) {
  EXPECT_THAT(list_deactivation_outcomes<false>(),
              ElementsAre(ElementsAre(0, 0), ElementsAre(1, 1)));
  EXPECT_THAT(list_deactivation_outcomes<true>(), testing::Contains(ElementsAre(1, 0)));
}

TEST(FastSlotTest, EngineEndsWithExactlyTheLocksThatClientHolds) {
  EXPECT_THAT(list_lock_masks<false>(false), ElementsAre(Pair(0, 0), Pair(kFirstLock, kFirstLock),
                                                         Pair(kSecondLock, kSecondLock)));
  EXPECT_THAT(list_lock_masks<false>(true), ElementsAre(Pair(0, 0), Pair(kFirstLock, kFirstLock)));
}

TEST(FastSlotTest, CheckerFindsLostLockWithWeakerStores) {
  EXPECT_THAT(list_lock_masks<true>(true), testing::Contains(Pair(kFirstLock, 0)));
}

}  // namespace
}  // namespace interlock::detail
