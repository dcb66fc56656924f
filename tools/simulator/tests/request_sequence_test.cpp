// A sequence of requests takes one round trip when uncontended, and sequences form no cycle.
#include <gtest/gtest.h>

#include "simulator/scenario/scripted_cluster.hpp"

namespace interlock::simulator {
namespace {

constexpr Duration kSequenceLinkDelay = 1ms;

class RequestSequenceTest : public testing::Test {
 protected:
  // Returns the locks in the order of their names.
  std::vector<ClientLock*> request_names(ClientTransaction& transaction,
                                         const std::set<std::string>& names,
                                         const RequestOptions& options = {}) {
    std::vector<LockSpecification> specifications;
    specifications.reserve(names.size());
    for (const std::string& name : names) {
      specifications.push_back({name, Mode::EX});
    }
    return client_.request_ordered_locks(transaction, specifications, options);
  }
  static std::set<std::string> make_row_names(int count) {
    std::set<std::string> names;
    for (int index = 0; index < count; ++index) {
      names.insert(fmt::format("row/{}", index));
    }
    return names;
  }
  static bool are_granted(const std::vector<ClientLock*>& locks) {
    return std::ranges::all_of(
        locks, [](const ClientLock* lock) { return lock->outcome == StatusCode::ok; });
  }
  // Returns the number of whole round trips until all of `names` are granted.
  std::int64_t count_round_trips(const std::set<std::string>& names) {
    const TrueTime start_time = cluster_.get_scheduler().get_time();
    const std::vector<ClientLock*> locks = request_names(cluster_.begin_transaction(0), names);
    cluster_.wait_until([&] { return are_granted(locks); });
    return (cluster_.get_scheduler().get_time() - start_time) / (2 * kSequenceLinkDelay);
  }

  static ClusterOptions make_options() {
    ClusterOptions options{.node_count = 4, .network = {kSequenceLinkDelay, kSequenceLinkDelay, 0}};
    options.engine.limits.request_window = 8;
    options.engine.policy.placement = Placement::directory_node;
    return options;
  }

