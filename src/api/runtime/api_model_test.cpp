// Random sequences of calls on embedded and attached clients, compared with a model after each
// call. INTERLOCK_API_SEED and INTERLOCK_API_SEED_COUNT select the sequences.
#include <fmt/core.h>

#include <csignal>
#include <random>
#include <set>

#include "runtime/fault_injection.hpp"
#include "runtime/testing/attachment.hpp"
#include "runtime/testing/lock_model.hpp"
#include "runtime/testing/model_seeds.hpp"
#include "runtime/testing/stopped_client_check.hpp"

namespace interlock {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kClientCount = 4;  // Client N uses node N / 2, and is attached if N is odd.
constexpr NodeId kObserver = 2;
constexpr std::uint64_t kStepsPerSeed = 400;
constexpr std::size_t kMaxLockCount = 9;
constexpr std::size_t kMaxTransactionCount = 3;
constexpr ReleaseOptions kDetachOptions{.invalidate_value = true, .orphan = true};
constexpr std::array<std::byte, 8> kBytes{};

std::string format_lock(std::optional<Mode> held_mode, std::optional<Mode> requested_mode,
                        bool is_orphan) {
  return fmt::format("{}->{}{}", held_mode ? get_mode_name(*held_mode) : "",
                     requested_mode ? get_mode_name(*requested_mode) : "",
                     is_orphan ? " orphan" : "");
}

std::string format_lock(const model::Lock& lock) {
  return format_lock(lock.held_mode,
                     lock.is_waiting ? std::optional(lock.request.mode) : std::nullopt,
                     lock.is_orphan());
}

Event take_event_except_notices(CompletionQueue& queue) {
  Event event = take_event(queue);
  while (event.type == EventType::blocking) {
    event = take_event(queue);
  }
  return event;
}

struct TestClient {
  std::optional<Node> attached_node;
  std::vector<CompletionQueue> queues;
};

struct TestTransaction {
  std::size_t client = 0;
  Transaction handle;
  std::vector<std::pair<Savepoint, std::uint64_t>> savepoints;  // With their steps.
};

class ApiModelTest : public ClusterFixture {
 protected:
  // The lease outlasts the pauses of the disk.
  ApiModelTest()
      : ClusterFixture([](ClusterConfig& config) {
          config.timing.lease_period = 2s;
          config.timing.suspicion_timeout = 30s;
          config.policy.is_demotion_enabled = false;
          config.sessions.leave_grace_period = 0s;
        }) {}

  struct Step {
    int weight = 0;
    std::string_view name;
    void (ApiModelTest::*run)() = nullptr;
  };

  void TearDown() override {
    disk_.value().send_signal(SIGCONT);
    if (HasFailure()) {
      std::cout << "The model's locks after each step, as client:name:transaction:modes" << trace_
                << '\n';
    }
  }

  void SetUp() override {
    open_nodes();
    for (std::size_t client = 0; client < kClientCount; ++client) {
      open_client(client);
    }
  }

