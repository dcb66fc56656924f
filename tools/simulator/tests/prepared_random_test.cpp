// Concurrent prepares, adoptions and ends through random faults. INTERLOCK_PREPARED_SEED and
// INTERLOCK_PREPARED_SEED_COUNT select other seeds.
#include <cstdlib>

#include "simulator/checks/compatibility.hpp"
#include "simulator/tests/prepared_fixture.hpp"

namespace interlock::simulator {
namespace {

using Outcome = PreparedCluster::Outcome;

// What the applications know about one transaction that they have tried to prepare.
struct Booking {
  std::string global_id;
  std::vector<NamedMode> locks;  // In the order of their names.
  const Outcome* prepare = nullptr;
  std::vector<const Outcome*> ends;  // By a holder, or by the global ID.
  bool is_ended = false;             // An end that covers it is acknowledged.
  bool is_overtaken = false;         // A conflicting lock was granted after its prepare began.

  bool must_exist() const { return prepare->is_ok() && ends.empty(); }
};

class RandomRun {
 public:
  explicit RandomRun(std::uint64_t seed) : random_(seed), cluster_(draw_options(seed)) {}

  // Throws Violation.
  void run_and_verify() {
    for (int count = 0; count < 6; ++count) {
      cluster_.get_scheduler().schedule_after(1ms, [this] { run_session(); });
    }
    for (int count = 0; count < 5; ++count) {
      run_for(random_.draw_duration({}, 400ms));
      inject_fault(draw_node());
    }
    run_for(500ms);
    is_finishing_ = true;
    run_for(3s);
    cut_power(get_all_nodes());
    cluster_.wait_until([this] { return cluster_.is_converged(); });
    verify_bookings();
  }

  std::size_t count_surviving_bookings() const { return surviving_count_; }
  std::size_t count_adopted_bookings() const { return adopted_count_; }

 private:
  // A session ends with its incarnation.
  using Continuation = std::function<void(const Outcome&)>;
  struct Session {
    NodeId node = 0;
    MemberId member = MemberId::none;
    TransactionHandle transaction = TransactionHandle::none;
  };

  ClusterOptions draw_options(std::uint64_t seed) {
    return {
        .node_count = random_.draw_choice({1U, 2U, 3U, 3U, 5U}),
        .seed = seed,
        .engine = {.slice_size = random_.draw_choice({1U, 3U, 1024U}),
                   .log_layout = {.ring_size = 128 << 10, .slot_size = 1 << 20}},
        .network = {.min_delay = 50us, .max_delay = random_.draw_choice<Duration>({300us, 3ms})}};
  }
  NodeId draw_node() { return random_.draw_index(cluster_.get_node_count()); }
  NodeMask get_all_nodes() const { return get_node_bit(cluster_.get_node_count()) - 1; }
  void run_for(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 50ms) {
      cluster_.get_scheduler().run_for(std::min<Duration>(50ms, duration - elapsed));
      start_stopped_nodes();
    }
  }
  void start_stopped_nodes() {
    for (NodeId node = 0; node < cluster_.get_node_count(); ++node) {
      if (!cluster_.is_running(node)) {
        cluster_.start_node(node);
      }
    }
  }
  void cut_power(NodeMask nodes) {
    cluster_.cut_power(
        select_nodes(nodes, [this](NodeId node) { return cluster_.is_running(node); }), random_);
    start_stopped_nodes();
  }

  void inject_fault(NodeId node) {
    const Duration duration = random_.draw_duration(20ms, 1500ms);
    Scheduler& scheduler = cluster_.get_scheduler();
    switch (random_.draw_index(6)) {
      case 0:
        return cut_power(random_.draw_choice<NodeMask>(
            {get_all_nodes(), random_.draw_bits() & get_all_nodes()}));
      case 1:
        return cut_power(get_node_bit(node));
      case 2:
        cluster_.pause_node(node);
        return scheduler.schedule_after(duration, [=, this] { cluster_.resume_node(node); });
      case 3:
        cluster_.get_disk().disconnect_node(node);
        return scheduler.schedule_after(duration,
                                        [=, this] { cluster_.get_disk().reconnect_node(node); });
      case 4: {
        const NodeId peer = draw_node();
        cluster_.get_network().hold_link(node, peer);
        return scheduler.schedule_after(
            duration, [=, this] { cluster_.get_network().release_link(node, peer); });
      }
      default:
        return cluster_.is_active_member(node) ? cluster_.leave_cluster(node) : void();
    }
  }

