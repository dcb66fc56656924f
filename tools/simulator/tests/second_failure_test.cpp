// A second node fails or pauses while the first awaits its recovery.
#include "simulator/tests/takeover_fixture.hpp"

namespace interlock::simulator {
namespace {

constexpr NodeId kSecondNode = 2;

enum class SecondFault : std::uint8_t { crash, pause, drain };

class SecondFailureTest : public TakeoverTest, public testing::WithParamInterface<SecondFault> {
 protected:
  using TakeoverTest::TakeoverTest;

  // Only the first node's recovery is pending afterwards.
  void fail_second_node() {
    cluster_.run_for(100ms);
    if (GetParam() == SecondFault::crash) {
      const MemberId member = cluster_.get_member(kSecondNode);
      injector_.crash_node(kSecondNode, true);
      cluster_.run_for(600ms);
      client_.complete_recovery(0, member);
    } else {
      injector_.pause_node(kSecondNode, GetParam() == SecondFault::pause ? 600ms : 1ms);
      injector_.demote_node(kSecondNode);
    }
    cluster_.run_for(100ms);
  }
};

TEST_P(SecondFailureTest, DelaysOnlyConflictsWithRetainedLocks) {
  const std::array names{make_name(kSecondNode, 1), make_name(kFailingNode, kSecondNode)};
  for (const std::string& name : names) {
    acquire_lock(kFailingNode, name, Mode::CW);
  }
  const MemberId member = crash_node();
  fail_second_node();

  EXPECT_TRUE(is_granted_at_once(0, make_name(kSecondNode, 1), Mode::EX));
  for (const std::string& name : names) {
    EXPECT_TRUE(is_granted_at_once(0, name, Mode::CW)) << name;
    EXPECT_FALSE(is_granted_at_once(0, name, Mode::PR)) << name;
  }
  recover_member(member);
  for (const std::string& name : names) {
    EXPECT_TRUE(is_granted_at_once(0, name, Mode::EX)) << name;
  }
}

TEST_P(SecondFailureTest, RetainsAdoptedLockButNoReleasedOne) {
  const std::string adopted_name = make_name(kSecondNode, 1);
  const std::string released_name = make_name(kSecondNode, 1);
  acquire_lock(kFailingNode, adopted_name, Mode::EX);
  acquire_lock(kFailingNode, released_name, Mode::EX);
  client_.release_retained_lock(0, crash_node(), released_name);
  ClientLock& adopter = *client_.request_lock(0, nullptr, adopted_name, Mode::EX, {}, true);
  ASSERT_EQ(cluster_.wait_for_outcome(adopter), StatusCode::ok);
  cluster_.run_for(5ms);
  fail_second_node();
  client_.release_lock(adopter);

  EXPECT_FALSE(is_granted_at_once(1, adopted_name, Mode::PR));
  EXPECT_TRUE(is_granted_at_once(1, released_name, Mode::EX));
}

const auto kSecondFaults =
    testing::Values(SecondFault::crash, SecondFault::pause, SecondFault::drain);
INSTANTIATE_TEST_SUITE_P(Faults, SecondFailureTest, kSecondFaults);

class AssignedNameTest : public SecondFailureTest {
 protected:
  static ClusterOptions make_adaptive_options() {
    ClusterOptions options = make_options();
    options.engine.policy.placement = Placement::adaptive;
    return options;
  }
  AssignedNameTest() : SecondFailureTest(make_adaptive_options()) {}
};

TEST_P(AssignedNameTest, StaysFrozenAtItsNextMaster) {
  const std::array names{make_name(kSecondNode, 1), make_name(kFailingNode, kSecondNode)};
  for (const std::string& name : names) {
    for (int count = 0; count < 10; ++count) {
      client_.release_lock(acquire_lock(kFailingNode, name, Mode::EX));
    }
    ASSERT_EQ(request_lock(kFailingNode, name, Mode::EX).outcome, StatusCode::ok);
  }
  crash_node();
  fail_second_node();

  EXPECT_TRUE(is_granted_at_once(0, make_name(kSecondNode, 1), Mode::EX));
  for (const std::string& name : names) {
    EXPECT_FALSE(is_granted_at_once(0, name, Mode::CR)) << name;
  }
}

TEST_P(AssignedNameTest, SurvivorsUnwitnessedNamesWaitOnlyForItsReport) {
  const std::vector<std::string> retained_names{"@2/retained", make_name(kSecondNode, 1),
                                                make_name(1, 0)};
  const std::vector<std::string> free_names{"@2/free", make_name(kSecondNode, 1), make_name(1, 0)};
  for (const std::vector<std::string>& names : {retained_names, free_names}) {
    for (const std::string& name : names) {
      for (int count = 0; count < 10; ++count) {
        client_.release_lock(acquire_lock(kSecondNode, name, Mode::EX));
      }
      ASSERT_EQ(request_lock(kSecondNode, name, Mode::CR).outcome, StatusCode::ok);
    }
  }
  for (const std::string& name : retained_names) {
    acquire_lock(kFailingNode, name, Mode::CW);
  }
  crash_node();
  fail_second_node();
  if (GetParam() == SecondFault::pause) {
    for (const std::string& name : free_names) {
      EXPECT_FALSE(is_granted_at_once(0, name, Mode::EX)) << name;
    }
    cluster_.run_for(600ms);
  }

  for (const std::string& name : free_names) {
    EXPECT_TRUE(is_granted_at_once(0, name, Mode::PW)) << name;
  }
  for (const std::string& name : retained_names) {
    EXPECT_TRUE(is_granted_at_once(0, name, Mode::CW)) << name;
    EXPECT_FALSE(is_granted_at_once(0, name, Mode::PR)) << name;
  }
}

INSTANTIATE_TEST_SUITE_P(Faults, AssignedNameTest, kSecondFaults);

TEST_F(TakeoverTest, KeepsHomeShardFrozenAtItsNextMaster) {
  acquire_lock(kFailingNode, "@3/row", Mode::EX);
  crash_node();
  ShardMap map;
  map.assign_shards(get_view().nodes);
  injector_.demote_node(map.get_directory_node(HashedName("@3/row")));
  cluster_.run_for(100ms);

  EXPECT_FALSE(is_granted_at_once(1, "@3/row", Mode::CR));
}

TEST_F(TakeoverTest, RecoversBeforeLeaseOfLaterDepartureHasExpired) {
  const MemberId member = cluster_.get_member(kFailingNode);
  injector_.crash_node(kFailingNode, true);
  cluster_.wait_until([&] { return !get_view().contains(member); });
  injector_.crash_node(kSecondNode, true);
  cluster_.wait_until([this] { return get_view().departures.front().recoverer != MemberId::none; });

  ASSERT_EQ(get_view().departures.size(), 2U);
  EXPECT_EQ(cluster_.get_engine(0).get_rebuild_progress().phase, RebuildPhase::fencing);
}

TEST_F(TakeoverTest, RecoversWithoutSilentOldestMember) {
  const std::string name = make_name(1, kSecondNode);
  acquire_lock(kFailingNode, name, Mode::EX);
  injector_.pause_node(0, 700ms);
  injector_.demote_node(0);
  const MemberId member = cluster_.get_member(kFailingNode);
  injector_.crash_node(kFailingNode, true);
  cluster_.run_for(600ms);
  client_.complete_recovery(1, member);
  cluster_.run_for(20ms);

  EXPECT_TRUE(is_granted_at_once(kSecondNode, name, Mode::EX));
}

TEST_F(TakeoverTest, StartsNoSecondHandlerBesideSilentOne) {
  const MemberId member = crash_node();
  injector_.pause_node(0, 700ms);
  injector_.demote_node(0);
  cluster_.run_for(600ms);

  EXPECT_FALSE(
      cluster_.call_engine(1, [&](Engine& engine) { return engine.complete_recovery(member); })
          .is_ok());
}

class AutomaticDemotionTest : public TakeoverTest {
 protected:
  static ClusterOptions make_automatic_options() {
    ClusterOptions options = make_options();
    options.engine.membership.demotes_automatically = true;
    return options;
  }
  AutomaticDemotionTest() : TakeoverTest(make_automatic_options()) {}
};

TEST_F(AutomaticDemotionTest, ServesFreeNameOfMasterThatPausesDuringRecovery) {
  cluster_.run_for(3s);
  crash_node();
  cluster_.run_for(100ms);
  injector_.pause_node(kSecondNode, 600ms);
  const ClientLock& lock = request_lock(1, make_name(kSecondNode), Mode::EX);
  cluster_.run_for(100ms);

  EXPECT_EQ(lock.outcome, StatusCode::ok);
}

TEST_F(AutomaticDemotionTest, DemotionDoesNotOvertakeRetainedLockRecords) {
  cluster_.run_for(3s);
  injector_.crash_node(kFailingNode, true);
  cluster_.wait_until([this] {
    return cluster_.get_engine(0).get_rebuild_progress().phase == RebuildPhase::fencing;
  });
  cluster_.run_for(20ms);
  injector_.cut_links(get_node_bit(kSecondNode), get_node_bit(1), false, 600ms);
  cluster_.run_for(350ms);
  injector_.pause_node(kSecondNode, 300ms);
  cluster_.run_for(1s);

  EXPECT_TRUE(is_granted_at_once(0, make_name(kSecondNode, 1), Mode::EX));
}

}  // namespace
}  // namespace interlock::simulator