  void run_sequence(std::uint64_t seed) {
#define STEP(weight, name) \
  Step { weight, #name, &ApiModelTest::name }
    constexpr std::array kSteps{STEP(6, start_transaction),      STEP(2, end_transaction),
                                STEP(12, request_new_lock),      STEP(2, request_several_locks),
                                STEP(14, hold_at_least),         STEP(14, convert_lock),
                                STEP(6, release_lock),           STEP(3, cancel_requests),
                                STEP(6, create_savepoint),       STEP(6, roll_back),
                                STEP(8, use_value_block),        STEP(3, resolve_orphan),
                                STEP(2, make_neutral_calls),     STEP(1, repeat_shared_lock),
                                STEP(5, release_behind_writes),  STEP(1, race_cancel_with_end),
                                STEP(1, replace_attached_client)};
#undef STEP
    random_.seed(seed);
    std::vector<Step> steps;
    for (const Step& step : kSteps) {
      steps.insert(steps.end(), step.weight * (draw_flag() ? 1 : 3), step);
    }
    trace_.clear();
    names_ = {fmt::format("@0/{}", seed), fmt::format("@1/{}", seed), fmt::format("@2/{}", seed)};
    for (step_ = 1; step_ <= kStepsPerSeed && !HasFailure(); ++step_) {
      const Step& step = steps[draw_index(steps.size())];
      trace_ += fmt::format("\nseed={} step={} {}", seed, step_, step.name);
      (this->*step.run)();
      trace_locks();
      verify_outcomes();
      // A query withdraws the fast path, so most steps have none.
      if (draw_index(4) == 0) {
        verify_resources();
      }
    }
    verify_resources();
  }

  void release_all_locks() {
    while (!transactions_.empty()) {
      end_transaction();
      verify_outcomes();
    }
    while (!model_.list_locks(nullptr).empty() && !HasFailure()) {
      draw_flag() ? release_lock() : resolve_orphan();
      verify_outcomes();
    }
  }

  void verify_calls_after_leave() {
    std::array transactions{get_value(get_node(0).begin_transaction()),
                            get_value(get_node(1).begin_transaction())};
    const std::array locks{get_value(transactions[0].acquire("last", Mode::CW)),
                           get_value(transactions[1].acquire("last", Mode::CW))};
    EXPECT_OK(nodes_[0].leave());
    for (const std::size_t client : {0, 1}) {
      expect_fenced_calls(get_node(client), clients_.at(client).queues[0], transactions.at(client),
                          locks.at(client), "last");
    }
  }

 private:
  // Random choices.

  std::size_t draw_index(std::size_t count) { return random_() % count; }
  bool draw_flag(std::size_t denominator = 2) { return draw_index(denominator) == 0; }
  Mode draw_mode() { return static_cast<Mode>(draw_index(6)); }
  const std::string& draw_name() { return names_[draw_index(names_.size())]; }
  // Returns null for a blocking call.
  CompletionQueue* draw_queue(std::size_t client) {
    return draw_flag(3) ? nullptr : &clients_.at(client).queues[draw_index(2)];
  }
  TestTransaction* draw_transaction() {
    return transactions_.empty()
               ? nullptr
               : &*std::next(transactions_.begin(), draw_index(transactions_.size()));
  }
  model::Lock* draw_lock(const std::vector<model::Lock*>& locks) {
    return locks.empty() ? nullptr : locks[draw_index(locks.size())];
  }
  // Prefers the lock with the latest request, so that calls on one lock follow each other.
  model::Lock* draw_lock() {
    const auto locks = model_.select_locks([](const auto& lock) { return !lock.is_orphan(); });
    return locks.empty() || draw_flag()
               ? draw_lock(locks)
               : std::ranges::max(locks, {}, [](const auto* lock) { return lock->request.step; });
  }
  ReleaseOptions draw_release_options() {
    return {.acknowledge = draw_flag(), .invalidate_value = draw_flag(4), .orphan = draw_flag(3)};
  }
  model::Lock draw_new_lock(const std::string& name) {
    TestTransaction* const transaction = draw_flag(4) ? nullptr : draw_transaction();
    return {transaction != nullptr ? transaction->client : draw_index(kClientCount), name,
            transaction != nullptr ? &transaction->handle : nullptr, step_};
  }

  Node& get_node(std::size_t client) {
    std::optional<Node>& attached_node = clients_.at(client).attached_node;
    return attached_node ? *attached_node : nodes_[client / 2];
  }

  void open_client(std::size_t client) {
    clients_.at(client).queues.clear();
    if (client % 2 != 0) {
      clients_.at(client).attached_node = attach_to_node(nodes_[client / 2]);
    }
    for (int count = 0; count < 2; ++count) {
      clients_.at(client).queues.push_back(get_value(get_node(client).create_queue()));
    }
  }

  // Comparisons with the model.

  void trace_locks() {
    for (const model::Lock* lock : model_.select_locks([](const auto&) { return true; })) {
      trace_ += fmt::format(
          " {}:{}:{:x}:{}", static_cast<int>(lock->client), lock->name,
          lock->transaction != nullptr ? lock->transaction->get_id().sequence % 4096 : 0,
          format_lock(*lock));
    }
  }

  void verify_outcomes() {
    model_.serve_waiters();
    for (std::vector<model::Outcome>& expected = model_.get_outcomes();
         !expected.empty() && !HasFailure();) {
      CompletionQueue* const queue = expected.front().queue;
      const Event event = take_event_except_notices(*queue);
      EXPECT_EQ(std::erase(expected, model::Outcome{queue, event.lock, event.status, event.mode}),
                1)
          << "type=" << static_cast<int>(event.type)
          << " status=" << get_status_code_name(event.status);
    }
    // Links keep their order, so every unacknowledged change has then reached its master.
    for (const std::size_t client : {0, 1, 2, 3}) {
      const std::array names{fmt::format("@0/flush/{}", ++flush_count_),
                             fmt::format("@1/flush/{}", flush_count_),
                             fmt::format("@2/flush/{}", flush_count_)};
      std::array<LockId, 3> locks{};
      EXPECT_OK(get_node(client).begin_transaction()->acquire_all(
          std::array<LockSpecification, 3>{{{names[0]}, {names[1]}, {names[2]}}}, locks));
      for (CompletionQueue& queue : clients_.at(client).queues) {
        for (Event event; queue.poll({&event, 1}, 0s) != 0;) {
          EXPECT_EQ(event.type, EventType::blocking) << get_status_code_name(event.status);
        }
      }
    }
  }

  std::multiset<std::string> query_locks(const std::string& name) {
    std::multiset<std::string> locks;
    for (const LockDetails& lock : get_value(nodes_[kObserver].query_resource(name))) {
      locks.insert(format_lock(lock.held_mode, lock.requested_mode, lock.is_orphan));
    }
    return locks;
  }

  void verify_resources() {
    for (const std::string& name : names_) {
      std::multiset<std::string> expected;
      for (const model::Lock* lock : model_.list_locks(name)) {
        expected.insert(format_lock(*lock));
      }
      EXPECT_EQ(query_locks(name), expected) << name;
    }
  }

  // Requests.

  std::vector<model::Lock*> list_sibling_locks(const model::Lock& lock) {
    return model_.select_locks([&](const model::Lock& other) {
      return &other != &lock && other.name == lock.name && lock.transaction != nullptr &&
             other.transaction != nullptr &&
             other.transaction->get_id() == lock.transaction->get_id();
    });
  }
  // These two rules exclude every deadlock, since the model could not predict its victim.
  bool may_request(const model::Lock& lock) {
    return !lock.is_waiting &&
           std::ranges::none_of(list_sibling_locks(lock), &model::Lock::is_waiting);
  }
  bool may_wait(const model::Lock& lock) {
    return list_sibling_locks(lock).empty() &&
           std::ranges::all_of(model_.list_waiters(), [&](const model::Lock* waiter) {
             return waiter->name == lock.name && !(waiter->held_mode && lock.held_mode);
           });
  }

  // submit(queue, options) makes the call, and returns the lock's ID.
  template <typename Submit>
  void run_request(model::Lock& lock, Mode mode, bool is_explicit_conversion, Submit&& submit) {
    const bool is_granted = model_.can_grant_at_once(lock, mode);
    const bool is_raised = !model::is_at_least(lock.get_mode(), mode);
    model::Request& request =
        lock.request = {mode, is_explicit_conversion, {}, draw_queue(lock.client), step_};
    request.options = {.notify_blockers = draw_flag(),
                       .acknowledge = draw_flag(),
                       .persistent = draw_flag(8) && (is_raised || mode == lock.get_mode()),
                       .fail_if_retained = draw_flag()};
    StatusCode failure = StatusCode::ok;
    if (draw_flag(3) || (!is_granted && !may_wait(lock))) {
      request.options.no_wait = true;
      failure = StatusCode::conflict;
    } else if (!is_granted && (request.queue == nullptr || draw_flag(4))) {
      request.options.timeout = request.queue == nullptr ? 1ms : 0ms;
      failure = StatusCode::timeout;
    }
    trace_ += fmt::format("({} {} is_async={} persistent={} failure={})", lock.name,
                          format_lock(lock.held_mode, mode, false), request.queue != nullptr,
                          request.options.persistent, get_status_code_name(failure));
    const Result<LockId> id = submit(request.queue, request.options);
    ASSERT_EQ(get_code(id), is_granted || request.queue != nullptr ? StatusCode::ok : failure)
        << id.get_status().get_message();
    lock.id = id.is_ok() ? *id : lock.id;
    if (is_granted) {
      model_.grant_request(lock);
      if (is_raised && mode >= Mode::PW) {
        verify_outcomes();
        const FencingToken token = get_value(get_node(lock.client).get_fencing_token(lock.id));
        EXPECT_GT(token, std::exchange(model_.get_resource(lock.name).highest_token, token));
      }
    } else if (failure != StatusCode::ok) {
      model_.end_request(lock, failure);
    } else {
      lock.is_waiting = true;
      EXPECT_EQ(take_event_except_notices(*request.queue).type, EventType::queued);
    }
  }

  bool is_full() {
    return model_.select_locks([](const auto&) { return true; }).size() >= kMaxLockCount;
  }

  Result<LockId> submit_new_lock(const model::Lock& lock, Mode mode, CompletionQueue* queue,
                                 const RequestOptions& options) {
    if (queue != nullptr) {
      return queue->request_lock(lock.transaction, lock.name, mode, options, nullptr);
    }
    if (lock.transaction != nullptr) {
      return lock.transaction->acquire(lock.name, mode, options);
    }
    Result<Lock> handle = get_node(lock.client).acquire(lock.name, mode, options);
    return handle.is_ok() ? Result(lock_handles_.emplace_back(*std::move(handle)).get_id())
                          : handle.get_status();
  }

  void request_new_lock() {
    const model::Lock lock = draw_new_lock(draw_name());
    const Mode mode = draw_mode();
    if (draw_flag(4)) {
      EXPECT_OK(get_node(lock.client).prefetch_lock(lock.name, mode));
    }
    if (!is_full() && may_request(lock)) {
      run_request(model_.add_lock(lock), mode, false,
                  std::bind_front(&ApiModelTest::submit_new_lock, this, lock, mode));
    }
  }

  void request_several_locks() {
    const model::Lock first = draw_new_lock(names_[0]);
    const std::array locks{first, model::Lock{first.client, names_[1], first.transaction, step_}};
    const std::array<LockSpecification, 2> specifications{
        {{names_[0], draw_mode()}, {names_[1], draw_mode()}}};
    CompletionQueue* const queue = draw_queue(first.client);
    if (is_full() || first.transaction == nullptr || !may_request(locks[0]) ||
        !may_request(locks[1])) {
      return;
    }
    const std::array is_granted{model_.can_grant_at_once(locks[0], specifications[0].mode),
                                model_.can_grant_at_once(locks[1], specifications[1].mode)};
    std::array<LockId, 2> ids{};
    if (queue == nullptr && !(is_granted[0] && is_granted[1])) {
      EXPECT_CODE(first.transaction->acquire_all(specifications, ids, {.no_wait = true}), conflict);
      return verify_outcomes();  // A lock that has no answer yet is released after that answer.
    }
    EXPECT_OK(queue != nullptr ? queue->request_locks(first.transaction, specifications, ids,
                                                      {.no_wait = true}, nullptr)
                               : first.transaction->acquire_all(specifications, ids));
    for (const std::size_t index : {0, 1}) {
      model::Lock& lock = model_.add_lock(locks.at(index));
      lock.id = ids.at(index);
      lock.request = {.mode = specifications.at(index).mode, .queue = queue, .step = step_};
      is_granted.at(index) ? model_.grant_request(lock)
                           : model_.end_request(lock, StatusCode::conflict);
    }
  }

  void hold_at_least() {
    const model::Lock* const held_lock = draw_flag() ? draw_lock() : nullptr;
    const model::Lock new_lock =
        held_lock != nullptr
            ? model::Lock{held_lock->client, held_lock->name, held_lock->transaction, step_}
            : draw_new_lock(draw_name());
    const Mode mode = draw_mode();
    const std::vector<model::Lock*> siblings = list_sibling_locks(new_lock);
    if (new_lock.transaction == nullptr || !may_request(new_lock) || siblings.size() > 1 ||
        (siblings.empty() ? is_full() : siblings[0]->transaction != new_lock.transaction)) {
      return;
    }
    model::Lock& lock = siblings.empty() ? model_.add_lock(new_lock) : *siblings[0];
    run_request(lock, model::combine_modes(lock.get_mode(), mode), false,
                [&](CompletionQueue* queue, const RequestOptions& options) -> Result<LockId> {
                  const Result<HoldResult> hold =
                      queue != nullptr ? queue->request_at_least(*lock.transaction, lock.name, mode,
                                                                 options, nullptr)
                                       : lock.transaction->hold_at_least(lock.name, mode, options);
                  INTERLOCK_RETURN_IF_ERROR(hold.get_status());
                  EXPECT_EQ(hold->prior_mode, lock.held_mode);
                  return hold->lock;
                });
  }

  void convert_lock() {
    model::Lock* const lock = draw_lock();
    const Mode mode = draw_mode();
    const auto submit = [&](CompletionQueue* queue,
                            const RequestOptions& options) -> Result<LockId> {
      INTERLOCK_RETURN_IF_ERROR(queue != nullptr
                                    ? queue->request_conversion(lock->id, mode, options, nullptr)
                                    : get_node(lock->client).convert(lock->id, mode, options));
      return lock->id;
    };
    if (lock != nullptr && lock->is_waiting) {
      EXPECT_CODE(submit(draw_queue(lock->client), {}), invalid_argument);
    } else if (lock != nullptr && may_request(*lock)) {
      run_request(*lock, mode, true, submit);
    }
  }

  void cancel_requests() {
    if (TestTransaction* const transaction = draw_flag() ? draw_transaction() : nullptr) {
      const auto cancelled_count =
          std::ranges::count_if(model_.list_locks(&transaction->handle),
                                [this](model::Lock* lock) { return model_.cancel_request(*lock); });
      EXPECT_EQ(get_value(transaction->handle.cancel_requests()), cancelled_count != 0);
    } else if (model::Lock* const lock = draw_lock()) {
      const bool was_pending = get_value(get_node(lock->client).cancel(lock->id));
      EXPECT_EQ(was_pending, model_.cancel_request(*lock));
    }
  }

  // Releases and transactions.

  void expect_acknowledgement(CompletionQueue* queue, LockId lock, const ReleaseOptions& options) {
    if (queue != nullptr && options.acknowledge) {
      model_.get_outcomes().push_back({queue, lock});
    }
  }

  void submit_release(model::Lock& lock, CompletionQueue* queue, const ReleaseOptions& options) {
    Node& node = get_node(lock.client);
    EXPECT_OK(queue != nullptr ? queue->release(lock.id, options, nullptr)
                               : node.release(lock.id, options));
    EXPECT_CODE(node.release(lock.id), invalid_argument);
    expect_acknowledgement(queue, lock.id, options);
    model_.release_lock(lock, options);
  }

  void submit_end(TestTransaction& transaction, CompletionQueue* queue,
                  const ReleaseOptions& options) {
    EXPECT_OK(queue != nullptr ? queue->end_transaction(transaction.handle, options, nullptr)
                               : transaction.handle.end(options));
    EXPECT_CODE(transaction.handle.create_savepoint(), invalid_argument);
    expect_acknowledgement(queue, LockId::none, options);
    for (model::Lock* lock : model_.list_locks(&transaction.handle)) {
      model_.release_lock(*lock, options);
    }
    transactions_.remove_if([&](const TestTransaction& other) { return &other == &transaction; });
  }

  void release_lock() {
    if (model::Lock* const lock = draw_lock()) {
      if (draw_flag(4)) {
        EXPECT_OK(get_node(lock->client).prefetch_release(lock->id));
      }
      const ReleaseOptions options = draw_release_options();
      submit_release(*lock, draw_queue(lock->client), options);
    }
  }

  void start_transaction() {
    const std::size_t client = draw_index(kClientCount);
    const TestTransaction* const joined = draw_flag(4) ? draw_transaction() : nullptr;
    const TransactionOptions options{.label = draw_flag() ? "label" : "",
                                     .notice_queue = draw_flag() ? draw_queue(client) : nullptr};
    if (transactions_.size() < kMaxTransactionCount) {
      transactions_.push_back(
          {client, get_value(joined != nullptr ? get_node(client).join_transaction(
                                                     joined->handle.get_id(), options)
                                               : get_node(client).begin_transaction(options))});
    }
  }

  void end_transaction() {
    if (TestTransaction* const transaction = draw_transaction()) {
      const ReleaseOptions options = draw_release_options();
      submit_end(*transaction, draw_queue(transaction->client), options);
    }
  }

  void create_savepoint() {
    if (TestTransaction* const transaction = draw_transaction()) {
      transaction->savepoints.emplace_back(get_value(transaction->handle.create_savepoint()),
                                           step_);
      model_.create_savepoint(&transaction->handle, step_);
    }
  }

  void roll_back() {
    TestTransaction* const transaction = draw_transaction();
    if (transaction == nullptr || transaction->savepoints.empty()) {
      return;
    }
    transaction->savepoints.resize(1 + draw_index(transaction->savepoints.size()));
    const auto [savepoint, step] = transaction->savepoints.back();
    const ReleaseOptions options = draw_release_options();
    EXPECT_OK(transaction->handle.roll_back_to(savepoint, options));
    model_.roll_back_to(&transaction->handle, step, options);
  }

  // Other calls.

  void use_value_block() {
    model::Lock* const lock = draw_lock();
    if (lock == nullptr || lock->get_mode() <= Mode::CR) {
      return;
    }
    Node& node = get_node(lock->client);
    const model::Resource& resource = model_.get_resource(lock->name);
    if (const ValueBlock value = get_value(node.get_value(lock->id)); value.is_valid) {
      EXPECT_EQ(std::string(value.get_bytes()),
                lock->staged_value ? lock->staged_value : resource.value);
    } else {
      EXPECT_TRUE(!lock->staged_value && (!resource.value || resource.may_have_lost_value));
    }
    const bool is_writer = lock->get_mode() >= Mode::PW;
    EXPECT_EQ(node.set_value(lock->id, std::to_string(step_)).is_ok(), is_writer);
    if (is_writer) {
      lock->staged_value = std::to_string(step_);
    }
  }

  void resolve_orphan() {
    const model::Lock adopter = draw_new_lock(draw_name());
    const auto orphans = model_.select_locks(
        [&](const auto& lock) { return lock.is_orphan() && lock.name == adopter.name; });
    Node& node = get_node(adopter.client);
    EXPECT_EQ(get_value(node.list_orphans({adopter.name})).size(), orphans.size());
    model::Lock* const orphan = draw_lock(orphans);
    if (orphan == nullptr) {
      EXPECT_CODE(submit_new_lock(adopter, Mode::EX, nullptr, {.adopt_orphan = true}), conflict);
    } else if (draw_flag() && may_request(adopter)) {
      model::Lock& lock = model_.add_lock(adopter);
      lock.request = {
          orphan->get_mode(), false, {.adopt_orphan = true}, draw_queue(lock.client), step_};
      lock.id = get_value(
          submit_new_lock(lock, lock.request.mode, lock.request.queue, lock.request.options));
      model_.release_lock(*orphan, {.invalidate_value = true});
      model_.grant_request(lock);
    } else {
      EXPECT_EQ(get_value(node.purge_orphans({adopter.name})).size(), orphans.size());
      for (model::Lock* lock : orphans) {
        model_.release_lock(*lock, {.invalidate_value = true});
      }
    }
  }

  void make_neutral_calls() {
    TestTransaction* const transaction = draw_transaction();
    if (transaction == nullptr) {
      return;
    }
    Node& node = get_node(transaction->client);
    CompletionQueue& queue = clients_.at(transaction->client).queues[0];
    EXPECT_TRUE(get_value(queue.request_admission(transaction->handle, nullptr)));
    EXPECT_OK(transaction->handle.set_label("other label"));
    EXPECT_OK(transaction->handle.set_victim_cost(step_));
    EXPECT_EQ(get_value(node.locate(names_[1])).directory, 1);
    EXPECT_OK(queue.locate(names_[2], nullptr));
    EXPECT_EQ(take_event_except_notices(queue).location.directory, 2);
    std::uint64_t stored_step = 0;
    EXPECT_OK(node.write_disk(0, std::as_bytes(std::span(&step_, 1)), false));
    EXPECT_OK(node.read_disk(0, std::as_writable_bytes(std::span(&stored_step, 1))));
    EXPECT_EQ(stored_step, step_);
    const model::Lock* const lock = draw_lock();
    if (lock != nullptr && lock->client == transaction->client && model_.list_waiters().empty()) {
      EXPECT_EQ(transaction->handle.attach(lock->id).is_ok(), lock->transaction == nullptr);
      EXPECT_EQ(transaction->handle.detach(lock->id).is_ok(), lock->transaction == nullptr);
    }
  }

  // Earns a delegation and its publication, and keeps one lock of the fast path.
  void repeat_shared_lock() {
    const model::Lock lock = draw_new_lock(draw_name());
    const auto mode = static_cast<Mode>(1 + draw_index(3));
    if (!model_.can_grant_at_once(lock, mode) || !may_request(lock)) {
      return;
    }
    for (int count = 0; count < 100; ++count) {
      EXPECT_OK(get_node(lock.client).acquire(lock.name, mode)->release());
    }
    run_request(model_.add_lock(lock), mode, false,
                std::bind_front(&ApiModelTest::submit_new_lock, this, lock, mode));
  }

  void replace_attached_client() {
    const std::size_t client = 1 + 2 * draw_index(2);
    const auto locks = model_.select_locks([&](const auto& lock) { return lock.client == client; });
    // The node ends the locks one at a time, and may grant one of them meanwhile.
    if (std::ranges::any_of(locks, &model::Lock::is_waiting)) {
      return;
    }
    Transaction transaction = get_value(get_node(client).begin_transaction());
    EXPECT_OK(get_node(client).leave());
    expect_fenced_calls(get_node(client), clients_.at(client).queues[0], transaction,
                        locks.empty() ? LockId::none : locks[0]->id, names_[0]);
    for (model::Lock* lock : locks) {
      model_.release_lock(*lock, kDetachOptions);
    }
    transactions_.remove_if([&](const TestTransaction& other) { return other.client == client; });
    open_client(client);
  }

  // The first call of a thread opens its session, so it overlaps the calls that follow here.
  void race_cancel_with_end() {
    Node node = attach_to_node(nodes_[0]);
    CompletionQueue queue = get_value(node.create_queue());
    const Lock holder = get_value(node.acquire("@0/race", Mode::EX));
    Transaction first = get_value(node.begin_transaction());
    std::atomic<bool> has_started = false;
    std::thread canceller([&] {
      has_started = true;
      static_cast<void>(first.cancel_requests());
    });
    while (!has_started) {
    }
    const auto end_time = std::chrono::steady_clock::now() + 1us * draw_index(20);
    while (std::chrono::steady_clock::now() < end_time) {
    }
    EXPECT_OK(first.end());
    Transaction second = get_value(node.begin_transaction());
    EXPECT_OK(queue.request_lock(&second, "@0/race", Mode::EX, {}, nullptr));
    canceller.join();
    EXPECT_TRUE(get_value(second.cancel_requests()))
        << "the cancel of `first` has reached `second`";
  }

  // Makes calls that do not block, while neither the disk nor another node answers.
  void release_behind_writes() {
    const std::size_t client = draw_index(kClientCount);
    TestTransaction* const transaction = &transactions_.emplace_back(
        TestTransaction{client, get_value(get_node(client).begin_transaction())});
    const std::array names{names_[1] + "/page", names_[2] + "/page"};
    for (const std::string& name : names) {
      const Mode mode = std::max(draw_mode(), draw_mode());
      model_.add_lock({client, name, &transaction->handle, step_,
                       get_value(transaction->handle.acquire(name, mode)), mode});
    }
    disk_.value().send_signal(SIGSTOP);
    siginfo_t state{};
    ::waitid(P_PID, disk_.value().get_pid(), &state, WSTOPPED);
    set_blocked_peers(nodes_[client / 2], ~NodeMask{});
    Burst burst;
    for (std::size_t count = draw_index(10); count != 0; --count) {
      extend_burst(*transaction, burst);
    }
    CompletionQueue* const end_queue = draw_queue(client);
    for (const model::Lock* lock : model_.list_locks(&transaction->handle)) {
      burst.record_release(*lock, end_queue);
    }
    submit_end(*transaction, end_queue, {});
    get_node(client).get_statistics();  // The node has then run the calls.
    set_blocked_peers(nodes_[client / 2], 0);
    for (const auto& [id, lock] : burst.kept_locks) {
      EXPECT_THAT(get_value(nodes_[kObserver].query_resource(lock.name)),
                  testing::Contains(testing::Field(&LockDetails::held_mode, lock.held_mode)))
          << "a release has overtaken a write";
    }
    disk_.value().send_signal(SIGCONT);
    for (CompletionQueue* queue : burst.awaited_queues) {
      EXPECT_THAT(
          take_event_except_notices(*queue).status,
          testing::AnyOf(StatusCode::ok, StatusCode::cancelled, StatusCode::unacknowledged));
    }
    for (const std::string& name : names) {
      EXPECT_THAT(query_locks(name), testing::IsEmpty());
    }
  }

  struct Burst {
    // Precedes the release or the down-conversion of `lock` by a call on `queue`, which may be
    // null.
    void record_release(const model::Lock& lock, CompletionQueue* queue) {
      if (model::is_at_least(lock.get_mode(), Mode::CW) &&
          (queue != nullptr ? writing_queues.contains(queue) : !writing_queues.empty())) {
        kept_locks.emplace(lock.id, lock);
      }
    }

    std::set<CompletionQueue*> writing_queues;
    std::vector<CompletionQueue*> awaited_queues;  // One entry for each event.
    std::map<LockId, model::Lock> kept_locks;      // They keep their modes until the disk answers.
  };

  void extend_burst(TestTransaction& transaction, Burst& burst) {
    CompletionQueue* const queue = draw_queue(transaction.client);
    model::Lock* const lock = draw_lock(model_.list_locks(&transaction.handle));
    if (queue != nullptr && draw_flag(3)) {
      EXPECT_OK(queue->write_disk(0, kBytes, false, nullptr));
      burst.writing_queues.insert(queue);
      burst.awaited_queues.push_back(queue);
    } else if (lock != nullptr && (queue == nullptr || lock->request.step == step_)) {
      burst.record_release(*lock, queue);
      submit_release(*lock, queue, {});
    } else if (lock != nullptr) {
      const Mode drawn_mode = draw_mode();
      const Mode mode = draw_flag() && model::is_at_least(lock->get_mode(), drawn_mode)
                            ? drawn_mode
                            : lock->get_mode();
      if (mode != lock->get_mode()) {
        burst.record_release(*lock, queue);
      }
      EXPECT_OK(queue->request_conversion(lock->id, mode, {.acknowledge = !draw_flag(4)}, nullptr));
      burst.awaited_queues.push_back(queue);
      lock->request = {.mode = mode, .is_explicit_conversion = true, .step = step_};
      model_.grant_request(*lock);
    }
  }

  std::array<TestClient, kClientCount> clients_;
  std::list<TestTransaction> transactions_;
  std::list<Lock> lock_handles_;  // Their locks are released by ID.
  model::LockModel model_;
  std::mt19937_64 random_;  // NOLINT(cert-msc51-cpp): each sequence seeds it.
  std::vector<std::string> names_;
  std::uint64_t step_ = 0;
  std::uint64_t flush_count_ = 0;
  std::string trace_;
};

TEST_F(ApiModelTest, RandomCallsMatchModel) {
  for (const std::uint64_t seed : get_model_seeds(20)) {
    run_sequence(seed);
    release_all_locks();
    ASSERT_FALSE(HasFailure());
  }
  verify_calls_after_leave();
}

}  // namespace
}  // namespace interlock