  void schedule_session() {
    cluster_.get_scheduler().schedule_after(random_.draw_duration(1ms, 40ms),
                                            [this] { run_session(); });
  }

  // Polls, so that a session also acts late.
  void await_outcome(Session session, const Outcome& outcome, const Continuation& continuation) {
    cluster_.get_scheduler().schedule_after(random_.draw_duration(100us, 2ms), [=, this, &outcome] {
      if (cluster_.get_member(session.node) != session.member) {
        schedule_session();
      } else if (outcome.status && cluster_.is_active_member(session.node)) {
        continuation(outcome);
      } else {
        await_outcome(session, outcome, continuation);
      }
    });
  }

  void run_session() {
    const NodeId node = draw_node();
    if (is_finishing_) {
      return;
    }
    if (!cluster_.is_active_member(node)) {
      return schedule_session();
    }
    Session session{node, cluster_.get_member(node)};
    if (random_.draw_chance(50)) {
      return await_outcome(
          session, cluster_.start_query(node, LockQueryType::list_prepared),
          [=, this](const Outcome& listing) { resolve_booking(session, listing); });
    }
    session.transaction = cluster_.begin_transaction(node);
    std::vector<NamedMode> locks;
    for (const char* name : {"@0/a", "@1/b", "c", "d", "e", "f", "g", "h"}) {
      if (random_.draw_chance(30)) {
        locks.push_back(
            {name, random_.draw_choice({Mode::CR, Mode::PR, Mode::PR, Mode::CW, Mode::EX})});
      }
    }
    acquire_next_lock(session, locks, 0, {.timeout = 20ms},
                      [=, this] { prepare_booking(session, locks); });
  }

  void acquire_next_lock(Session session, const std::vector<NamedMode>& locks, std::size_t index,
                         RequestOptions options, const std::function<void()>& handle_success) {
    if (index == locks.size()) {
      return handle_success();
    }
    // The grant follows its request, so it is no earlier than the prepares that have begun by now.
    const std::size_t booking_count = bookings_.size();
    const Outcome& request =
        cluster_.request_lock(session.node, session.transaction, locks[index], options);
    await_outcome(session, request, [=, this](const Outcome& outcome) {
      if (!outcome.is_ok()) {
        return end_session(session, /*orphan=*/options.adopt_orphan, nullptr);
      }
      for (std::size_t other = 0; other < booking_count && !options.adopt_orphan; ++other) {
        record_grant(bookings_[other], locks[index]);
      }
      acquire_next_lock(session, locks, index + 1, options, handle_success);
    });
  }

  static void record_grant(Booking& booking, const NamedMode& granted) {
    booking.is_overtaken |= std::ranges::any_of(booking.locks, [&](const NamedMode& lock) {
      return lock.name == granted.name && are_in_conflict(lock.mode, granted.mode);
    });
    if (booking.is_overtaken && booking.must_exist()) {
      throw Violation("prepared", "{} was granted against {}", granted.name, booking.global_id);
    }
  }

  void prepare_booking(Session session, const std::vector<NamedMode>& locks) {
    Booking& booking = bookings_.emplace_back(Booking{std::to_string(bookings_.size()), locks});
    booking.prepare =
        &cluster_.prepare_transaction(session.node, session.transaction, booking.global_id);
    if (random_.draw_chance(10)) {
      return end_session(session, random_.draw_chance(50), &booking);  // It interrupts the prepare.
    }
    await_outcome(session, *booking.prepare, [=, this, &booking](const Outcome& /*outcome*/) {
      end_session(session, random_.draw_chance(60), &booking);
    });
  }

