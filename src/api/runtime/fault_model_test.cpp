// Random calls with late polls, between and during lease lapses, node hangs and partitions. The
// engine's mode must always cover what the application was told, and finally equal it.
// INTERLOCK_API_SEED and INTERLOCK_API_SEED_COUNT select the sequences.
#include <fmt/core.h>

#include <csignal>
#include <deque>
#include <random>

#include "runtime/fault_injection.hpp"
#include "runtime/runtime.hpp"
#include "runtime/testing/attachment.hpp"
#include "runtime/testing/lock_model.hpp"
#include "runtime/testing/model_seeds.hpp"

namespace interlock {
namespace {

using namespace std::chrono_literals;
using testing::AnyOf;

constexpr int kStepsPerPhase = 250;
constexpr std::size_t kNameCount = 12;
constexpr std::array<std::byte, 8> kBytes{};

enum class Fault : std::uint8_t { none, lease_lapse, partition, node_hang };

// A request whose outcome the application has not received.
struct OpenRequest {
  Mode mode = Mode::NL;
  RequestOptions options;
  bool is_explicit = false;
  bool raises_mode = true;
  bool lowers_mode = false;
  bool is_pending = true;  // Its lock refuses other requests, unless it is cancelled.
  bool is_cancelled = false;
  bool precedes_savepoint = false;
  bool must_fail = false;  // A later call has withdrawn it.
};

// What the application knows about one lock.
struct KnownLock {
  bool has_pending_request() const {
    return !mode || std::ranges::any_of(requests, [](const OpenRequest& request) {
      return request.is_pending && !request.must_fail && !request.is_cancelled;
    });
  }
  void withdraw_requests() {
    for (OpenRequest& request : requests) {
      request.must_fail |= request.raises_mode;
    }
  }

  std::string name;
  LockId id = LockId::none;
  std::optional<Mode> mode;
  std::optional<Mode> rollback_mode;  // Empty if the lock is newer than the savepoint.
  bool is_persistent = false;
  bool is_ended = false;
  std::deque<OpenRequest> requests;  // Those on the queue.
};

// The parameter tells whether the client is attached. It uses node 0. Node 1 competes for its
// names, and node 2 queries them.
class FaultModelTest : public ClusterFixture, public testing::WithParamInterface<bool> {
 protected:
  FaultModelTest()
      : ClusterFixture([](ClusterConfig& config) {
          config.timing.suspicion_timeout = 30s;
          config.policy.is_demotion_enabled = false;
          config.sessions.leave_grace_period = 0s;
        }) {}

  void SetUp() override {
    open_nodes();
    if (GetParam()) {
      nodes_.push_back(attach_to_node(nodes_[0]));
    }
    queue_ = std::make_unique<CompletionQueue>(get_value(get_node().create_queue()));
    restart_transaction();
  }

  void TearDown() override {
    end_fault();
    if (HasFailure()) {
      std::cout << trace_ << '\n';
    }
  }

  void run_sequence(std::uint64_t seed) {
    random_.seed(seed);
    trace_ = fmt::format("seed={}", seed);
    run_steps();
    ASSERT_FALSE(HasFailure());
    begin_fault(static_cast<Fault>(1 + seed % (GetParam() ? 3 : 2)));
    run_steps();
    ASSERT_FALSE(HasFailure());
    std::jthread repair([this] {
      std::this_thread::sleep_for(20ms);
      end_fault();
    });
    if (draw_flag()) {
      roll_back();  // It may wait for the end of the fault.
    }
    repair.join();
    fault_ = Fault::none;
    trace_ += "\nend of the fault";
    if (draw_flag()) {
      run_steps();
    }
    verify_final_modes();
  }

 private:
  Node& get_node() { return GetParam() ? nodes_.back() : nodes_.front(); }

  // Random choices.

