#include "client/lock_state_table.hpp"

#include <gtest/gtest.h>

namespace interlock::detail {
namespace {

auto get_fields(const LockState& state) {
  return std::tuple(state.fencing_token, state.explicit_ticket_end, state.cancel_count,
                    state.request_number, state.mode, state.explicit_mode, state.phase,
                    state.is_explicit, state.is_cancellable, state.is_persistent,
                    state.is_rolled_back, state.has_transaction);
}

TEST(LockStateTableTest, KeepsEachFieldWithAndWithoutExtension) {
  constexpr Handle kLock = make_handle(kMaxHandleGeneration, (1U << 26) + 1535);
  LockStateTable table;
  table.add_lock(kLock, false);
  LockState expected;
  for (const LockState& next : std::initializer_list<LockState>{
           {.fencing_token = UINT64_MAX, .mode = Mode::EX, .phase = RequestPhase::unreported},
           {.explicit_ticket_end = UINT64_MAX, .explicit_mode = Mode::PW, .is_explicit = true},
           {.request_number = (1U << 27) - 1, .is_cancellable = true},
           {.request_number = 1U << 27, .is_persistent = true},
           {.cancel_count = UINT64_MAX, .request_number = 7, .is_rolled_back = true},
           {.has_transaction = true},
           {}}) {
    EXPECT_TRUE(table.update_state(LockId{kLock}, [&](LockState& state) {
      EXPECT_EQ(get_fields(state), get_fields(expected));
      state = expected = next;
    }));
  }
}

TEST(LockStateTableTest, NewLockInheritsNothingFromItsIndex) {
  LockStateTable table;
  table.add_lock(make_handle(1, 5), true);
  table.update_state(LockId{make_handle(1, 5)}, [](LockState& state) { state.cancel_count = 9; });
  table.add_lock(make_handle(2, 5), false);

  EXPECT_FALSE(table.update_state(LockId{make_handle(1, 5)}, [](LockState&) { FAIL(); }));
  EXPECT_TRUE(table.update_state(LockId{make_handle(2, 5)}, [](const LockState& state) {
    EXPECT_EQ(get_fields(state), get_fields(LockState()));
  }));
}

}  // namespace
}  // namespace interlock::detail