  ScriptedCluster cluster_{make_options()};
  Client& client_ = cluster_.get_client();
};

TEST_F(RequestSequenceTest, UncontendedSequenceTakesOneRoundTrip) {
  EXPECT_EQ(count_round_trips(make_row_names(12)), 1);
}

TEST_F(RequestSequenceTest, ValueBlocksCostNoRoundTrip) {
  for (const std::string& name : make_row_names(12)) {
    ClientLock& lock = cluster_.acquire_lock(cluster_.begin_transaction(1), name, Mode::EX);
    client_.set_value(lock, name);
    client_.request_conversion(lock, Mode::NL);
  }
  cluster_.run_for(20ms);
  EXPECT_EQ(count_round_trips(make_row_names(12)), 1);
}

TEST_F(RequestSequenceTest, FreeRangesOfOneNameTakeOneRoundTrip) {
  const std::array<KeyRange, 3> ranges{{{"a", "b"}, {"c", "d"}, {"e", "f"}}};
  std::vector<LockSpecification> specifications;
  specifications.reserve(ranges.size());
  for (const KeyRange& range : ranges) {
    specifications.push_back({"@1/seats", Mode::EX, &range});
  }
  const std::vector<ClientLock*> locks =
      client_.request_ordered_locks(cluster_.begin_transaction(0), specifications);
  cluster_.run_for(3 * kSequenceLinkDelay);
  EXPECT_TRUE(are_granted(locks));
}

TEST_F(RequestSequenceTest, LongSequenceTakesOneRoundTripPerWindow) {
  EXPECT_LE(count_round_trips(make_row_names(160)), 160 / 8);
}

TEST_F(RequestSequenceTest, WaitingSequenceYieldsLaterNames) {
  ClientTransaction& holder = cluster_.begin_transaction(1);
  cluster_.acquire_lock(holder, "b", Mode::EX);
  const std::vector<ClientLock*> locks =
      request_names(cluster_.begin_transaction(0), {"a", "b", "c"});
  cluster_.run_for(20s);  // Longer than any request may await its first answer.
  EXPECT_EQ(locks[0]->outcome, StatusCode::ok);
  EXPECT_TRUE(locks[1]->is_queued());
  EXPECT_TRUE(locks[2]->is_pending());
  cluster_.acquire_lock(holder, "c", Mode::EX);
  client_.end_transaction(holder);
  cluster_.wait_until([&] { return are_granted(locks); });
}

TEST_F(RequestSequenceTest, FailureCancelsLaterRequests) {
  cluster_.acquire_lock(cluster_.begin_transaction(1), "b", Mode::EX);
  const std::vector<ClientLock*> locks =
      request_names(cluster_.begin_transaction(0), {"a", "b", "c", "d"});
  cluster_.wait_until([&] { return locks[1]->is_queued(); });
  client_.cancel_request(*locks[1]);
  EXPECT_EQ(locks[0]->outcome, StatusCode::ok);
  EXPECT_EQ(locks[2]->outcome, StatusCode::cancelled);
  EXPECT_EQ(locks[3]->outcome, StatusCode::cancelled);
  EXPECT_EQ(cluster_.try_lock(2, "d", Mode::EX), StatusCode::ok);
}

// LOCK-17. Both grants of the first sequence wait for the lock log, and the crash voids one. The
// parameter tells whether a conversion then goes ahead of that request.
class VoidSequenceGrantTest : public RequestSequenceTest,
                              public testing::WithParamInterface<bool> {};

TEST_P(VoidSequenceGrantTest, DoesNotWaitWhileItHoldsLaterName) {
  FaultInjector& injector = cluster_.get_injector();
  const std::set<std::string> names{"@1/customer", "@3/seat"};
  ClientLock& converter =
      cluster_.acquire_lock(cluster_.begin_transaction(0), "@1/customer", Mode::NL);
  cluster_.get_network().hold_link(0, 2);
  const std::vector<ClientLock*> first_locks =
      request_names(cluster_.begin_transaction(2), names, {.persistent = true});
  cluster_.run_for(10ms);
  const std::vector<ClientLock*> second_locks =
      request_names(cluster_.begin_transaction(3), names, {.persistent = true});
  cluster_.wait_until([&] { return second_locks[0]->is_queued(); });
  if (GetParam()) {
    cluster_.queue_conversion(converter, Mode::EX);
  }
  injector.demote_node(2);
  cluster_.wait_until(
      [&] { return cluster_.get_engine(2).get_membership().get_view().is_demoted(2); });
  injector.crash_node(1, /*refuses_connections=*/true);
  cluster_.run_for(50ms);
  cluster_.get_network().release_link(0, 2);
  EXPECT_EQ(cluster_.wait_for_outcome(*first_locks[0]),
            GetParam() ? StatusCode::retryable : StatusCode::ok);
  client_.end_transaction(*first_locks[1]->transaction);
  client_.release_lock(converter);
  EXPECT_EQ(cluster_.wait_for_outcome(*second_locks[1]), StatusCode::ok);
}

INSTANTIATE_TEST_SUITE_P(BehindConversion, VoidSequenceGrantTest, testing::Bool());

TEST_F(RequestSequenceTest, OverlappingSequencesNeverDeadlock) {
  struct Session {
    ClientTransaction* transaction = nullptr;
    std::vector<ClientLock*> locks;
  };
  Random random(1);
  std::array<Session, 12> sessions;
  for (int commit_count = 0; commit_count < 1000;) {
    cluster_.run_for(random.draw_duration({}, 300us));
    Session& session = sessions[random.draw_index(sessions.size())];
    ASSERT_TRUE(std::ranges::all_of(session.locks, [](const ClientLock* lock) {
      return lock->outcome.value_or(StatusCode::ok) == StatusCode::ok;
    }));
    if (!are_granted(session.locks)) {
      continue;
    }
    if (session.transaction != nullptr) {
      client_.end_transaction(*session.transaction);
      ++commit_count;
    }
    std::set<std::string> names;
    while (names.size() < 4) {
      names.insert(fmt::format("row/{}", random.draw_index(16)));
    }
    session.transaction = &cluster_.begin_transaction(random.draw_index(4));
    session.locks =
        request_names(*session.transaction, names, {.persistent = random.draw_chance(10)});
  }
}

}  // namespace
}  // namespace interlock::simulator
