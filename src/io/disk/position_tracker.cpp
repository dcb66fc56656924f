#include "disk/position_tracker.hpp"

#include <algorithm>

#include "posix/signals.hpp"

namespace interlock::disk {
namespace {

constexpr Duration kStoreInterval = std::chrono::milliseconds(50);

void merge_position(const ImagePosition& position, ImagePosition& newest) {
  if (position.run_id > newest.run_id) {
    newest = position;
  } else if (position.run_id == newest.run_id) {
    newest.sequence = std::max(newest.sequence, position.sequence);
    newest.flush_count = std::max(newest.flush_count, position.flush_count);
  }
}

}  // namespace

PositionTracker::PositionTracker(StateFile file, ErrorHandler handle_error,
                                 const StoredState& known_state)
    : handle_error_(std::move(handle_error)), file_(std::move(file)) {
  if (const Result<StoredState> state = file_->load_state(); state.is_ok()) {
    stored_state_ = *state;
    position_ = state->position;
    is_move_pending_ = state->is_move_pending;
  } else {
    handle_error_(state.get_status());
  }
  if (known_state.position.run_id >= position_.run_id) {
    is_move_pending_ |= known_state.is_move_pending;
  }
  merge_position(known_state.position, position_);
  thread_ = posix::start_thread_without_signals([this] {
    pthread_setname_np(pthread_self(), "interlock-state");
    store_positions();
  });
}

PositionTracker::~PositionTracker() {
  if (thread_.joinable()) {
    {
      const std::lock_guard lock(mutex_);
      is_stopping_ = true;
    }
    state_changed_.notify_one();
    thread_.join();
  }
}

ImagePosition PositionTracker::get_position() const {
  const std::lock_guard lock(mutex_);
  return position_;
}

bool PositionTracker::is_move_pending() const {
  const std::lock_guard lock(mutex_);
  return is_move_pending_;
}

void PositionTracker::record_pending_move() {
  const std::lock_guard lock(mutex_);
  if (!std::exchange(is_move_pending_, true)) {
    move_store_number_ = ++requested_store_number_;
    state_changed_.notify_one();
  }
}

std::uint64_t PositionTracker::get_agreed_run_id() const {
  const std::lock_guard lock(mutex_);
  const ServiceIdentity identity = run_gate_.get_requested_identity();
  const bool is_recorded = !identity.is_relocated || position_.image_id == 0 ||
                           position_.run_id == identity.position.run_id ||
                           (is_move_pending_ && is_store_finished(move_store_number_));
  return is_recorded ? identity.position.run_id : 0;
}

void PositionTracker::record_position(const ImagePosition& position) {
  const std::lock_guard lock(mutex_);
  const StoredState previous_state{position_, is_move_pending_};
  is_move_pending_ &= run_gate_.get_admitted_run_id() != position.run_id;
  merge_position(position, position_);
  connected_run_id_ = position_.run_id;
  if (is_thread_idle_ && StoredState{position_, is_move_pending_} != previous_state) {
    state_changed_.notify_one();
  }
}

std::uint64_t PositionTracker::request_store() {
  const std::lock_guard lock(mutex_);
  state_changed_.notify_one();
  return file_ ? ++requested_store_number_ : 0;
}

void PositionTracker::add_store_observer(const void* owner, std::function<void()> observer) {
  const std::lock_guard lock(mutex_);
  store_observers_.emplace(owner, std::move(observer));
}

void PositionTracker::remove_store_observer(const void* owner) {
  const std::lock_guard lock(mutex_);
  store_observers_.erase(owner);
}

void PositionTracker::store_state(const StoredState& state, bool is_durable) {
  if (!file_ || state == (is_durable ? durable_state_ : stored_state_)) {
    return;
  }
  try {
    const Status status = file_->store_state(state, is_durable);
    stored_state_ = status.is_ok() ? state : stored_state_;
    durable_state_ = status.is_ok() && is_durable ? state : StoredState{};
    if (!std::exchange(has_store_failed_, !status.is_ok()) && has_store_failed_) {
      handle_error_(status);
    }
  } catch (const std::bad_alloc&) {
    has_store_failed_ = true;  // The next call repeats the attempt.
  }
}

void PositionTracker::store_positions() {
  StoredState handled_state;
  const auto get_state = [this] { return StoredState{position_, is_move_pending_}; };
  const auto is_store_requested = [this] { return !is_store_finished(requested_store_number_); };
  const auto has_work = [&] { return get_state() != handled_state || is_store_requested(); };
  std::unique_lock lock(mutex_);
  while (true) {
    is_thread_idle_ = true;
    state_changed_.wait(lock, [&] { return is_stopping_ || has_work(); });
    is_thread_idle_ = false;
    if (!has_work()) {
      return;
    }
    handled_state = get_state();
    const std::uint64_t store_number = requested_store_number_;
    lock.unlock();
    store_state(handled_state, !is_store_finished(store_number));
    lock.lock();
    if (finished_store_number_.exchange(store_number) != store_number) {
      for (const auto& [owner, observer] : store_observers_) {
        observer();
      }
    }
    state_changed_.wait_for(lock, kStoreInterval,
                            [&] { return is_stopping_ || is_store_requested(); });
  }
}

}  // namespace interlock::disk
