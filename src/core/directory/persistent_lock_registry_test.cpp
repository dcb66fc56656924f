#include "directory/persistent_lock_registry.hpp"

#include <gtest/gtest.h>

namespace interlock {
namespace {

const MemberId kSelf = make_member_id(0, 4);
const MemberId kFirstPeer = make_member_id(1, 1);
const MemberId kSecondPeer = make_member_id(2, 2);
const MemberId kDeparted = make_member_id(3, 3);

PersistentLockKey make_key(char name) {
  const LockReference holder{kDeparted, static_cast<LockId>(name)};
  return {std::string_view("abcde").substr(name - 'a', 1), holder, holder};
}

class PersistentLockRegistryTest : public testing::Test {
 protected:
  // Each character of `names` is the name of one lock of kDeparted.
  void receive_part(MemberId sender, std::uint64_t version, std::string_view names, bool is_last) {
    PersistentLockSnapshot part{kDeparted, version, {}, is_last};
    for (const char name : names) {
      part.locks.push_back({make_key(name), Mode::EX});
    }
    registry_.handle_message(sender, part);
  }
  std::string list_names() const {
    std::string names;
    for (const PersistentLock& lock : registry_.get_locks(kDeparted).get_entries()) {
      names += lock.key.name;
    }
    return names;
  }

  View view_{
      .nodes = 0b111, .members = {kSelf, kFirstPeer, kSecondPeer}, .departures = {{kDeparted}}};
  Outbox outbox_;
  std::vector<EngineEvent> events_;
  NodeContext context_{.view = view_, .outbox = outbox_, .events = events_, .self = kSelf};
  MemberBarrier barrier_{context_};
  PersistentLockRegistry registry_{context_, barrier_};
};

TEST_F(PersistentLockRegistryTest, CombinesPartsOfOneVersionWithoutEndedEntries) {
  receive_part(kFirstPeer, 5, "abc", false);
  registry_.handle_message(kFirstPeer, PersistentLockEnd{make_key('b')});
  registry_.handle_message(kFirstPeer, PersistentLockEnd{make_key('e')});
  receive_part(kSecondPeer, 5, "ab", false);
  EXPECT_FALSE(registry_.has_delivered_locks(kDeparted));
  receive_part(kSecondPeer, 5, "cde", true);
  EXPECT_EQ(list_names(), "acd");
  receive_part(kFirstPeer, 5, "de", true);
  EXPECT_EQ(list_names(), "acd");
}

TEST_F(PersistentLockRegistryTest, KeepsOnlyHighestVersion) {
  receive_part(kFirstPeer, 5, "ac", false);
  receive_part(kSecondPeer, 7, "bc", true);
  receive_part(kFirstPeer, 5, "d", true);
  EXPECT_EQ(list_names(), "bc");
}

TEST_F(PersistentLockRegistryTest, DemandsEachVersionFromOneLiveMember) {
  const auto count_demands_after_offer = [&](MemberId sender, std::uint64_t version) {
    registry_.handle_message(sender, PersistentLockOffer{kDeparted, version});
    return outbox_.get_sent_message_count(PersistentLockDemand::kType);
  };
  EXPECT_EQ(count_demands_after_offer(kSecondPeer, 0), 1);
  EXPECT_EQ(count_demands_after_offer(kFirstPeer, 0), 1);
  EXPECT_EQ(count_demands_after_offer(kSecondPeer, 7), 2);
  EXPECT_EQ(count_demands_after_offer(kSecondPeer, 7), 2);
  view_.members[get_node(kSecondPeer)] = MemberId::none;
  EXPECT_EQ(count_demands_after_offer(kFirstPeer, 5), 3);
}

TEST_F(PersistentLockRegistryTest, PendingBarrierFollowsDemand) {
  const auto receive_replies = [&](std::uint64_t number) {
    for (const MemberId member : {kSelf, kFirstPeer, kSecondPeer}) {
      barrier_.handle_message(member, BarrierReply{number});
    }
  };
  const std::uint64_t number = barrier_.start_barrier([] {});
  registry_.handle_message(kFirstPeer, PersistentLockOffer{kDeparted, 5});
  receive_replies(number);
  EXPECT_FALSE(barrier_.has_passed(number));
  receive_replies(number + 1);
  EXPECT_TRUE(barrier_.has_passed(number));
}

TEST_F(PersistentLockRegistryTest, BarrierWaitsForLastPart) {
  const std::uint64_t number = barrier_.start_barrier([] {});
  receive_part(kFirstPeer, 5, "ab", false);
  for (const MemberId member : {kSelf, kFirstPeer, kSecondPeer}) {
    barrier_.handle_message(member, BarrierReply{number});
  }
  EXPECT_FALSE(barrier_.has_passed(number));
  receive_part(kFirstPeer, 7, "bc", true);  // The sender has started again with a later version.
  EXPECT_TRUE(barrier_.has_passed(number));
  EXPECT_EQ(list_names(), "bc");
}

TEST_F(PersistentLockRegistryTest, RepeatsEndsOfDepartedSenderInSlices) {
  context_.slice_size = 1;
  for (const char name : std::string_view("abcde")) {
    registry_.handle_message(kSecondPeer, PersistentLockEnd{make_key(name)});
  }
  const View previous_view = view_;
  ++view_.epoch;
  view_.nodes = 0b011;
  view_.members[get_node(kSecondPeer)] = MemberId::none;
  registry_.install_view(previous_view);
  EXPECT_EQ(outbox_.get_sent_message_count(PersistentLockEnd::kType), 4);
  registry_.handle_message(kFirstPeer, PersistentLockDemand{.is_acknowledgement = true});
  EXPECT_EQ(outbox_.get_sent_message_count(PersistentLockEnd::kType), 5);
}

}  // namespace
}  // namespace interlock
