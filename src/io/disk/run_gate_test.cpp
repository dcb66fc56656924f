#include "disk/run_gate.hpp"

#include <gtest/gtest.h>

namespace interlock::disk {
namespace {

class RunGateTest : public testing::Test {
 protected:
  RunGate::Request request_run(std::uint64_t run_id) {
    EXPECT_EQ(gate_.request_admission({{.run_id = run_id}}).get_code(), StatusCode::retryable);
    return gate_.wait_for_request({}).value_or(RunGate::Request{});
  }

  RunGate gate_;
};

TEST_F(RunGateTest, AdmitsOneRunAtATime) {
  gate_.report_verdict(request_run(1), {});
  EXPECT_TRUE(gate_.request_admission({{.run_id = 1}}).is_ok());
  request_run(2);
  EXPECT_EQ(gate_.get_admitted_run_id(), 0);
  EXPECT_EQ(gate_.get_requested_identity().position.run_id, 2);
  EXPECT_FALSE(gate_.request_admission({{.run_id = 1}}).is_ok());
}

TEST_F(RunGateTest, ClaimOfAnotherRunVoidsTheCheckInProgress) {
  const RunGate::Request request = request_run(1);
  gate_.revoke_admission(2);
  gate_.report_verdict(request, {});
  EXPECT_EQ(gate_.get_admitted_run_id(), 0);
  gate_.report_verdict(request_run(1), {});
  gate_.revoke_admission(1);
  EXPECT_EQ(gate_.get_admitted_run_id(), 1);
}

class RunGateScopeTest : public RunGateTest {
 protected:
  // The node is admitted to run 1, and renews at time 0 with a suspicion timeout of 1 s.
  RunGateScopeTest() {
    EXPECT_EQ(reach_run(0, 1), AwaitedScope::configured_nodes);
    gate_.report_verdict(request_run(1), {});
    gate_.record_renewal(get_time(0), std::chrono::seconds(1));
  }

  static MonotonicTime get_time(int time_ms) {
    return MonotonicTime(std::chrono::hours(1) + std::chrono::milliseconds(time_ms));
  }

  AwaitedScope reach_run(int time_ms, std::uint64_t run_id, bool is_relocated = false) {
    const ServiceIdentity identity{.position = {.run_id = run_id}, .is_relocated = is_relocated};
    gate_.record_run(get_time(time_ms), identity);
    static_cast<void>(gate_.request_admission(identity));
    return gate_.get_awaited_scope();
  }
};

TEST_F(RunGateScopeTest, RefusalsWithoutGapExtendTheContact) {
  gate_.record_contact(get_time(900));
  gate_.record_contact(get_time(1800));
  EXPECT_EQ(reach_run(2700, 2), AwaitedScope::no_node);
  EXPECT_EQ(reach_run(3600, 3), AwaitedScope::no_node);
}

TEST_F(RunGateScopeTest, RefusalAfterGapDoesNotRestoreTheContact) {
  gate_.record_contact(get_time(1000));
  EXPECT_EQ(reach_run(1001, 1), AwaitedScope::no_node);
  EXPECT_EQ(reach_run(1002, 2), AwaitedScope::configured_nodes);
}

TEST_F(RunGateScopeTest, RelocatedRunEndsTheContinuityAlsoOnTheOriginal) {
  EXPECT_EQ(reach_run(1, 2, /*is_relocated=*/true), AwaitedScope::configured_nodes);
  EXPECT_EQ(reach_run(2, 1), AwaitedScope::configured_nodes);
}

TEST_F(RunGateScopeTest, LeaseOnAnotherRunEndsTheContinuity) {
  gate_.revoke_admission(2);
  gate_.report_verdict(request_run(1), {StatusCode::io_error, "split"});
  EXPECT_EQ(reach_run(1, 1), AwaitedScope::configured_nodes);
}

TEST_F(RunGateScopeTest, ConfirmationAppliesOnlyToTheRequestedRun) {
  reach_run(1, 2, /*is_relocated=*/true);
  EXPECT_FALSE(gate_.confirm_run(1));
  EXPECT_TRUE(gate_.confirm_run(2));
  EXPECT_EQ(reach_run(2, 2, /*is_relocated=*/true), AwaitedScope::no_node);
}

}  // namespace
}  // namespace interlock::disk
