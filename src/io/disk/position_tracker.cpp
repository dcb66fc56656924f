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
                                 const ImagePosition& known_position)
    : handle_error_(std::move(handle_error)), file_(std::move(file)) {
  if (const Result<ImagePosition> position = file_->load_position(); position.is_ok()) {
    stored_position_ = position_ = *position;
  } else {
    handle_error_(position.get_status());
  }
  merge_position(known_position, position_);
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

void PositionTracker::record_position(const ImagePosition& position) {
  const std::lock_guard lock(mutex_);
  const ImagePosition previous_position = position_;
  merge_position(position, position_);
  connected_run_id_ = position_.run_id;
  if (is_thread_idle_ && position_ != previous_position) {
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

void PositionTracker::store_position(const ImagePosition& position, bool is_durable) {
  if (!file_ || position == (is_durable ? durable_position_ : stored_position_)) {
    return;
  }
  try {
    const Status status = file_->store_position(position, is_durable);
    stored_position_ = status.is_ok() ? position : stored_position_;
    durable_position_ = status.is_ok() && is_durable ? position : ImagePosition{};
    if (!std::exchange(has_store_failed_, !status.is_ok()) && has_store_failed_) {
      handle_error_(status);
    }
  } catch (const std::bad_alloc&) {
    has_store_failed_ = true;  // The next call repeats the attempt.
  }
}

void PositionTracker::store_positions() {
  ImagePosition handled_position;
  const auto is_store_requested = [this] { return !is_store_finished(requested_store_number_); };
  const auto has_work = [&] { return position_ != handled_position || is_store_requested(); };
  std::unique_lock lock(mutex_);
  while (true) {
    is_thread_idle_ = true;
    state_changed_.wait(lock, [&] { return is_stopping_ || has_work(); });
    is_thread_idle_ = false;
    if (!has_work()) {
      return;
    }
    handled_position = position_;
    const std::uint64_t store_number = requested_store_number_;
    lock.unlock();
    store_position(handled_position, !is_store_finished(store_number));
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
