// Kills each set of nodes, and drops unsynced writes, at each step of a prepare, an adoption, an
// end and a checkpoint.
#include "persistent/lock_store.hpp"
#include "protocol/persistent_lock_messages.hpp"
#include "simulator/tests/prepared_fixture.hpp"

namespace interlock::simulator {
namespace {

constexpr NodeId kPreparingNode = 1;
constexpr NodeId kEndingNode = 2;
constexpr NodeMask kEveryNode = 0b111;

// Node 0 is the keeper. Each node is the master of a lock, and a failure ends the read locks of a
// node unless their masters know that they are persistent.
const std::vector<NamedMode> kBookingLocks{{"@0/seat", Mode::EX},
                                           {"@1/flight", Mode::PR},
                                           {"@2/route", Mode::CR},
                                           {"fare", Mode::CW},
                                           {"passenger", Mode::PW}};
const std::vector<NamedMode> kStandingLocks{{"@0/old", Mode::PR}, {"old", Mode::EX}};

enum class Ending : std::uint8_t { by_holder, by_adopter, by_global_id };

// One run. The transaction "standing" is prepared throughout, and "booking" meets the fault.
class PowerCutRun {
 public:
  using Outcome = PreparedCluster::Outcome;

  PowerCutRun(Ending ending, std::uint64_t seed, bool is_sync_ignored = false)
      : ending_(ending),
        random_(seed),
        cluster_({.seed = seed,
                  .engine = {.slice_size = 2,
                             .log_layout = {.ring_size = 64 << 10, .slot_size = 64 << 10}}}) {
    const TransactionHandle standing = cluster_.acquire_locks(kEndingNode, kStandingLocks);
    cluster_.wait_for_status(cluster_.prepare_transaction(kEndingNode, standing, "standing"));
    // The ring is then so full that a checkpoint overlaps the script, at a point that varies.
    for (std::uint64_t count = seed % 8; count != 0; --count) {
      const TransactionHandle filler = cluster_.acquire_locks(0, {{"filler"}});
      cluster_.wait_for_status(cluster_.prepare_transaction(0, filler, "filler"));
      cluster_.wait_for_status(cluster_.end_transaction(0, filler, /*orphan=*/false));
    }
    booking_ = cluster_.acquire_locks(kPreparingNode, kBookingLocks);
    visit_nodes(kEveryNode, [this](NodeId node) { request_conflicting_locks(node); });
    cluster_.get_scheduler().run_for(5ms);
    cluster_.get_log_area().set_sync_ignored(is_sync_ignored);
  }

  // Returns false if the script has ended in fewer than `step_count` steps.
  bool run_script(std::uint64_t step_count) {
    last_step_ = count_steps() + step_count;
    const std::uint64_t initial_count = count_checkpoints();
    const bool is_interrupted = !run_calls();
    has_checkpoint_ = count_checkpoints() != initial_count;
    return is_interrupted;
  }

  bool has_checkpoint() const { return has_checkpoint_; }

  // Throws Violation.
  void verify_after_power_cut(NodeMask nodes) {
    cluster_.cut_power(nodes, random_);
    cluster_.get_log_area().set_sync_ignored(false);
    restart_nodes(nodes);
    cluster_.get_scheduler().run_for(50ms);
    verify_locks("standing", kStandingLocks, standing_competitors_, /*must_exist=*/true);
    const bool exists = verify_locks("booking", kBookingLocks, booking_competitors_,
                                     prepare_ != nullptr && prepare_->is_ok() && end_ == nullptr);
    if (exists && end_ != nullptr && end_->is_ok()) {
      throw Violation("prepared", "the transaction has returned after its acknowledged end");
    }
  }

 private:
  std::uint64_t count_steps() {
    std::uint64_t count = cluster_.get_log_area().get_step_count();
    for (const MessageType type :
         {AcquireMessage::kType, UpdateMessage::kType, GrantedMessage::kType, ReleaseMessage::kType,
          LockChangeRequest::kType, ClaimRequest::kType, KeeperQuery::kType, KeeperReply::kType}) {
      count += cluster_.get_network().get_delivered_count(type);
    }
    return count;
  }

  std::uint64_t count_checkpoints() const {
    return cluster_.get_engine(0).find_lock_store()->get_writer().get_statistics().checkpoint_count;
  }

  // Returns false if the last step comes first.
  bool wait_for_success(const Outcome& outcome) {
    cluster_.wait_until([&] { return outcome.status || count_steps() >= last_step_; });
    EXPECT_EQ(outcome.status.value_or(StatusCode::ok), StatusCode::ok);
    return count_steps() < last_step_;
  }

