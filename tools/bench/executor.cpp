// The executor's loop, and the pool of sessions. executor_steps.cpp runs one session's steps.
#include "bench/executor.hpp"

#include "bench/clock.hpp"

namespace interlock::bench {
namespace {

// Per batch: expired think steps, and starts from one source.
constexpr int kMaxBatchSize = 256;
// A session frees larger buffers when its transaction ends.
constexpr std::uint64_t kMaxRetainedBufferSize = 4096;
// Leaves room for a suffix of "#" and a 64-bit number.
constexpr std::size_t kMaxUniquePrefixSize = kMaxNameSize - 21;

}  // namespace

Executor::Executor(const SourceContext& context, SourceList sources, Backend& backend,
                   Results& results, Window window, history::HistoryWriter* history)
    : plan_(context.plan),
      origin_(context.origin),
      sources_(std::move(sources)),
      backend_(backend),
      node_(backend.get_node()),
      results_(results),
      window_(window),
      history_(history),
      now_(read_clock()),
      unique_number_(context.get_first_unique_number()) {}

void Executor::update_cluster_state(const ClusterState& state) {
  recovery_end_time_ = state.is_recovering ? kNever : state.recovery_end_time;
  for (const std::unique_ptr<Source>& source : sources_) {
    source->update_cluster_state(state, now_);
  }
}

MonotonicTime Executor::get_next_start() const {
  MonotonicTime start = kNever;
  for (const std::unique_ptr<Source>& source : sources_) {
    start = std::min(start, source->get_next_start());
  }
  return start;
}

std::span<const Event> Executor::poll_events(Duration max_timeout) {
  const MonotonicTime poll_start_time = read_clock();
  const MonotonicTime deadline = std::min({poll_start_time + max_timeout, get_next_start(),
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
      complete_request(*session, event.status);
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
      if (session.is_measured && (node_ == nullptr || node_->is_lease_valid())) {
        results_.think_overshoot.record_duration(now_ - timer.deadline);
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
    results_.peak_session_count = std::max(results_.peak_session_count, sessions_.size());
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
  session.source = &source;
  session.step_index = 0;
  session.think_time = {};
  session.locks.assign(script.steps.size(), LockId::none);
  session.is_measured = !is_load(script.category) || window_.contains(script.start_time);
  results_.get_category(script.category).started_count += session.is_measured ? 1 : 0;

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
  for (const std::unique_ptr<Source>& source : sources_) {
    while (source->get_next_start() <= now_) {
      if (Session* session = fill_session(*source)) {
        end_transaction(*session, StatusCode::timeout);
      }
    }
  }
  sources_.clear();
}

}  // namespace interlock::bench
