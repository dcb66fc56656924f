// The deadlock oracle counts a cycle's age only while each of its edges lasts.
#include "simulator/checks/wait_graph.hpp"

#include <gtest/gtest.h>

namespace interlock::simulator {
namespace {

Request make_queued_request(RequestKind kind, Mode mode, Instant instant) {
  return {.kind = kind,
          .mode = mode,
          .submitted = instant,
          .queued = instant,
          .sequence = instant.step};
}

TEST(WaitGraphOracleTest, NewerConversionEndsCycleOnlyIfItsModeIsCompatible) {
  Model model;
  Member member;
  Resource& table = model.resources.emplace_back();
  Resource& row = model.resources.emplace_back();
  const auto add_lock = [&](Resource& resource, TransactionNumber transaction) -> Lock& {
    return *resource.locks.emplace_back(&model.locks.emplace_back(
        Lock{.owner = &member, .resource = &resource, .transaction = transaction}));
  };
  const auto has_old_cycle = [&] {
    return build_wait_graph(model, {.latest_time = 1s}).find_deadlocked_vertices().any();
  };
  add_lock(table, 1).held_mode = Mode::CW;
  Lock& converter = add_lock(table, 2);
  converter.held_mode = Mode::CW;
  add_lock(row, 3).held_mode = Mode::EX;
  add_lock(row, 2).request = make_queued_request(RequestKind::new_lock, Mode::EX, {1, 0s});
  add_lock(table, 3).request = make_queued_request(RequestKind::new_lock, Mode::PR, {2, 0s});
  EXPECT_TRUE(has_old_cycle());
  converter.request = make_queued_request(RequestKind::conversion, Mode::EX, {3, 2s});
  EXPECT_TRUE(has_old_cycle());
  converter.request = make_queued_request(RequestKind::conversion, Mode::PR, {3, 2s});
  EXPECT_FALSE(has_old_cycle());
}

}  // namespace
}  // namespace interlock::simulator
