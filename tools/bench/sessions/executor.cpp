#include "bench/sessions/executor.hpp"

#include "bench/clock.hpp"
#include "bench/process_usage.hpp"

namespace interlock::bench {
namespace {

// Per batch: expired think steps, and starts from one source.
constexpr int kMaxBatchSize = 256;
// A session frees larger buffers when its transaction ends.
constexpr std::uint64_t kMaxRetainedBufferSize = 4096;
// Leaves room for a suffix of "#" and a 64-bit number.
constexpr std::size_t kMaxUniquePrefixSize = kMaxNameSize - 21;
constexpr Duration kLeaseRetryInterval = 1ms;

}  // namespace

Executor::Executor(const SourceContext& context, SourceList sources, Backend& backend,
                   Results& results, history::HistoryWriter* history)
    : plan_(context.plan),
      sources_(std::move(sources)),
      backend_(backend),
      node_(backend.get_node()),
      meter_(context, results),
      history_(history),
      now_(read_clock()),
      unique_number_(context.get_first_unique_number()) {}

void Executor::update_cluster_state(const ClusterState& state) {
  meter_.update_cluster_state(state);
  update_sources(sources_, state, now_);
}

RunnerStatus Executor::get_status() const {
  const bool is_idle = free_sessions_.size() == sessions_.size();
  return {.progress_time = progress_time_,
          .request_count = meter_.get_request_count(),
          .memory_size = memory_size_,
          .has_running_transaction = !is_idle,
          .is_drained = is_idle && get_next_start(sources_) == kNever};
}

std::span<const Event> Executor::poll_events(Duration max_timeout) {
  const MonotonicTime poll_start_time = read_clock();
  const MonotonicTime deadline = std::min({poll_start_time + max_timeout, get_next_start(sources_),
                                           timers_.empty() ? kNever : timers_.top().deadline});
  const Duration timeout = std::max(deadline - poll_start_time, Duration());
  events_ = std::span(event_buffer_).first(backend_.poll_events(event_buffer_, timeout));
  now_ = read_clock();
  if (history_ != nullptr) {
    for (const Event& event : events_) {
      history_->record_event(now_, event);
    }
    if (events_.size() < event_buffer_.size() && node_ != nullptr && node_->is_lease_valid()) {
      history_->record_drained(poll_start_time);
    }
  }
  return events_;
}

void Executor::run_sessions() {
  backend_.run_batch([this] {
    handle_events();
    expire_timers();
    // Also while events wait: an open loop offers its arrivals, and the backend may refuse them.
    start_transactions();
  });
}

void Executor::handle_events() {
  for (const Event& event : std::exchange(events_, {})) {
    auto* session = static_cast<Session*>(event.context);
    if (event.type == EventType::fenced) {
      is_fenced_ = true;
    } else if ((event.type == EventType::granted || event.type == EventType::failed) &&
               session->source != nullptr) {
      now_ = read_clock();
      session->step_index < session->script.grouped_step_count
          ? complete_grouped_request(*session, event.lock, event.status)
          : complete_request(*session, event.status);
    } else if (event.type == EventType::admitted && session->source != nullptr) {
      now_ = read_clock();
      run_steps(*session);
    }
  }
}

void Executor::expire_timers() {
  for (int count = 0; count < kMaxBatchSize && !timers_.empty(); ++count) {
    const Timer timer = timers_.top();
    if (timer.deadline > now_) {
      return;
    }
    timers_.pop();
    now_ = read_clock();
    Session& session = *timer.session;
    if (session.step_index < session.script.steps.size()) {  // Otherwise it waited to commit.
      ++session.step_index;
      session.think_time += now_ - session.step_start_time;
      // A pause that outlasts the lease is a fault, not the load generator's error.
      if (node_ == nullptr || node_->is_lease_valid()) {
        meter_.record_think(session.script, now_ - timer.deadline);
      }
    }
    run_steps(session);
  }
}

void Executor::start_transactions() {
  for (const std::unique_ptr<Source>& source : sources_) {
    for (int count = 0; count < kMaxBatchSize && !is_fenced_ && source->get_next_start() <= now_;
         ++count) {
      now_ = read_clock();
      if (Session* session = fill_session(*source)) {
        begin_transaction(*session);
      }
    }
  }
}

Executor::Session* Executor::fill_session(Source& source) {
  if (free_sessions_.empty()) {
    free_sessions_.push_back(&sessions_.emplace_back());
    memory_size_ += sizeof(Session);
  }
  Session& session = *free_sessions_.back();
  Script& script = session.script;
  script.clear_steps();
  if (!source.fill_script(script, now_)) {
    return nullptr;
  }
  free_sessions_.pop_back();
  if (node_ == nullptr && is_load(script.category) &&
      plan_.options.workload != WorkloadKind::hot_row) {
    assign_unique_names(script);
  }
  script.insert_work(plan_.get_work_time());
  session.source = &source;
  session.step_index = 0;
  session.think_time = {};
  session.locks.assign(script.steps.size(), LockId::none);
  meter_.record_arrival(script, sessions_.size());

  const std::uint64_t size =
      script.steps.size() * (sizeof(Step) + sizeof(LockId)) + script.names.size();
  if (size > session.buffer_size) {
    memory_size_ += size - std::exchange(session.buffer_size, size);
  }
  return &session;
}

// A backend without modes or queues can express only an EX try-lock. Every other request, a
// conversion included, becomes a lock on a name of its own, which never conflicts.
void Executor::assign_unique_names(Script& script) {
  for (Step& step : script.steps) {
    if (step.kind > StepKind::convert ||
        (step.kind == StepKind::try_lock && step.mode == Mode::EX)) {
      continue;
    }
    std::array<char, kMaxUniquePrefixSize> prefix;
    const std::size_t size = script.get_name(step).copy(prefix.data(), prefix.size());
    step = script.make_step(StepKind::lock, Mode::EX, std::string_view(prefix.data(), size), "#",
                            unique_number_ += kMaxNodeCount);
  }
}

// This function and those below expect now_ to be a reading from just before the call.
void Executor::begin_transaction(Session& session) {
  meter_.record_start(session.script, now_);
  session.transaction_id = {};
  if (node_ != nullptr && session.script.ownership == Ownership::transaction) {
    Result<Transaction> transaction = node_->begin_transaction();
    if (!transaction.is_ok()) {
      return end_transaction(session, transaction.get_status().get_code());
    }
    session.transaction = *std::move(transaction);
    session.transaction_id = session.transaction.get_id();
    session.has_transaction = true;
    const Result<bool> is_admitted = backend_.request_admission(session.transaction, &session);
    if (!is_admitted.is_ok()) {
      return end_transaction(session, is_admitted.get_status().get_code());
    }
    if (!*is_admitted) {
      return;
    }
  }
  run_steps(session);
}

// Runs steps until one has to wait.
void Executor::run_steps(Session& session) {
  session.step_start_time = now_;
  for (; session.step_index < session.script.steps.size(); ++session.step_index) {
    const Step& step = session.script.steps[session.step_index];
    if (step.kind == StepKind::work) {
      consume_cpu_time(Duration(step.argument));
      const MonotonicTime start_time = std::exchange(now_, read_clock());
      session.think_time += now_ - start_time;
      session.step_start_time = now_;
      continue;
    }
    if (step.is_think()) {
      return start_think(session, step.get_think_end(now_));
    }
    if (step.kind == StepKind::prefetch) {
      backend_.prefetch_lock(session.script.get_name(step), step.mode);
      continue;
    }
    if (session.step_index < session.script.grouped_step_count) {
      if (const StatusCode status = request_grouped_locks(session); status != StatusCode::ok) {
        complete_request(session, status);
      }
      return;
    }
    const bool is_new_lock = step.is_new_lock();
    if (!is_new_lock && session.locks[step.lock_step_index] == LockId::none) {
      continue;  // Its try-lock was refused.
    }
    if (step.kind == StepKind::release) {
      release_lock(session, step.lock_step_index);
      continue;
    }
    const StatusCode status =
        is_new_lock ? request_lock(session, step) : request_conversion(session, step);
    if (status != StatusCode::ok) {
      complete_request(session, status);
    }
    return;
  }
  commit_transaction(session);
}

StatusCode Executor::request_lock(Session& session, const Step& step) {
  const std::string_view name = session.script.get_name(step);
  Transaction* const transaction = session.has_transaction ? &session.transaction : nullptr;
  const unsigned begin = session.script.range_begin;
  const unsigned end = session.script.range_end;
  const Result<LockId> lock =
      end != 0 ? backend_.request_range(transaction, name, make_integer_range(begin, end),
                                        step.mode, &session)
               : backend_.request_lock(transaction, name, step.mode,
                                       step.kind == StepKind::try_lock, &session);
  if (lock.is_ok()) {
    session.locks[session.step_index] = *lock;
    if (history_ != nullptr) {
      history_->record_request(now_, *lock, session.transaction_id, name, step.mode,
                               end != 0 ? history::make_key_set(begin, end) : 0);
    }
  }
  return lock.get_status().get_code();
}

StatusCode Executor::request_grouped_locks(Session& session) {
  const Script& script = session.script;
  grouped_specifications_.clear();
  for (const Step& step : std::span(script.steps).first(script.grouped_step_count)) {
    grouped_specifications_.push_back({script.get_name(step), step.mode});
  }
  const std::span locks = std::span(session.locks).first(script.grouped_step_count);
  const Status status =
      backend_.request_all_locks(session.has_transaction ? &session.transaction : nullptr,
                                 grouped_specifications_, locks, &session);
  for (std::size_t index = 0; status.is_ok() && history_ != nullptr && index < locks.size();
       ++index) {
    const LockSpecification& lock = grouped_specifications_[index];
    history_->record_request(now_, locks[index], session.transaction_id, lock.name, lock.mode);
  }
  session.group_status = StatusCode::ok;
  return status.get_code();
}

// The step index counts the outcomes. The first failure takes effect with the last of them.
void Executor::complete_grouped_request(Session& session, LockId lock, StatusCode status) {
  if (status != StatusCode::ok) {
    std::ranges::replace(session.locks, lock, LockId::none);
    session.group_status = session.group_status == StatusCode::ok ? status : session.group_status;
  }
  const bool is_last = session.step_index + 1 == session.script.grouped_step_count;
  progress_time_ = std::max(progress_time_, now_);
  if (is_last || status == StatusCode::ok) {
    meter_.record_request(session.script, session.step_index, session.step_start_time, now_,
                          is_last ? session.group_status : status);
  }
  ++session.step_index;
  if (is_last) {
    session.group_status == StatusCode::ok ? run_steps(session)
                                           : end_transaction(session, session.group_status);
  }
}

StatusCode Executor::request_conversion(Session& session, const Step& step) {
  const LockId lock = session.locks[step.lock_step_index];
  if (history_ != nullptr) {
    history_->record_conversion(now_, lock, step.mode);
  }
  const StatusCode status = backend_.request_conversion(lock, step.mode, &session).get_code();
  if (status != StatusCode::ok && history_ != nullptr) {
    history_->record_failed(now_, lock, status);
  }
  return status;
}

void Executor::release_lock(Session& session, std::uint32_t lock_step_index) {
  const LockId lock = std::exchange(session.locks[lock_step_index], LockId::none);
  if (history_ != nullptr) {
    history_->record_release(now_, lock);
  }
  const std::string_view name = session.script.get_name(session.script.steps[lock_step_index]);
  is_fenced_ |= backend_.release_lock(lock, name).get_code() == StatusCode::fenced;
}

void Executor::start_think(Session& session, MonotonicTime deadline) {
  timers_.push({deadline, &session});
  progress_time_ = std::max(progress_time_, deadline);
}

void Executor::complete_request(Session& session, StatusCode status) {
  progress_time_ = std::max(progress_time_, now_);
  if (status != StatusCode::ok) {
    session.locks[session.step_index] = LockId::none;
  }
  if (meter_.record_request(session.script, session.step_index, session.step_start_time, now_,
                            status)) {
    return end_transaction(session, status);
  }
  ++session.step_index;
  run_steps(session);
}

// A database commits only under a valid lease. So a node that resumes after its eviction commits
// nothing before it learns of the fence.
void Executor::commit_transaction(Session& session) {
  if (session.has_transaction && !node_->is_lease_valid()) {
    timers_.push({now_ + kLeaseRetryInterval, &session});
  } else {
    end_transaction(session, StatusCode::ok);
  }
}

StatusCode Executor::release_locks(Session& session) {
  if (session.script.ownership == Ownership::resident) {
    return StatusCode::ok;
  }
  for (std::uint32_t index = 0; index < session.locks.size(); ++index) {
    if (session.locks[index] == LockId::none) {
      continue;
    }
    if (!session.has_transaction) {
      release_lock(session, index);
    } else if (history_ != nullptr) {
      history_->record_release(now_, session.locks[index]);
    }
  }
  return std::exchange(session.has_transaction, false)
             ? backend_.end_transaction(session.transaction).get_code()
             : StatusCode::ok;
}

// `status` is ok for a commit, and timeout for a transaction that the run abandons.
void Executor::end_transaction(Session& session, StatusCode status) {
  if (const StatusCode end_status = release_locks(session); end_status != StatusCode::ok) {
    status = end_status;
  }
  is_fenced_ |= status == StatusCode::fenced;
  if (status == StatusCode::ok) {
    now_ = read_clock();
  }
  meter_.record_end(session.script, session.think_time, now_, status);
  free_session(session, status == StatusCode::ok);
}

void Executor::free_session(Session& session, bool is_committed) {
  std::exchange(session.source, nullptr)->end_script(session.script, is_committed);
  if (session.buffer_size > kMaxRetainedBufferSize) {
    memory_size_ -= session.buffer_size;
    std::destroy_at(&session);  // Unlike an assignment, this frees the buffer of the names.
    std::construct_at(&session);
  }
  free_sessions_.push_back(&session);
}

void Executor::abandon_transactions() {
  now_ = read_clock();
  timers_ = {};
  for (Session& session : sessions_) {
    if (session.source != nullptr) {
      end_transaction(session, StatusCode::timeout);
    }
  }
  meter_.abandon_overdue_transactions(sources_, now_);
}

}  // namespace interlock::bench
