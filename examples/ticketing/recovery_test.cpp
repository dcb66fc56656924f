// A handler that stops at any point exposes no seat whose log record its successor will replay.
#include "ticketing/recovery.hpp"

#include "runtime/testing/cluster_fixture.hpp"
#include "ticketing/lock_names.hpp"

namespace ticketing {
namespace {

using namespace interlock;

constexpr Booking kBooking = {1, 4, {0, 1, 2, 3}};

class RecoveryTest : public ClusterFixture, public testing::WithParamInterface<FaultPoint> {
 protected:
  // Node 2 departs after it has written one of the booking's seats.
  void SetUp() override {
    open_nodes({.has_recovery_handler = true});
    Transaction transaction = begin_transaction(2);
    for (const SeatId seat : kBooking.get_seats()) {
      get_value(transaction.acquire(get_seat_lock_name(seat), Mode::EX));
    }
    kLogs.write_row(nodes_[2], 2 * kSessionsPerServer,
                    {.ticket = {kBooking}, .owner = nodes_[2].get_incarnation()});
    kSeats.write_row(nodes_[2], 0, kBooking.id);
    EXPECT_OK(nodes_[2].leave());
  }

  CompletionQueue subscribe_membership(NodeId id) {
    CompletionQueue queue = create_queue(id);
    EXPECT_OK(queue.subscribe_membership(nullptr));
    return queue;
  }

  void expect_seats_locked() {
    for (const SeatId seat : kBooking.get_seats()) {
      EXPECT_CODE(nodes_[1].acquire(get_seat_lock_name(seat), Mode::PR,
                                    {.no_wait = true, .fail_if_retained = true}),
                  conflict);
    }
  }
};

TEST_P(RecoveryTest, KeepsSeatsLockedUntilSuccessorHasClearedTheirRecord) {
  const auto stop_handler = [this](FaultPoint point, const LogRecord& /*record*/) {
    if (point == GetParam()) {
      expect_seats_locked();
      EXPECT_OK(nodes_[0].leave());
      throw StatusError({StatusCode::fenced, "the test has stopped the handler"});
    }
  };
  CompletionQueue queue = subscribe_membership(0);
  const Incarnation server = skip_to_event(queue, EventType::recovery_requested).incarnation;
  EXPECT_THROW(recover_server(nodes_[0], server, {.on_fault_point = stop_handler}), StatusError);
  expect_seats_locked();

  queue = subscribe_membership(1);
  for (RecoveryResult result; result.undone_count == 0;) {
    result = recover_server(nodes_[1],
                            skip_to_event(queue, EventType::recovery_requested).incarnation, {});
  }
  EXPECT_EQ(kSeats.read_row(nodes_[1], 0), kNoBooking);
}

INSTANTIATE_TEST_SUITE_P(FaultPoints, RecoveryTest,
                         testing::Values(FaultPoint::before_adoption,
                                         FaultPoint::before_recovery_completion,
                                         FaultPoint::after_recovery_completion));

}  // namespace
}  // namespace ticketing
