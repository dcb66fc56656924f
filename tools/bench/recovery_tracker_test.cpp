#include "bench/recovery_tracker.hpp"

#include <gtest/gtest.h>

#include "bench/clock.hpp"

namespace interlock::bench {
namespace {

constexpr MonotonicTime kFaultTime{1h};

// Three members, each of incarnation 1.
class RecoveryTrackerTest : public testing::Test {
 protected:
  RecoveryTrackerTest() {
    visit_nodes(0b111, [this](NodeId node) { state_->controls[node].incarnation_number = 1; });
  }

  void publish_event(NodeId observer, Duration offset, EventType type, NodeId subject = 0) {
    NodeControl& control = state_->controls[observer];
    control.events.at(control.event_count++) = {kFaultTime + offset, type, {subject, 1}};
  }
  void publish_recovery(NodeId observer, NodeId victim, Duration offset) {
    publish_event(observer, offset, EventType::member_fenced, victim);
    publish_event(observer, offset, EventType::rebuild_completed);
  }
  std::optional<Duration> get_recovery_time(Duration offset) {
    tracker_.update_recoveries(kFaultTime + offset);
    return tracker_.get_outcomes().front().recovery_time;
  }

  SharedRunState state_;
  RecoveryTracker tracker_{3, *state_};
};

TEST_F(RecoveryTrackerTest, WaitsForTheSlowestSurvivorsRebuildAfterTheFence) {
  tracker_.add_fault({FaultAction::kill, 0b100}, kFaultTime);
  publish_recovery(0, 2, 300ms);
  publish_event(1, 5ms, EventType::rebuild_completed);
  publish_event(1, 10ms, EventType::member_fenced, 2);
  EXPECT_FALSE(get_recovery_time(350ms));
  EXPECT_TRUE(state_->is_recovering);
  publish_event(1, 400ms, EventType::rebuild_completed);
  EXPECT_EQ(get_recovery_time(500ms), 400ms);
  EXPECT_FALSE(state_->is_recovering);
}

TEST_F(RecoveryTrackerTest, EndsAPauseWithoutEvictionAtItsResume) {
  tracker_.add_fault({FaultAction::pause, 0b001}, kFaultTime);
  tracker_.add_fault({FaultAction::resume, 0b001}, kFaultTime + 200ms);
  EXPECT_FALSE(get_recovery_time(300ms));
  EXPECT_EQ(get_recovery_time(2s), 200ms);
}

TEST_F(RecoveryTrackerTest, MeasuresTheIsolatedSideWhenItWins) {
  tracker_.add_fault({FaultAction::isolate, 0b011}, kFaultTime);
  state_->controls[2].incarnation_number = 0;
  EXPECT_FALSE(get_recovery_time(1100ms));
  publish_recovery(0, 2, 1300ms);
  publish_recovery(1, 2, 1400ms);
  EXPECT_EQ(get_recovery_time(2s), 1400ms);
}

TEST_F(RecoveryTrackerTest, HasNoRecoveryTimeWithoutASurvivor) {
  tracker_.add_fault({FaultAction::kill, 0b111}, kFaultTime);
  EXPECT_FALSE(get_recovery_time(1ms));
  EXPECT_FALSE(tracker_.has_pending_recovery());
}

}  // namespace
}  // namespace interlock::bench
