// A handler that stops at any point exposes no seat of a committed booking as free.
#include "ticketing/recovery.hpp"

#include "runtime/testing/cluster_fixture.hpp"
#include "ticketing/audit.hpp"
#include "ticketing/lock_names.hpp"
#include "ticketing/log.hpp"
#include "ticketing/testing/task_runner.hpp"

namespace ticketing {
namespace {

using namespace interlock;

// Its seats are on two pages.
constexpr Booking kBooking = {1, 4, {0, 1, kSeats.kRowsPerPage, kSeats.kRowsPerPage + 1}};
// It shares a page with kBooking.
constexpr Booking kSurvivorBooking = {200, 1, {2}};

class RecoveryTest : public ClusterFixture, public testing::WithParamInterface<FaultPoint> {
 protected:
  // Node 2 departs after it has committed kBooking, and before it has written any page.
  void SetUp() override {
    open_nodes({.has_recovery_handler = true});
    Transaction transaction = begin_transaction(2);
    get_value(transaction.acquire(get_log_lock_name(2), Mode::EX));
    for (const SeatId seat : kBooking.get_seats()) {
      get_value(transaction.acquire(get_seat_lock_name(seat), Mode::EX));
    }
    commit_booking(2, kBooking);
    EXPECT_OK(nodes_[2].leave());
  }

  void commit_booking(NodeId id, const Booking& booking) {
    EventLoop loop(nodes_[id], [](const Event&) {});
    LogWriter log(loop);
    EXPECT_TRUE(run_task(loop, log.open_log()));
    EXPECT_TRUE(run_task(loop, log.append_record({.booking = booking, .commit_number = 1})));
  }

  // Runs the handler until it has completed `count` recoveries. Returns false if it is fenced
  // first.
  bool run_recoveries(NodeId id, std::size_t count, const TestOptions& options = {}) {
    std::vector<Incarnation> servers;
    std::optional<Task<RecoveryResult>> recovery;  // Outlives the loop's disk operations.
    EventLoop loop(nodes_[id], [&](const Event& event) {
      if (event.type == EventType::recovery_requested) {
        servers.push_back(event.incarnation);
      }
    });
    EXPECT_OK(loop.get_lock_queue().subscribe_membership(nullptr));
    for (std::size_t index = 0; index < count; ++index) {
      while (servers.size() == index && loop.run_iteration()) {
      }
      if (!run_task(loop, recovery.emplace(recover_server(loop, servers.at(index), options)))) {
        return false;
      }
    }
    return true;
  }

  void expect_seats_locked() {
    for (const SeatId seat : kBooking.get_seats()) {
      EXPECT_CODE(nodes_[1].acquire(get_seat_lock_name(seat), Mode::PR,
                                    {.no_wait = true, .fail_if_retained = true}),
                  conflict);
    }
  }

  AuditResult audit_booking() { return audit_disk(nodes_[1], std::span(&kBooking, 1), 8); }
};

TEST_P(RecoveryTest, KeepsSeatsLockedUntilSuccessorHasRedoneTheirBooking) {
  bool has_stopped = false;
  const auto stop_handler = [&](FaultPoint point, const Booking& /*booking*/, NodeId /*server*/) {
    if (point == GetParam() && !std::exchange(has_stopped, true)) {
      expect_seats_locked();
      const Lock lock = acquire_lock(0, "keeps the leave from being clean");
      EXPECT_OK(nodes_[0].leave());
    }
  };
  EXPECT_FALSE(audit_booking().has_passed());
  run_recoveries(0, 1, {.on_fault_point = stop_handler});
  ASSERT_TRUE(has_stopped);
  expect_seats_locked();

  EXPECT_TRUE(run_recoveries(1, 2));
  EXPECT_TRUE(audit_booking().has_passed());
  acquire_lock(1, get_seat_lock_name(0));
}

INSTANTIATE_TEST_SUITE_P(FaultPoints, RecoveryTest,
                         testing::Values(FaultPoint::before_adoption,
                                         FaultPoint::after_page_rebuild,
                                         FaultPoint::before_recovery_completion));

// The failed server may have had the only copy of a page with a survivor's change.
TEST_F(RecoveryTest, RebuildsPageFromSurvivorsLogToo) {
  commit_booking(1, kSurvivorBooking);
  EXPECT_TRUE(run_recoveries(0, 1));
  EXPECT_EQ(audit_booking().sold_seat_count, kBooking.seat_count + kSurvivorBooking.seat_count);
}

TEST_F(RecoveryTest, WaitsForPageThatMemberHolds) {
  CompletionQueue queue = create_queue(1);
  const PageId page = kSeats.get_page_id(0);
  Lock lock = get_value(nodes_[1].acquire(get_page_lock_name(page), Mode::EX, {}, &queue));
  std::future<bool> has_recovered = std::async([&] { return run_recoveries(0, 1); });
  skip_to_event(queue, EventType::blocking);
  expect_seats_locked();
  EXPECT_OK(nodes_[1].write_disk(get_page_offset(page), Page()));  // Its copy lacks kBooking.
  EXPECT_OK(lock.release());
  EXPECT_TRUE(has_recovered.get());
  EXPECT_TRUE(audit_booking().has_passed());
}

}  // namespace
}  // namespace ticketing