  void end_session(Session session, bool orphan, Booking* booking) {
    const Outcome& end = cluster_.end_transaction(session.node, session.transaction, orphan);
    if (booking != nullptr && !orphan) {
      booking->ends.push_back(&end);
    }
    await_outcome(session, end, [=, this](const Outcome& outcome) {
      if (booking != nullptr && !orphan && outcome.is_ok()) {
        booking->is_ended = true;
      }
      schedule_session();
    });
  }

  void resolve_booking(Session session, const Outcome& listing) {
    const std::vector<LockDetails> listed = listing.locks->decode_elements();
    if (!listing.is_ok() || listed.empty()) {
      return schedule_session();
    }
    const LockDetails details = random_.draw_element(listed);
    Booking& booking = bookings_.at(std::stoul(details.name));
    if (random_.draw_chance(40)) {
      booking.ends.push_back(
          &cluster_.start_query(session.node, LockQueryType::end_prepared, details.name));
      return await_outcome(session, *booking.ends.back(), [this, &booking](const Outcome& outcome) {
        booking.is_ended |= outcome.is_ok();
        if (outcome.status == StatusCode::conflict) {
          std::erase(booking.ends, &outcome);
        }
        schedule_session();
      });
    }
    session.transaction = cluster_.begin_adoption(session.node, details.transaction, details.name);
    acquire_next_lock(session, booking.locks, 0,
                      {.timeout = random_.draw_choice<Duration>({20ms, 2s}), .adopt_orphan = true},
                      [=, this, &booking] {
                        ++adopted_count_;
                        end_session(session, random_.draw_chance(30), &booking);
                      });
  }

  void verify_bookings() {
    std::size_t lock_count = 0;
    for (const Booking& booking : bookings_) {
      const std::vector<LockDetails> locks =
          cluster_.query_locks(0, LockQueryType::list_prepared_locks, booking.global_id);
      if ((booking.must_exist() || !locks.empty()) && !are_equal(locks, booking.locks)) {
        throw Violation("prepared", "{} has {} locks, expected {}", booking.global_id, locks.size(),
                        booking.locks.size());
      }
      if (!locks.empty() && (booking.is_ended || booking.is_overtaken)) {
        throw Violation("prepared", "{} exists, with is_ended={} is_overtaken={}",
                        booking.global_id, booking.is_ended, booking.is_overtaken);
      }
      surviving_count_ += locks.empty() ? 0 : 1;
      lock_count += locks.size();
    }
    EXPECT_EQ(cluster_.query_locks(0, LockQueryType::list_orphans).size(), lock_count);
  }

  Random random_;
  PreparedCluster cluster_;
  std::deque<Booking> bookings_;
  bool is_finishing_ = false;
  std::size_t surviving_count_ = 0;
  std::size_t adopted_count_ = 0;
};

std::uint64_t read_number_variable(const char* name, std::uint64_t default_value) {
  const char* const text = std::getenv(name);
  return text != nullptr ? std::stoull(text) : default_value;
}

TEST(PreparedRandomTest, EachTransactionIsWholeOrAbsent) {
  const std::uint64_t first_seed = read_number_variable("INTERLOCK_PREPARED_SEED", 0);
  const std::uint64_t seed_count = read_number_variable("INTERLOCK_PREPARED_SEED_COUNT", 100);
  std::size_t surviving_count = 0;
  std::size_t adopted_count = 0;
  for (std::uint64_t seed = first_seed; seed < first_seed + seed_count; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    RandomRun run(seed);
    EXPECT_NO_THROW(run.run_and_verify());
    surviving_count += run.count_surviving_bookings();
    adopted_count += run.count_adopted_bookings();
  }
  EXPECT_GT(surviving_count, 0);
  EXPECT_GT(adopted_count, 0);
}

}  // namespace
}  // namespace interlock::simulator
