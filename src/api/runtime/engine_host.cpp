#include "runtime/engine_host.hpp"

namespace interlock::detail {
namespace {

// The gap between slices of background work while threads sleep on the mutex. It covers their
// wake-up; without it the next slice would always win the mutex.
constexpr Duration kSliceGap = std::chrono::microseconds(100);

}  // namespace

EngineHost::EngineHost(const EngineConfig& config, NodeLog& log, std::function<void()> stop_handler)
    : engine_(config, read_clock()), log_(log), stop_handler_(std::move(stop_handler)) {}

void EngineHost::end_sleep(EventQueue& queue) {
  queue.end_sleep();
  wake_relay_.take_deferred(router_.get_wake_list());
}

void EngineHost::set_time(MonotonicTime now) {
  // `now` may have been read before another thread's turn at the mutex.
  if (now > now_) {
    now_ = now;
    engine_.set_time(now);
  }
}

LeaseState EngineHost::get_lease_state(MonotonicTime now) const {
  if (now < lease_expiry_.load(std::memory_order_relaxed)) [[likely]] {
    return LeaseState::valid;
  }
  return is_stopped() ? LeaseState::lost : LeaseState::lapsed;
}

void EngineHost::refresh_membership() {
  if (is_stopped()) {
    return;
  }
  if (get_self() != membership_.get_self()) [[unlikely]] {
    self_ = membership_.get_self();
    state_changed_.notify_all();
  }
  const MemberState state = membership_.get_state();
  if (state == MemberState::left) {
    record_stop(NodeState::left, membership_.get_state_reason());
  } else if (state == MemberState::fenced || state == MemberState::failed) {
    record_stop(state == MemberState::fenced ? NodeState::fenced : NodeState::failed,
                membership_.get_state_reason());
  } else if (const auto expiry = membership_.get_lease_expiry();
             expiry != lease_expiry_.load() && !is_lease_revoked_) {
    lease_expiry_ = expiry;
    router_.restore_held_events();
  }
}

void EngineHost::take_output(MonotonicTime now, bool runs_timers, EngineOutput& output) {
  output.deadline = is_stopped() ? kNever : engine_.get_next_deadline();
  if (runs_timers && now >= std::max(output.deadline, next_slice_time_)) {
    set_time(now);
    get_engine().advance();
    refresh_membership();
    output.deadline = is_stopped() ? kNever : engine_.get_next_deadline();
    if (mutex_.has_sleepers()) {
      next_slice_time_ = read_clock() + kSliceGap;
    }
  }
  taken_deadline_ = output.deadline;
  output.deadline = std::max(output.deadline, next_slice_time_);
  has_output_.store(false, std::memory_order_relaxed);

  output.new_view.reset();
  output.probe_requests.clear();
  if (get_self() != MemberId::none) {
    if (const View& view = membership_.get_view(); view.epoch != taken_epoch_) [[unlikely]] {
      taken_epoch_ = view.epoch;
      output.new_view = view;
    }
    log_.log_progress(engine_, now_);
  } else {
    output.probe_requests = engine_.take_probe_requests();
  }
  output.bytes.clear();
  output.slices.clear();
  visit_nodes(outbox_.get_pending_nodes(), [&](NodeId node) {
    const std::string_view bytes = outbox_.take_bytes(node);
    output.bytes.append(bytes);
    output.slices.push_back({node, bytes.size()});
  });
  output.control_requests.clear();
  output.control_requests.swap(control_requests_);
}

void EngineHost::revoke_lease() {
  is_lease_revoked_ = true;
  lease_expiry_ = MonotonicTime{};
}

void EngineHost::force_stop(NodeState state, std::string reason) {
  if (!is_stopped()) {
    record_stop(state, std::move(reason));
    router_.route_event({.event = {.type = EventType::fenced, .status = StatusCode::fenced}});
  }
}

Status EngineHost::make_stopped_error() const {
  return {StatusCode::fenced, "this incarnation is no longer a member: " + final_status_.reason};
}

bool EngineHost::wait_for_join_or_stop(MonotonicTime deadline, const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  return state_changed_.wait_until(lock, stop_token, deadline,
                                   [this] { return get_self() != MemberId::none || is_stopped(); });
}

void EngineHost::wait_for_stop() {
  std::unique_lock lock(mutex_);
  state_changed_.wait(lock, [this] { return is_stopped(); });
}

void EngineHost::publish_and_unlock() {
  if (std::exchange(is_engine_touched_, false)) {
    route_events();
    if (!has_output_.load(std::memory_order_relaxed) &&
        (outbox_.get_pending_nodes() != 0 || !control_requests_.empty() ||
         membership_.get_view().epoch != taken_epoch_ ||
         (!is_stopped() && engine_.get_next_deadline() < taken_deadline_))) {
      has_output_.store(true, std::memory_order_relaxed);
    }
  }
  if (router_.get_wake_list().empty()) [[likely]] {
    mutex_.unlock();
    return;
  }
  WakeList wake_list = std::exchange(router_.get_wake_list(), {});
  wake_relay_.defer_excess(wake_list);
  mutex_.unlock();
  for (const std::shared_ptr<WakeSignal>& signal : wake_list) {
    signal->deliver();
  }
}

void EngineHost::route_events() {
  for (const EngineEvent& event : events_) {
    if (event.queue == 0) [[unlikely]] {
      log_.log_node_event(event.event);
    }
    router_.route_event(event);
  }
  events_.clear();
}

void EngineHost::record_stop(NodeState state, std::string reason) {
  final_status_ = {state, std::move(reason)};
  lease_expiry_ = MonotonicTime{};
  is_stopped_ = true;
  router_.restore_held_events();
  log_.log_stop(final_status_);
  state_changed_.notify_all();
  stop_handler_();
}

}  // namespace interlock::detail
