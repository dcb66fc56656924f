#include "disk/position_tracker.hpp"

#include <algorithm>

#include "posix/signals.hpp"

namespace interlock::disk {
namespace {

constexpr Duration kStoreInterval = std::chrono::milliseconds(50);

}  // namespace

PositionTracker::PositionTracker(StateFile file, ErrorHandler handle_error)
    : handle_error_(std::move(handle_error)), file_(std::move(file)) {
  if (const Result<ImagePosition> position = file_->load_position(); position.is_ok()) {
    stored_position_ = position_ = *position;
  } else {
    handle_error_(position.get_status());
  }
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

std::uint64_t PositionTracker::request_store() {
  const std::lock_guard lock(mutex_);
  state_changed_.notify_one();
  return file_ ? ++requested_store_number_ : 0;
}

void PositionTracker::set_store_observer(std::function<void()> observer) {
  const std::lock_guard lock(mutex_);
  store_observer_ = std::move(observer);
}

void PositionTracker::store_position() {
  const ImagePosition position = get_position();
  if (!file_ || position == stored_position_) {
    return;
  }
  try {
    const Status status = file_->store_position(position);
    stored_position_ = status.is_ok() ? position : stored_position_;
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
    store_position();
    lock.lock();
    if (finished_store_number_.exchange(store_number) != store_number && store_observer_) {
      store_observer_();
    }
    state_changed_.wait_for(lock, kStoreInterval,
                            [&] { return is_stopping_ || is_store_requested(); });
  }
}

}  // namespace interlock::disk