  std::size_t draw_index(std::size_t count) { return random_() % count; }
  bool draw_flag(std::size_t denominator = 2) { return draw_index(denominator) == 0; }
  Mode draw_mode() { return static_cast<Mode>(draw_index(6)); }
  static std::string format_name(std::size_t index) {
    return fmt::format("@{}/{}", index % kNodeCount, index);
  }
  // Prefers the previous name, so that calls on one lock follow each other.
  std::string draw_name() {
    name_index_ = draw_flag() ? name_index_ : draw_index(kNameCount);
    return format_name(name_index_);
  }
  // A blocking call in a fault takes 20 ms, so it is rare.
  bool draw_blocking_flag() { return draw_flag(fault_ == Fault::none ? 3 : 6); }
  RequestOptions draw_options(bool needs_timeout) {
    return {.no_wait = draw_flag(8),
            .acknowledge = draw_flag(4),
            .timeout = needs_timeout || draw_flag() ? std::optional(1ms) : std::nullopt,
            .persistent = draw_flag(8)};
  }

  KnownLock* find_lock(const std::string& name) {
    const auto lock = std::ranges::find_if(locks_.rbegin(), locks_.rend(), [&](const auto& other) {
      return other.name == name && !other.is_ended;
    });
    return lock != locks_.rend() ? &*lock : nullptr;
  }

  // Faults.

  void begin_fault(Fault fault) {
    trace_ += fmt::format("\nfault={}", static_cast<int>(fault));
    fault_ = fault;
    if (fault == Fault::partition) {
      return set_blocked_peers(nodes_[0], ~NodeMask{});
    }
    if (fault == Fault::lease_lapse) {
      disk_.value().send_signal(SIGSTOP);
    } else {
      hanging_thread_ = std::jthread([this](const std::stop_token& stop_token) {
        detail::HandleAccess::get_runtime(nodes_[0]).run_on_engine_thread([&](auto&) {
          while (!stop_token.stop_requested()) {
            std::this_thread::sleep_for(1ms);
          }
        });
      });
    }
    ASSERT_TRUE(wait_until([this] { return !get_node().is_lease_valid(); }));
  }

  void end_fault() {
    hanging_thread_ = {};
    disk_.value().send_signal(SIGCONT);
    set_blocked_peers(nodes_[0], 0);
  }

  // Steps.

  void run_steps() {
    struct Step {
      int weight = 0;
      bool needs_healthy_node = false;
      void (FaultModelTest::*run)() = nullptr;
    };
    using Self = FaultModelTest;
    constexpr std::array<Step, 11> kSteps{{{24, false, &Self::request_or_convert_lock},
                                           {12, false, &Self::hold_at_least},
                                           {8, false, &Self::poll_queue},
                                           {3, false, &Self::cancel_requests},
                                           {2, false, &Self::release_lock},
                                           {1, false, &Self::write_disk},
                                           {4, true, &Self::compete_for_lock},
                                           {2, true, &Self::roll_back},
                                           {2, true, &Self::create_savepoint},
                                           {1, true, &Self::reuse_handles},
                                           {4, true, &Self::verify_covered_mode}}};
    std::vector<Step> steps;
    for (const Step& step : kSteps) {
      if (fault_ == Fault::none || !step.needs_healthy_node) {
        steps.insert(steps.end(), step.weight * (draw_flag() ? 1 : 3), step);
      }
    }
    for (int count = 0; count < kStepsPerPhase && !HasFailure(); ++count) {
      (this->*steps[draw_index(steps.size())].run)();
    }
  }

  static OpenRequest describe_request(const KnownLock& lock, Mode mode, RequestOptions options,
                                      bool is_explicit) {
    const bool raises_mode = !lock.mode || !model::is_at_least(*lock.mode, mode);
    const bool lowers_mode = !raises_mode && mode != lock.mode;
    options.persistent &= raises_mode || (is_explicit && !lowers_mode);
    const bool is_pending = raises_mode || (is_explicit && options.acknowledge) ||
                            (options.persistent && !lock.is_persistent);
    return {mode, options, is_explicit, raises_mode, lowers_mode, is_pending};
  }

  void trace_call(const std::string& name, std::string_view call, const OpenRequest& request,
                  bool is_blocking, StatusCode status) {
    trace_ += fmt::format("\n{} {} {} is_blocking={} acknowledge={} persistent={}: {}", name, call,
                          get_mode_name(request.mode), is_blocking, request.options.acknowledge,
                          request.options.persistent, get_status_code_name(status));
  }

