#include "tracked_lock.hpp"

#include <cstring>

#include "names.hpp"

namespace audit {

using namespace interlock;

namespace {

constexpr std::array kRoleNames = {"ordered",  "cached",    "probe",     "cyclic",
                                   "admitted", "refusable", "compatible"};
constexpr Time kLateAnswerThreshold = 2 * kSecond;
// A sequence that restarts with a process or an incarnation repeats its first IDs.
constexpr std::uint64_t kRecordedTransactionCount = 256;

// A prefetch expires after 100 ms.
Time draw_prefetch_delay(Driver& driver) {
  constexpr std::array kLimits = {kMillisecond / 10, 5 * kMillisecond, 20 * kMillisecond,
                                  20 * kMillisecond, 150 * kMillisecond};
  return driver.draw_below(kLimits[driver.draw_below(kLimits.size())]);
}

}  // namespace

std::string_view get_role_name(Role role) { return kRoleNames[static_cast<int>(role)]; }

TrackedLock::TrackedLock(Driver& driver, Transaction* transaction, std::string name, Role role,
                         bool is_recorded)
    : driver_(driver),
      transaction_(transaction),
      name_(std::move(name)),
      role_(role),
      is_recorded_(is_recorded) {}

TrackedLock::~TrackedLock() {
  if (transaction_ == nullptr && driver_.queue) {
    release_lock();
  } else {
    record_release(Mode::NL);
    detach_lock();
  }
}

void TrackedLock::set_legs(int begin, int end) {
  range_ = interlock::make_integer_range(begin != 0 ? std::optional(begin) : std::nullopt,
                                         end != kLegCount ? std::optional(end) : std::nullopt);
  name_ += fmt::format("#{}:{}", begin, end);
}

TrackedLock::Outcome TrackedLock::request_mode(Request request) {
  RequestOptions options{.no_wait = request.no_wait, .persistent = request.is_persistent};
  if (request.timeout != 0) {
    options.timeout = std::chrono::microseconds(request.timeout);
  }
  begin_request(request);
  if (is_held()) {
    kind_ = "conversion";
    check_submission(driver_.queue->request_conversion(id_, request.mode, options, nullptr));
  } else {
    kind_ = "new";
    CompletionQueue& queue = request.queue != nullptr ? *request.queue : *driver_.queue;
    register_lock(queue.request_range(transaction_, encode_name(name_.substr(0, name_.find('#'))),
                                      range_, request.mode, options, nullptr));
  }
  return {this};
}

TrackedLock::Outcome TrackedLock::convert_down(Mode mode) {
  record_release(mode);
  begin_request({mode});
  kind_ = "down";
  check_submission(driver_.queue->request_conversion(id_, mode, {.acknowledge = true}, nullptr));
  return {this};
}

TrackedLock::Outcome TrackedLock::adopt_exclusive() {
  begin_request({Mode::EX});
  kind_ = "adoption";
  register_lock(driver_.queue->adopt_lock(transaction_, encode_name(name_), Mode::EX, nullptr));
  return {this};
}

Task TrackedLock::prefetch_lock_at_random(Mode mode) {
  return prefetch_lock_if(driver_.draw_below(2) == 0, mode);
}

Task TrackedLock::prefetch_lock_if(bool is_prefetched, Mode mode) {
  if (is_prefetched) {
    driver_.check_status(driver_.node.prefetch_lock(encode_name(name_), mode), "prefetch_lock");
    co_await driver_.sleep_for(draw_prefetch_delay(driver_));
  }
}

Task TrackedLock::prefetch_release_at_random() {
  if (is_held() && driver_.draw_below(2) == 0) {
    driver_.check_status(driver_.node.prefetch_release(id_), "prefetch_release");
    co_await driver_.sleep_for(draw_prefetch_delay(driver_));
  }
}

Task TrackedLock::release_with_acknowledgement() {
  co_await prefetch_release_at_random();
  Completion release;
  release_lock(&release);
  is_release_acknowledged_ = co_await release;
}

void TrackedLock::begin_request(Request request) {
  ++driver_.request_count;
  request_ = request;
  queued_time_ = cancel_time_ = end_time_ = 0;
  submit_time_ = read_clock();
}

void TrackedLock::register_lock(const Result<LockId>& result) {
  if (result.is_ok()) {
    id_ = *result;
    driver_.locks.emplace(id_, this);
  }
  check_submission(result.get_status());
}

void TrackedLock::check_submission(const Status& status) {
  if (!driver_.check_status(status, "request_submission")) {
    finish_request(status.get_code());
  }
}

void TrackedLock::handle_event(const Event& event) {
  if (event.type == EventType::blocking) {
    notice_modes_.emplace_back(get_mode_name(event.mode));
    if (!held_mode_) {
      driver_.recorder.write_record("error", read_clock(), "notice_before_grant", name_);
    }
  } else if (!is_pending() || (event.type == EventType::queued && queued_time_ != 0)) {
    driver_.recorder.write_record("error", read_clock(), "repeated_event", name_);
  } else if (event.type == EventType::queued) {
    queued_time_ = read_clock();
    record_late_answer(queued_time_);
  } else {
    if (event.type == EventType::granted && event.mode != request_.mode) {
      driver_.recorder.write_record("error", read_clock(), "wrong_granted_mode", name_);
    }
    if (event.status == StatusCode::retryable && event.retry_cause == RetryCause::none) {
      driver_.recorder.write_record("error", read_clock(), "no_retry_cause", name_);
    }
    if (event.retry_cause == RetryCause::thrashing) {
      driver_.recorder.write_record("thrashing_refusal", read_clock(), submit_time_, name_);
    }
    finish_request(event.type == EventType::granted ? StatusCode::ok : event.status);
    if (waiter_) {
      std::exchange(waiter_, {}).resume();
    }
  }
}

void TrackedLock::finish_request(StatusCode status) {
  end_time_ = read_clock();
  status_ = status;
  if (status != StatusCode::fenced) {
    driver_.longest_wait = std::max(driver_.longest_wait, end_time_ - submit_time_);
    if (queued_time_ == 0) {
      record_late_answer(end_time_);
    }
    const bool is_expected = status == StatusCode::ok ||
                             (status == StatusCode::retryable && role_ != Role::admitted) ||
                             (status == StatusCode::timeout && request_.timeout != 0) ||
                             (status == StatusCode::cancelled && cancel_time_ != 0) ||
                             (status == StatusCode::conflict && request_.no_wait);
    if (is_recorded_ || !is_expected) {
      driver_.recorder.write_record(
          "request", end_time_, static_cast<std::uint64_t>(id_), name_, kind_,
          get_mode_name(request_.mode), get_role_name(role_), submit_time_, queued_time_,
          request_.no_wait ? -1 : request_.timeout, cancel_time_, get_status_code_name(status));
    }
  }
  if (status == StatusCode::ok) {
    held_mode_ = request_.mode;
    notice_modes_.clear();
  } else if (!held_mode_) {
    detach_lock();
  }
}

void TrackedLock::cancel_request() {
  if (is_pending()) {
    cancel_time_ = read_clock();
    // The ID is already void if the failure of a new lock is waiting in the queue.
    static_cast<void>(driver_.node.cancel(id_));
  }
}

// The answer is the first event of a request: `queued`, or its outcome.
void TrackedLock::record_late_answer(Time answer_time) {
  if (answer_time - submit_time_ > kLateAnswerThreshold) {
    driver_.recorder.write_record("late_answer", answer_time, submit_time_, name_);
  }
}

void TrackedLock::record_release(Mode remaining_mode) {
  if (is_recorded_ && is_held() && driver_.queue) {
    driver_.recorder.write_record("release", read_clock(), static_cast<std::uint64_t>(id_),
                                  get_mode_name(remaining_mode));
  }
}

void TrackedLock::release_lock(Completion* completion, bool invalidates_value) {
  if (is_held()) {
    record_release(Mode::NL);
    const ReleaseOptions options{.acknowledge = completion != nullptr,
                                 .invalidate_value = invalidates_value};
    const bool is_ok =
        driver_.check_status(driver_.queue->release(id_, options, completion), "release");
    if (completion != nullptr) {
      completion->is_pending = is_ok;
    }
    detach_lock();
  }
}

void TrackedLock::detach_lock() {
  driver_.locks.erase(std::exchange(id_, LockId::none));
  held_mode_.reset();
}

std::optional<ValueWords> TrackedLock::read_value() {
  const Result<ValueBlock> value = driver_.node.get_value(id_);
  if (!driver_.check_status(value.get_status(), "get_value") || !value->is_valid) {
    return std::nullopt;
  }
  ValueWords words{};
  std::memcpy(words.data(), value->bytes.data(), std::min<std::size_t>(value->size, sizeof(words)));
  return words;
}

void TrackedLock::write_value(std::uint64_t first, std::uint64_t second) {
  const std::array words = {first, second};
  const std::string_view bytes(reinterpret_cast<const char*>(words.data()), sizeof(words));
  driver_.check_status(driver_.node.set_value(id_, bytes), "set_value");
}

ValueWords TrackedLock::increment_value() {
  auto [generation, count] = read_value().value_or(ValueWords{});
  if (generation == 0) {
    generation = driver_.random();
  } else {
    driver_.recorder.write_record("value_increment", read_clock(), name_, generation, count);
  }
  write_value(generation, count + 1);
  record_token(generation, count + 1);
  return {generation, count + 1};
}

void TrackedLock::record_token(std::uint64_t generation, std::uint64_t count) {
  const Result<FencingToken> token = driver_.node.get_fencing_token(id_);
  if (driver_.check_status(token.get_status(), "get_fencing_token")) {
    driver_.recorder.write_record("token", read_clock(), name_, generation, count, *token);
  }
}

void TrackedLock::record_episode(std::uint64_t episode, std::string_view kind, int size,
                                 int position) {
  driver_.recorder.write_record("episode", end_time_, episode, kind, size, position, submit_time_,
                                queued_time_, get_status_code_name(status_));
}

TrackedTransaction::TrackedTransaction(Driver& driver, std::uint32_t victim_cost,
                                       std::optional<TransactionId> joined_id)
    : driver_(driver) {
  const TransactionOptions options{.label = "audit", .victim_cost = victim_cost};
  Result<Transaction> result = joined_id ? driver.node.join_transaction(*joined_id, options)
                                         : driver.node.begin_transaction(options);
  if (driver.check_status(result.get_status(), "begin_transaction")) {
    transaction_.emplace(*std::move(result));
    if (!joined_id && driver.transaction_count++ < kRecordedTransactionCount) {
      driver.recorder.write_record("transaction", read_clock(), format_transaction_id(get_id()));
    }
  }
}

Task TrackedTransaction::await_admission() {
  if (!transaction_) {
    co_return;
  }
  const Time submit_time = read_clock();
  Completion admission;
  const Result<bool> is_admitted = driver_.queue->request_admission(*transaction_, &admission);
  admission.is_pending =
      driver_.check_status(is_admitted.get_status(), "request_admission") && !*is_admitted;
  co_await admission;
  if (const Time now = read_clock(); now - submit_time > kLateAnswerThreshold) {
    driver_.recorder.write_record("late_answer", now, submit_time, "admission");
  }
}

TrackedLock& TrackedTransaction::add_lock(std::string name, Role role, bool is_recorded) {
  return locks_.emplace_back(driver_, transaction_ ? &*transaction_ : nullptr, std::move(name),
                             role, is_recorded);
}

void TrackedTransaction::end_transaction() {
  locks_.clear();
  if (transaction_) {
    driver_.check_status(transaction_->end(), "end_transaction");
    transaction_.reset();
  }
}

}  // namespace audit
