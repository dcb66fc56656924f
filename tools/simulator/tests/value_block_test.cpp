// A value block starts invalid and ends with its last lock. Only a lock above CR makes it valid.
#include "simulator/tests/takeover_fixture.hpp"

namespace interlock::simulator {
namespace {

class ValueBlockTest : public TakeoverTest {
 protected:
  // Returns an NL lock of `node` that keeps the value "old".
  ClientLock& keep_value(NodeId node, std::string_view name) {
    ClientLock& lock = acquire_lock(node, name, Mode::NL);
    write_value(1, name, "old");
    return lock;
  }
  ClientLock& acquire_persistent_lock(NodeId node, std::string_view name, Mode mode,
                                      bool adopts_orphan = false) {
    ClientLock& lock =
        request_lock(node, name, mode, {.persistent = true, .adopt_orphan = adopts_orphan});
    EXPECT_EQ(cluster_.wait_for_outcome(lock), StatusCode::ok);
    return lock;
  }
  void create_orphan(NodeId node, std::string_view name, Mode mode) {
    client_.release_lock(acquire_persistent_lock(node, name, mode), {.orphan = true});
    cluster_.run_for(5ms);
  }
  // Unlike read_value(), it waits for no holder.
  std::string read_bytes(std::string_view name) {
    return std::string(cluster_.read_value(0, acquire_lock(0, name, Mode::NL).id)->get_bytes());
  }
};

TEST_F(ValueBlockTest, IsValidOnlyFromWriteUntilLastLockEnds) {
  ClientLock& keeper = acquire_lock(2, name_, Mode::NL);
  EXPECT_EQ(read_value(1, name_), std::nullopt);
  write_value(1, name_, "");
  EXPECT_EQ(read_value(1, name_), "");
  client_.release_lock(keeper);
  cluster_.run_for(5ms);

  EXPECT_EQ(read_value(1, name_), std::nullopt);
}

TEST_F(ValueBlockTest, OutlastsHandoverAndOutlastsTakeoverOnlyUnderLockAboveConcurrentRead) {
  const std::array<std::function<void()>, 5> changes{
      [this] { injector_.demote_node(kFailingNode); },
      [this] { injector_.promote_node(kFailingNode); },
      [this] { injector_.leave_cluster(kFailingNode); },
      [this] { injector_.start_node(kFailingNode); }, [this] { recover_member(crash_node()); }};
  for (std::size_t index = 0; index < changes.size(); ++index) {
    const bool is_handover = index % 2 == 1;
    std::map<Mode, std::string> names;
    for (const Mode mode : kModes) {
      ClientLock& keeper = keep_value(2, names[mode] = make_name());
      acquire_lock(2, names[mode], mode);
      client_.release_lock(keeper);
    }
    cluster_.run_for(5ms);
    changes[index]();
    cluster_.run_for(1s);
    for (const auto& [mode, name] : names) {
      const ValueBlock value = *cluster_.read_value(1, acquire_lock(1, name, Mode::NL).id);
      EXPECT_EQ(value.is_valid, is_handover || mode > Mode::CR)
          << name << " " << get_mode_name(mode);
      EXPECT_EQ(value.get_bytes(), is_handover || mode > Mode::CR ? "old" : "") << name;
    }
  }
}

TEST_F(ValueBlockTest, IsValidForDemotedHolderBeforeItsRestoration) {
  keep_value(kFailingNode, name_);
  acquire_lock(kFailingNode, name_, Mode::PR);
  const std::string unwritten_name = make_name();
  acquire_lock(kFailingNode, unwritten_name, Mode::PR);
  // The demoted node restores nothing before it has the flush marker of node 1.
  cluster_.get_network().hold_link(1, kFailingNode);
  demote_node();
  ClientLock& reader = request_lock(kFailingNode, name_, Mode::PR);
  ClientLock& other_reader = request_lock(kFailingNode, unwritten_name, Mode::PR);
  EXPECT_TRUE(is_granted_at_once(2, name_, Mode::PR));
  EXPECT_TRUE(is_granted_at_once(kFailingNode, make_name(), Mode::EX));
  cluster_.get_network().release_link(1, kFailingNode);

  ASSERT_EQ(cluster_.wait_for_outcome(reader), StatusCode::ok);
  EXPECT_EQ(cluster_.read_value(kFailingNode, reader.id)->get_bytes(), "old");
  ASSERT_EQ(cluster_.wait_for_outcome(other_reader), StatusCode::ok);
  EXPECT_FALSE(cluster_.read_value(kFailingNode, other_reader.id)->is_valid);
}

TEST_F(ValueBlockTest, IsRestoredByOrphanAboveConcurrentRead) {
  std::map<Mode, std::string> names;
  for (const Mode mode : {Mode::CR, Mode::CW, Mode::PR, Mode::PW, Mode::EX}) {
    keep_value(2, names[mode] = make_name());
    create_orphan(1, names[mode], mode);
  }
  recover_member(crash_node());
  for (const auto& [mode, name] : names) {
    EXPECT_EQ(read_bytes(name), mode > Mode::CR ? "old" : "") << get_mode_name(mode);
  }
}

TEST_F(ValueBlockTest, IsRestoredByInheritedOrphan) {
  keep_value(2, name_);
  acquire_persistent_lock(1, name_, Mode::PR);
  recover_member(crash_node(1));
  recover_member(crash_node());
  EXPECT_EQ(read_bytes(name_), "old");
}

TEST_F(ValueBlockTest, IsNotRestoredByOrphanWhoseAdopterMayHaveEndedIt) {
  const std::string name = "@3/row";
  keep_value(0, name);
  create_orphan(1, name, Mode::PR);
  injector_.demote_node(2);  // The keeper's restore then awaits no message of the adopter.
  cluster_.run_for(300ms);
  ClientLock& adopter = acquire_persistent_lock(2, name, Mode::PR, /*adopts_orphan=*/true);
  cluster_.get_network().hold_link(2, 1);
  client_.release_lock(adopter);
  write_value(0, name, "new");
  const MemberId master = cluster_.get_member(kFailingNode);
  injector_.crash_node(kFailingNode, true);
  cluster_.run_for(400ms);
  cluster_.get_network().release_link(2, 1);
  cluster_.run_for(1s);
  recover_member(master);
  EXPECT_EQ(read_value(0, name), std::nullopt);
}

TEST_F(ValueBlockTest, IsNotRestoredByOrphanThatWasGuardedBesideWriter) {
  keep_value(2, name_);
  ClientLock& reader = acquire_persistent_lock(1, name_, Mode::PR);
  // Only the master gets this release, and both nodes fail.
  for (const NodeId node : {0, 2}) {
    cluster_.get_network().hold_link(1, node);
  }
  client_.release_lock(reader);
  ClientLock& writer = acquire_lock(2, name_, Mode::PW);
  const std::array failed_members{cluster_.get_member(1), cluster_.get_member(kFailingNode)};
  for (const NodeId node : {0, 2}) {
    cluster_.get_network().truncate_link(1, node, 0);
    cluster_.get_network().release_link(1, node);
  }
  for (const MemberId member : failed_members) {
    injector_.crash_node(get_node(member), true);
  }
  cluster_.run_for(1s);
  for (const MemberId member : failed_members) {
    client_.complete_recovery(0, member);
  }
  cluster_.wait_until_stable();
  ASSERT_EQ(cluster_.get_engine(0).get_statistics().orphan_count, 1);
  client_.set_value(writer, "new");
  client_.release_lock(writer, {.acknowledge = true});
  cluster_.run_for(5ms);
  injector_.start_node(kFailingNode);
  cluster_.run_for(3s);
  EXPECT_EQ(read_value(0, name_), "new");
  demote_node();
  EXPECT_EQ(read_value(0, name_), std::nullopt);
}

// The demoted master sees its last lock end while the successor has granted another.
TEST_F(ValueBlockTest, StaysInvalidAfterUnawareMasterReplacesItsLastLock) {
  ClientLock& first = keep_value(kFailingNode, name_);
  demote_node_unnoticed();
  acquire_lock(2, name_, Mode::NL);
  client_.release_lock(first);
  request_lock(kFailingNode, name_, Mode::NL);
  cluster_.wait_until_stable();

  EXPECT_EQ(read_value(1, name_), std::nullopt);
}

TEST_F(ValueBlockTest, StaysInvalidUntilWriteAfterUnawareMasterReleasesItsLastLock) {
  ClientLock& first = acquire_lock(kFailingNode, name_, Mode::NL);
  ASSERT_EQ(read_value(1, name_), std::nullopt);
  demote_node_unnoticed();
  acquire_lock(2, name_, Mode::NL);
  client_.release_lock(first);
  cluster_.wait_until_stable();

  EXPECT_EQ(read_value(1, name_), std::nullopt);
  write_value(1, name_, "new");
  EXPECT_EQ(read_value(0, name_), "new");
}

TEST_F(ValueBlockTest, KeepsInvalidationOfRollbackThatFailedMasterNeverReceived) {
  const auto call_engine = [this](auto operation) { return cluster_.call_engine(0, operation); };
  const auto acquire_unchecked_lock = [&](Mode mode) {
    const LockId lock = *call_engine(
        [&](Engine& engine) { return engine.request_lock({.name = name_, .mode = mode}); });
    cluster_.run_for(10ms);
    return lock;
  };
  const LockId writer = acquire_unchecked_lock(Mode::EX);
  injector_.pause_node(kFailingNode, 10ms);
  ASSERT_TRUE(call_engine([&](Engine& engine) {
    return *engine.prepare_rollback(writer, Mode::PR, true) &&
           engine.request_conversion(writer, Mode::PR, {}, {}).is_ok();
  }));
  recover_member(crash_node());
  ASSERT_TRUE(
      call_engine([&](Engine& engine) { return engine.release_lock(writer, {}, {}); }).is_ok());
  cluster_.run_for(10ms);

  EXPECT_FALSE(cluster_.read_value(0, acquire_unchecked_lock(Mode::PR))->is_valid);
}

TEST_F(ValueBlockTest, NeverReturnsValueWhoseOverwriteWasLostInFlight) {
  const std::string converted_name = make_name();
  keep_value(2, name_);
  keep_value(2, converted_name);
  ClientLock& released = acquire_lock(1, name_, Mode::EX);
  ClientLock& converted = acquire_lock(1, converted_name, Mode::EX);
  injector_.cut_links(get_node_bit(1), get_node_bit(kFailingNode), false, 200ms);
  client_.set_value(released, "new");
  client_.release_lock(released);
  client_.set_value(converted, "new");
  client_.request_conversion(converted, Mode::PR);
  demote_node();
  cluster_.wait_until_stable();

  EXPECT_EQ(read_value(2, name_), std::nullopt);
  EXPECT_EQ(read_value(2, converted_name), "new");
}

TEST_F(ValueBlockTest, ReturnsWithDemotedHolderAndRecallsInvalidCopies) {
  keep_value(2, name_);
  acquire_lock(kFailingNode, name_, Mode::PR);
  pause_and_demote_node(300ms);
  obtain_delegation(1, name_, Mode::CR);
  ASSERT_EQ(read_value(1, name_), std::nullopt);
  cluster_.wait_until_stable();

  EXPECT_EQ(read_value(1, name_), "old");
}

TEST_F(ValueBlockTest, IsInvalidatedOnlyByFailedWriter) {
  const std::array names{make_name(1), make_name(1)};
  for (const std::string& name : names) {
    keep_value(2, name);
  }
  acquire_lock(kFailingNode, names[0], Mode::PW);
  acquire_lock(kFailingNode, names[1], Mode::CW);
  recover_member(crash_node());

  EXPECT_EQ(read_value(2, names[0]), std::nullopt);
  EXPECT_EQ(read_value(2, names[1]), "old");
}

}  // namespace
}  // namespace interlock::simulator