  // `outcome` is that of a blocking call.
  static void record_request(KnownLock& lock, const OpenRequest& request,
                             std::optional<StatusCode> outcome) {
    if (request.is_explicit && !request.raises_mode) {
      record_mode(lock, request);
    }
    outcome ? record_outcome(lock, request, *outcome) : lock.requests.push_back(request);
  }

  static void record_mode(KnownLock& lock, const OpenRequest& request) {
    lock.mode = request.mode;
    if ((request.is_explicit || request.precedes_savepoint) && lock.rollback_mode) {
      lock.rollback_mode = request.mode;
    }
  }

  static void record_outcome(KnownLock& lock, const OpenRequest& request, StatusCode outcome) {
    SCOPED_TRACE(lock.name);
    if (lock.is_ended) {
      return;
    }
    if (request.lowers_mode || (!request.raises_mode && outcome == StatusCode::unacknowledged)) {
      EXPECT_TRUE(outcome == StatusCode::ok ||
                  (request.options.acknowledge && outcome == StatusCode::unacknowledged));
    } else if (outcome != StatusCode::ok) {
      EXPECT_THAT(outcome, AnyOf(StatusCode::timeout, StatusCode::cancelled, StatusCode::conflict,
                                 StatusCode::retryable));
      lock.is_ended = !lock.mode;
    } else {
      EXPECT_FALSE(request.must_fail);
      lock.is_persistent |= request.options.persistent;
      if (request.raises_mode) {
        record_mode(lock, request);
      }
    }
  }

  void request_or_convert_lock() {
    const std::string name = draw_name();
    KnownLock* const lock = find_lock(name);
    lock != nullptr ? convert_lock(*lock) : request_lock(locks_.emplace_back(KnownLock{name}));
  }

  void request_lock(KnownLock& lock) {
    const bool is_blocking = draw_blocking_flag();
    const OpenRequest request{draw_mode(), draw_options(is_blocking || fault_ == Fault::node_hang)};
    const Result<LockId> id =
        is_blocking
            ? transaction_.acquire(lock.name, request.mode, request.options)
            : queue_->request_lock(&transaction_, lock.name, request.mode, request.options, &lock);
    trace_call(lock.name, "request", request, is_blocking, get_code(id));
    lock.id = id.is_ok() ? *id : LockId::none;
    record_request(lock, request,
                   is_blocking || !id.is_ok() ? std::optional(get_code(id)) : std::nullopt);
  }

  void convert_lock(KnownLock& lock) {
    const bool is_blocking = draw_blocking_flag();
    const Mode mode = draw_mode();
    const OpenRequest request = describe_request(lock, mode, draw_options(is_blocking), true);
    const StatusCode status =
        get_code(is_blocking ? get_node().convert(lock.id, mode, request.options)
                             : queue_->request_conversion(lock.id, mode, request.options, &lock));
    trace_call(lock.name, "convert", request, is_blocking, status);
    ASSERT_EQ(status == StatusCode::invalid_argument, lock.has_pending_request());
    if (status != StatusCode::invalid_argument) {
      lock.withdraw_requests();
      record_request(lock, request, is_blocking ? std::optional(status) : std::nullopt);
    }
  }

  void hold_at_least() {
    const std::string name = draw_name();
    KnownLock* const old_lock = find_lock(name);
    // A lock without a received grant is either refused, or has failed and is replaced.
    KnownLock& lock =
        old_lock != nullptr && old_lock->mode ? *old_lock : locks_.emplace_back(KnownLock{name});
    const bool is_blocking = draw_blocking_flag();
    const Mode mode = draw_mode();
    const OpenRequest request =
        describe_request(lock, model::combine_modes(lock.mode.value_or(Mode::NL), mode),
                         draw_options(is_blocking || fault_ == Fault::node_hang), false);
    const Result<HoldResult> hold =
        is_blocking ? transaction_.hold_at_least(name, mode, request.options)
                    : queue_->request_at_least(transaction_, name, mode, request.options, &lock);
    trace_call(name, "hold", request, is_blocking, get_code(hold));
    if (!hold.is_ok()) {
      EXPECT_TRUE(get_code(hold) != StatusCode::invalid_argument ||
                  (old_lock != nullptr && old_lock->has_pending_request()));
      lock.is_ended = !lock.mode;
      return;
    }
    ASSERT_FALSE(lock.mode && lock.has_pending_request());
    ASSERT_EQ(hold->prior_mode, lock.mode);
    if (old_lock != nullptr) {
      old_lock->withdraw_requests();
    }
    lock.id = hold->lock;
    record_request(lock, request, is_blocking ? std::optional(StatusCode::ok) : std::nullopt);
  }

