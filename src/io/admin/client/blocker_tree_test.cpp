#include "admin/client/blocker_tree.hpp"

#include <fmt/core.h>
#include <gmock/gmock.h>

namespace interlock::admin {
namespace {

using testing::ElementsAre;
using testing::Pair;

class BlockerTreeTest : public testing::Test {
 protected:
  // Returns the lock. A transaction is a number, which is also its label.
  LockEntry add_holder(std::uint64_t transaction, const std::string& name, Mode mode) {
    LockEntry lock = make_lock(transaction, name);
    lock.held_mode = mode;
    holders_.counts.push_back({name, mode, 1});
    return holders_.holders.emplace_back(lock);
  }
  void add_waiter(std::uint64_t transaction, const std::string& name, Mode mode) {
    add_request(make_lock(transaction, name), mode);
  }
  void add_range_holder(std::uint64_t transaction, std::int64_t begin, std::int64_t end) {
    add_holder(transaction, "seat", Mode::EX);
    holders_.holders.back().range.value = *encode_range(make_integer_range(begin, end));
  }
  void add_range_waiter(std::uint64_t transaction, std::int64_t begin, std::int64_t end) {
    add_waiter(transaction, "seat", Mode::EX);
    waits_.back().range.value = *encode_range(make_integer_range(begin, end));
  }
  void add_request(LockEntry lock, Mode mode) {
    lock.requested_mode = mode;
    lock.sequence = waits_.size() + 1;
    waits_.push_back(lock);
  }

  Json build_tree(std::size_t limit = 5) const {
    BlockerGraph graph(waits_);
    graph.set_holders({holders_});
    return make_blocker_tree(graph, limit);
  }

  std::vector<std::pair<std::string, int>> list_roots() const {
    std::vector<std::pair<std::string, int>> roots;
    const Json tree = build_tree();
    for (const Json& root : tree["root_blockers"]) {
      roots.emplace_back(root["label"], root["blocked_request_count"]);
    }
    return roots;
  }

 private:
  LockEntry make_lock(std::uint64_t transaction, const std::string& name) {
    return {.lock = static_cast<LockId>(++last_lock_id_),
            .name = name,
            .transaction = {1, transaction},
            .label = std::to_string(transaction)};
  }

  std::vector<LockEntry> waits_;
  HolderList holders_;
  std::uint64_t last_lock_id_ = 0;
};

TEST_F(BlockerTreeTest, HolderBlocksTheQueueFromItsFirstConflict) {
  add_holder(1, "table", Mode::CR);
  add_holder(2, "table", Mode::CW);
  add_waiter(3, "table", Mode::PR);
  add_waiter(4, "table", Mode::EX);
  add_waiter(5, "table", Mode::CR);
  EXPECT_THAT(list_roots(), ElementsAre(Pair("2", 3), Pair("1", 2)));
}

TEST_F(BlockerTreeTest, RangeBlocksOnlyRequestsThatOverlapItOrWaitBehindOne) {
  add_range_holder(1, 0, 2);
  add_range_holder(2, 6, 8);
  add_range_waiter(3, 1, 4);
  add_range_waiter(4, 3, 5);
  add_range_waiter(5, 5, 7);
  EXPECT_THAT(list_roots(), ElementsAre(Pair("1", 2), Pair("2", 1)));
}

TEST_F(BlockerTreeTest, CountsARequestOnceThatTwoPathsReach) {
  add_holder(1, "row", Mode::EX);
  for (const std::uint64_t transaction : {2, 3}) {
    add_waiter(transaction, "row", Mode::EX);
    add_holder(transaction, "table", Mode::CW);
  }
  add_waiter(4, "table", Mode::EX);
  EXPECT_THAT(list_roots(), ElementsAre(Pair("1", 3)));
  const Json waiters = build_tree()["resources"][0]["waiters"];
  EXPECT_TRUE(waiters[0]["blocks"][0].contains("waiters"));
  EXPECT_FALSE(waiters[1]["blocks"][0].contains("waiters"));
}

TEST_F(BlockerTreeTest, ConversionPrecedesAnEarlierWaiter) {
  add_holder(1, "row", Mode::PR);
  const LockEntry converter = add_holder(2, "row", Mode::PR);
  add_waiter(3, "row", Mode::EX);
  add_request(converter, Mode::EX);
  EXPECT_THAT(list_roots(), ElementsAre(Pair("1", 2)));
  EXPECT_EQ(build_tree()["resources"][0]["waiters"][0]["label"], "2");
}

TEST_F(BlockerTreeTest, ShowsACycleAlthoughItHasNoRoot) {
  add_holder(1, "a", Mode::EX);
  add_holder(2, "b", Mode::EX);
  add_waiter(1, "b", Mode::EX);
  add_waiter(2, "a", Mode::EX);
  EXPECT_THAT(list_roots(), ElementsAre());
  EXPECT_EQ(build_tree()["resources"].size(), 1);
  EXPECT_EQ(build_tree()["omitted_resource_count"], 0);
}

TEST_F(BlockerTreeTest, ShowsAWaiterBeyondTheLimitThatBlocksOthers) {
  add_holder(1, "table", Mode::EX);
  for (std::uint64_t transaction = 2; transaction <= 2001; ++transaction) {
    add_waiter(transaction, "table", Mode::CW);
  }
  add_holder(1501, "row", Mode::EX);
  add_waiter(3000, "row", Mode::PR);
  const Json waiters = build_tree(2)["resources"][0]["waiters"];
  ASSERT_EQ(waiters.size(), 3);
  EXPECT_EQ(waiters[2]["queue_position"], 1500);
  EXPECT_EQ(waiters[2]["blocks"][0]["name"], "row");
}

TEST_F(BlockerTreeTest, BoundsTheOutputOfALongChain) {
  for (std::uint64_t transaction = 1; transaction <= 20'000; ++transaction) {
    add_holder(transaction, fmt::format("row/{}", transaction), Mode::EX);
    add_waiter(transaction + 1, fmt::format("row/{}", transaction), Mode::EX);
  }
  const Json tree = build_tree();
  EXPECT_EQ(tree["root_blockers"][0]["blocked_request_count"], 20'000);
  EXPECT_EQ(tree["omitted_resource_count"], 20'000 - 50);
  EXPECT_LT(tree.dump().size(), 50'000);
}

}  // namespace
}  // namespace interlock::admin