  bool run_calls() {
    prepare_ = &cluster_.prepare_transaction(kPreparingNode, booking_, "booking");
    if (!wait_for_success(*prepare_)) {
      return false;
    }
    if (ending_ == Ending::by_holder) {
      end_ = &cluster_.end_transaction(kPreparingNode, booking_, /*orphan=*/false);
      return wait_for_success(*end_);
    }
    if (!wait_for_success(cluster_.end_transaction(kPreparingNode, booking_, /*orphan=*/true))) {
      return false;
    }
    if (ending_ == Ending::by_global_id) {
      end_ = &cluster_.start_query(kEndingNode, LockQueryType::end_prepared, "booking");
      return wait_for_success(*end_);
    }
    const Outcome& listing =
        cluster_.start_query(kEndingNode, LockQueryType::list_prepared, "booking");
    if (!wait_for_success(listing)) {
      return false;
    }
    const TransactionHandle adopter = cluster_.begin_adoption(
        kEndingNode, listing.locks->decode_elements().at(0).transaction, "booking");
    std::vector<const Outcome*> adoptions;
    adoptions.reserve(kBookingLocks.size());
    for (const NamedMode& lock : kBookingLocks) {
      adoptions.push_back(
          &cluster_.request_lock(kEndingNode, adopter, lock, {.adopt_orphan = true}));
    }
    if (!std::ranges::all_of(adoptions,
                             [this](const auto* other) { return wait_for_success(*other); })) {
      return false;
    }
    end_ = &cluster_.end_transaction(kEndingNode, adopter, /*orphan=*/false);
    return wait_for_success(*end_);
  }

  void request_conflicting_locks(NodeId node) {
    for (const NamedMode& lock : kBookingLocks) {
      booking_competitors_.push_back(&cluster_.request_lock(node, {}, {lock.name}));
    }
    for (const NamedMode& lock : kStandingLocks) {
      standing_competitors_.push_back(&cluster_.request_lock(node, {}, {lock.name}));
    }
  }

  // Each node requests the conflicting locks as soon as it accepts requests.
  void restart_nodes(NodeMask nodes) {
    visit_nodes(nodes, [this](NodeId node) { cluster_.start_node(node); });
    while (nodes != 0) {
      const auto find_joined_nodes = [&] {
        return select_nodes(nodes, [this](NodeId node) { return cluster_.is_active_member(node); });
      };
      cluster_.wait_until([&] { return find_joined_nodes() != 0; });
      visit_nodes(find_joined_nodes(), [&](NodeId node) {
        request_conflicting_locks(node);
        nodes &= ~get_node_bit(node);
      });
    }
    cluster_.wait_until([this] { return cluster_.is_converged(); });
  }

  // Returns whether the transaction exists.
  bool verify_locks(std::string_view global_id, const std::vector<NamedMode>& expected_locks,
                    const std::vector<const Outcome*>& competitors, bool must_exist) {
    const std::vector<LockDetails> locks =
        cluster_.query_locks(0, LockQueryType::list_prepared_locks, global_id);
    if ((must_exist || !locks.empty()) && !are_equal(locks, expected_locks)) {
      throw Violation("prepared", "{} has {} locks, expected {}", global_id, locks.size(),
                      expected_locks.size());
    }
    const auto granted_count = std::ranges::count_if(competitors, &Outcome::is_ok);
    if (!locks.empty() && granted_count != 0) {
      throw Violation("prepared", "a lock that conflicts with {} was granted", global_id);
    }
    if (locks.empty() && std::ssize(expected_locks) > granted_count) {
      throw Violation("prepared", "{} does not exist, but blocks a request", global_id);
    }
    return !locks.empty();
  }

  const Ending ending_;
  Random random_;
  PreparedCluster cluster_;
  TransactionHandle booking_ = TransactionHandle::none;
  std::uint64_t last_step_ = 0;
  bool has_checkpoint_ = false;
  const Outcome* prepare_ = nullptr;
  const Outcome* end_ = nullptr;
  std::vector<const Outcome*> booking_competitors_;
  std::vector<const Outcome*> standing_competitors_;
};

class PowerCutTest : public testing::TestWithParam<std::tuple<Ending, NodeMask>> {};

TEST_P(PowerCutTest, PreparedTransactionIsWholeOrAbsent) {
  const auto [ending, nodes] = GetParam();
  bool has_checkpoint = false;
  bool is_interrupted = true;
  std::uint64_t step_count = 0;
  for (; is_interrupted; ++step_count) {
    SCOPED_TRACE(fmt::format("step_count={}", step_count));
    PowerCutRun run(ending, /*seed=*/step_count * 9 + nodes);
    is_interrupted = run.run_script(step_count);
    has_checkpoint |= run.has_checkpoint();
    ASSERT_NO_THROW(run.verify_after_power_cut(nodes));
  }
  EXPECT_GT(step_count, 15);
  EXPECT_TRUE(has_checkpoint);
}

INSTANTIATE_TEST_SUITE_P(EndingsAndNodes, PowerCutTest,
                         testing::Combine(testing::Values(Ending::by_holder, Ending::by_adopter,
                                                          Ending::by_global_id),
                                          testing::Range<NodeMask>(1, kEveryNode + 1)));

TEST(PowerCutCheckTest, FailsIfStorageIgnoresSyncs) {
  const auto run_every_step = [] {
    for (std::uint64_t step_count = 0; step_count < 40; ++step_count) {
      PowerCutRun run(Ending::by_global_id, step_count, /*is_sync_ignored=*/true);
      run.run_script(step_count);
      run.verify_after_power_cut(kEveryNode);
    }
  };
  EXPECT_THROW(run_every_step(), Violation);
}

}  // namespace
}  // namespace interlock::simulator