  void poll_queue() {
    std::vector<Event> events(1 + draw_index(16));
    events.resize(queue_->poll(events, draw_flag(4) ? 1ms : 0ms));
    for (const Event& event : events) {
      if (event.type == EventType::disk_completed) {
        --write_count_;
      } else if (event.type == EventType::granted || event.type == EventType::failed) {
        KnownLock& lock = *static_cast<KnownLock*>(event.context);
        trace_ += fmt::format("\n{} event {}: {}", lock.name, get_mode_name(event.mode),
                              get_status_code_name(event.status));
        ASSERT_FALSE(lock.requests.empty());
        ASSERT_EQ(std::pair(event.lock, event.mode), std::pair(lock.id, lock.requests[0].mode));
        EXPECT_EQ(event.fencing_token != 0,
                  event.type == EventType::granted && event.mode >= Mode::PW);
        record_outcome(lock, lock.requests.front(), event.status);
        lock.requests.pop_front();
      }
    }
  }

  void cancel_requests() {
    const KnownLock* const selected_lock = draw_flag(4) ? nullptr : find_lock(draw_name());
    trace_ += fmt::format("\n{} cancel", selected_lock != nullptr ? selected_lock->name : "all");
    // The cancel of a new lock that has failed gets `invalid_argument`.
    static_cast<void>(selected_lock != nullptr ? get_node().cancel(selected_lock->id)
                                               : transaction_.cancel_requests());
    for (KnownLock& lock : locks_) {
      for (OpenRequest& request : lock.requests) {
        request.is_cancelled |=
            request.raises_mode && (selected_lock == nullptr || selected_lock == &lock);
      }
    }
  }

  void release_lock() {
    if (KnownLock* const lock = find_lock(draw_name())) {
      trace_ += fmt::format("\n{} release", lock->name);
      EXPECT_TRUE(queue_->release(lock->id, {}, nullptr).is_ok() || !lock->mode);
      lock->is_ended = true;
    }
  }

  void write_disk() {
    trace_ += "\nall write";
    EXPECT_OK(queue_->write_disk(0, kBytes, false, nullptr));
    ++write_count_;
  }

  void compete_for_lock() {
    const std::string name = draw_name();
    const Mode mode = draw_mode();
    if (competing_locks_.erase(name) != 0) {
      return;
    }
    if (Result<Lock> competing_lock = nodes_[1].acquire(name, mode, {.timeout = 1ms});
        competing_lock.is_ok()) {
      const KnownLock* const lock = find_lock(name);
      EXPECT_TRUE(lock == nullptr || model::are_compatible(lock->mode.value_or(Mode::NL), mode))
          << name;
      competing_locks_[name] = *std::move(competing_lock);
    }
  }

  void create_savepoint() {
    trace_ += "\nall savepoint";
    savepoint_ = get_value(transaction_.create_savepoint());
    for (KnownLock& lock : locks_) {
      lock.rollback_mode = lock.mode || lock.is_ended ? lock.mode : lock.requests.front().mode;
      for (OpenRequest& request : lock.requests) {
        request.precedes_savepoint = true;
      }
    }
  }

