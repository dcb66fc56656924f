#include "directory/directory.hpp"

#include <gtest/gtest.h>

namespace interlock {
namespace {

using Kind = DirectoryAnswer::Kind;

TEST(ShardMapTest, MovesOnlyShardsOfChangedNode) {
  ShardMap with_node;
  ShardMap without_node;
  with_node.assign_shards(0xff);
  without_node.assign_shards(0xf7);
  std::size_t moved_count = 0;
  for (std::size_t shard = 0; shard < kShardCount; ++shard) {
    const bool has_moved = with_node.get_owner(shard) != without_node.get_owner(shard);
    EXPECT_EQ(has_moved, with_node.get_owner(shard) == 3);
    moved_count += has_moved ? 1 : 0;
  }
  EXPECT_NEAR(moved_count, kShardCount / 8.0, 60);
}

TEST(ShardMapTest, SelectsNextOwnerAsWitness) {
  ShardMap with_node;
  ShardMap without_node;
  with_node.assign_shards(0xff);
  without_node.assign_shards(0xf7);
  for (std::size_t shard = 0; shard < kHashedShardCount; ++shard) {
    EXPECT_EQ(with_node.find_witness(shard, 3), without_node.get_owner(shard));
  }
  EXPECT_EQ(with_node.find_witness(kHashedShardCount + 3, 3), std::nullopt);
}

TEST(ShardMapTest, RecognizesOnlyCanonicalHomePrefix) {
  EXPECT_EQ(get_shard(HashedName("@0/")), kHashedShardCount);
  EXPECT_EQ(get_shard(HashedName("@63/tx/1")), kHashedShardCount + 63);
  for (const char* name : {"@", "@/", "@3", "@03/x", "@64/x", "@-1/x", "@3x/", "x@3/"}) {
    EXPECT_LT(get_shard(HashedName(name)), kHashedShardCount) << name;
  }
}

class DirectoryTest : public testing::Test {
 protected:
  void install_view(std::initializer_list<NodeId> nodes, NodeMask witnessed_nodes = 0) {
    const View previous_view = std::exchange(view_, {.epoch = view_.epoch + 1});
    for (const NodeId node : nodes) {
      view_.nodes |= get_node_bit(node);
      view_.members[node] = make_member_id(node, 1);
      view_.role_epochs[node] = 1;
    }
    directory_.install_view(previous_view, {witnessed_nodes});
  }

  void complete_rebuild() {
    directory_.finish_registration();
    directory_.resume_lookups([](Coverage) { return true; });
  }

  View view_;
  Outbox outbox_;
  std::vector<EngineEvent> events_;
  NodeContext context_{view_, outbox_, events_, 1024, make_member_id(0, 1)};
  Directory directory_{context_};
  const HashedName name_{"@0/row"};
};

TEST_F(DirectoryTest, AnswersOnlyAfterRegistrationAndRecovery) {
  install_view({0, 1});
  EXPECT_EQ(directory_.look_up(name_).kind, Kind::unknown);
  directory_.finish_registration();
  EXPECT_EQ(directory_.look_up(name_).kind, Kind::orphaned);
  complete_rebuild();
  EXPECT_EQ(directory_.look_up(name_).kind, Kind::free);
}

TEST_F(DirectoryTest, OrphansOnlyNamesOfDepartedMaster) {
  install_view({0, 1, 2});
  complete_rebuild();
  directory_.record_master(name_, 1, true);
  directory_.remove_master(name_, 2);
  EXPECT_EQ(directory_.look_up(name_).master, 1U);

  install_view({0, 2});
  EXPECT_EQ(directory_.look_up(name_).kind, Kind::unknown);
  directory_.finish_registration();
  EXPECT_EQ(directory_.look_up(name_).kind, Kind::orphaned);
  EXPECT_EQ(directory_.look_up(HashedName("@0/other")).kind, Kind::free);
  complete_rebuild();
  EXPECT_EQ(directory_.look_up(name_).kind, Kind::free);
  directory_.run_slice();
  EXPECT_EQ(directory_.get_entry_count(), 0U);
}

TEST_F(DirectoryTest, WitnessesRegisteredNameUnlessAssigned) {
  const HashedName assigned_name("@0/assigned");
  install_view({0, 1});
  complete_rebuild();
  directory_.record_master(name_, 1, false);
  directory_.record_master(assigned_name, 1, true);

  install_view({0}, get_node_bit(1));
  directory_.finish_registration();
  EXPECT_EQ(directory_.look_up(name_).coverage.master, make_member_id(1, 1));
  EXPECT_EQ(directory_.look_up(assigned_name).coverage.master, MemberId::none);
}

}  // namespace
}  // namespace interlock
