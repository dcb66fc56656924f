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

}  // namespace
}  // namespace interlock::disk
