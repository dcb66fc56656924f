#include "disk/position_tracker.hpp"

#include <algorithm>

#include "posix/signals.hpp"

namespace interlock::disk {
namespace {

constexpr Duration kStoreInterval = std::chrono::milliseconds(50);

}  // namespace

PositionTracker::PositionTracker(StateFile file, ErrorHandler handle_error) {
  if (const Result<ImagePosition> position = file.load_position(); position.is_ok()) {
    position_ = *position;
  } else {
    handle_error(position.get_status());
  }
  thread_ = posix::start_thread_without_signals([this, file = std::move(file), position = position_,
                                                 handle_error = std::move(handle_error)]() mutable {
    pthread_setname_np(pthread_self(), "interlock-state");
    store_positions(file, position, handle_error);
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
  if (position.run_id > position_.run_id) {
    position_ = position;
  } else if (position.run_id == position_.run_id) {
    position_.sequence = std::max(position_.sequence, position.sequence);
    position_.flush_count = std::max(position_.flush_count, position.flush_count);
  }
  connected_run_id_ = position_.run_id;
  if (is_thread_idle_ && position_ != previous_position) {
    state_changed_.notify_one();
  }
}

void PositionTracker::store_positions(StateFile& file, ImagePosition stored_position,
                                      const ErrorHandler& handle_error) {
  bool has_failed = false;
  std::unique_lock lock(mutex_);
  while (true) {
    is_thread_idle_ = true;
    state_changed_.wait(lock, [&] { return is_stopping_ || position_ != stored_position; });
    is_thread_idle_ = false;
    if (std::exchange(stored_position, position_) == position_) {
      return;
    }
    lock.unlock();
    try {
      const Status status = file.store_position(stored_position);
      if (!std::exchange(has_failed, !status.is_ok()) && has_failed) {
        handle_error(status);
      }
    } catch (const std::bad_alloc&) {
      has_failed = true;  // The next change repeats the attempt.
    }
    lock.lock();
    state_changed_.wait_for(lock, kStoreInterval, [this] { return is_stopping_; });
  }
}

}  // namespace interlock::disk