  void roll_back() {
    trace_ += "\nall rollback";
    // The model cannot tell whether an explicit conversion has failed in the engine.
    for (KnownLock& lock : locks_) {
      if (!lock.is_ended && lock.mode && lock.has_pending_request() &&
          lock.requests.back().is_explicit && lock.requests.back().raises_mode) {
        EXPECT_OK(get_node().cancel(lock.id));
        lock.requests.back().is_cancelled = true;
      }
    }
    EXPECT_OK(transaction_.roll_back_to(savepoint_));
    for (KnownLock& lock : locks_) {
      const bool is_pending = lock.has_pending_request();
      if (!lock.rollback_mode) {
        lock.is_ended = true;
      } else if (lock.mode && (is_pending ? !lock.requests.back().is_explicit &&
                                                !lock.requests.back().precedes_savepoint
                                          : lock.mode != lock.rollback_mode)) {
        lock.mode = lock.rollback_mode;
        lock.withdraw_requests();
      }
    }
    create_savepoint();
  }

  void restart_transaction() {
    trace_ += "\nall end";
    transaction_ = get_value(get_node().begin_transaction());
    for (KnownLock& lock : locks_) {
      lock.is_ended = true;
    }
    create_savepoint();
  }

  // Later locks then get the handle indexes of locks with unpolled events. It also earns a
  // delegation, and so the fast path.
  void reuse_handles() {
    if (draw_flag(4)) {
      restart_transaction();
    }
    const std::string name = draw_name();
    const Mode mode = draw_flag() ? Mode::NL : Mode::CR;
    for (int count = 0; count < 64; ++count) {
      static_cast<void>(get_node().acquire(name, mode, {.no_wait = true}));
    }
  }

  // Comparisons with the engine.

  // Returns the mode and the persistence of each lock of the client on `name`.
  std::vector<std::pair<std::optional<Mode>, bool>> query_locks(const std::string& name) {
    std::vector<std::pair<std::optional<Mode>, bool>> locks;
    for (const LockDetails& lock : get_value(nodes_[2].query_resource(name))) {
      if (lock.owner.node == 0) {
        locks.emplace_back(lock.held_mode, lock.is_persistent);
      }
    }
    return locks;
  }

  void verify_covered_mode() {
    if (const KnownLock* const lock = find_lock(draw_name()); lock != nullptr && lock->mode) {
      const Mode mode = *lock->mode;
      EXPECT_TRUE(std::ranges::any_of(query_locks(lock->name), [&](const auto& actual) {
        return actual.first && model::is_at_least(*actual.first, mode);
      })) << lock->name;
    }
  }

  void verify_final_modes() {
    competing_locks_.clear();
    ASSERT_TRUE(wait_until([this] {
      poll_queue();
      locks_.remove_if(
          [](const KnownLock& lock) { return lock.is_ended && lock.requests.empty(); });
      return HasFailure() ||
             (write_count_ == 0 &&
              std::ranges::all_of(locks_, [](const auto& lock) { return lock.requests.empty(); }));
    }));
    get_node().get_statistics();  // The node has then run every call.
    for (std::size_t index = 0; index < kNameCount && !HasFailure(); ++index) {
      const std::string name = format_name(index);
      decltype(query_locks(name)) expected;
      if (const KnownLock* const lock = find_lock(name)) {
        expected.emplace_back(lock->mode, lock->is_persistent);
      }
      // An unacknowledged change may still be in flight.
      static_cast<void>(wait_until([&] { return query_locks(name) == expected; }));
      EXPECT_EQ(query_locks(name), expected) << name;
    }
  }

  std::unique_ptr<CompletionQueue> queue_;
  Transaction transaction_;
  Savepoint savepoint_{};
  std::list<KnownLock> locks_;
  std::map<std::string, Lock> competing_locks_;
  std::size_t write_count_ = 0;
  Fault fault_ = Fault::none;
  std::jthread hanging_thread_;
  std::mt19937_64 random_;  // NOLINT(cert-msc51-cpp): each sequence seeds it.
  std::size_t name_index_ = 0;
  std::string trace_;
};

TEST_P(FaultModelTest, EngineHoldsWhatTheApplicationWasTold) {
  for (const std::uint64_t seed : get_model_seeds(12)) {
    run_sequence(seed);
    ASSERT_FALSE(HasFailure());
  }
}

INSTANTIATE_TEST_SUITE_P(EmbeddedAndAttached, FaultModelTest, testing::Bool());

}  // namespace
}  // namespace interlock
