#include "transport/send_queue.hpp"

#include <sys/socket.h>

#include <algorithm>
#include <utility>

#include "posix/clock.hpp"

namespace interlock::transport {

void SendQueue::open() {
  const std::lock_guard lock(mutex_);
  is_open_ = true;
}

void SendQueue::close() {
  {
    const std::lock_guard lock(mutex_);
    is_open_ = false;
  }
  while (send_next()) {
  }
}

bool SendQueue::send_next(MonotonicTime queue_time_limit) {
  std::unique_lock lock(mutex_);
  SendChannel* const next_channel = select_channel(queue_time_limit);
  if (next_channel == nullptr) {
    return false;
  }
  SendChannel& channel = *next_channel;
  // Once the queue is closed, nobody else would send the bytes that were submitted meanwhile.
  do {
    channel.take_submitted_bytes();
    lock.unlock();
    channel.send_taken_bytes();
    lock.lock();
  } while (!is_open() && channel.ciphertext_.is_empty() && !channel.submitted_bytes_.is_empty());

  if (channel.ciphertext_.is_empty()) {
    channel.state_ = SendChannel::State::idle;
  } else {
    channel.state_ = SendChannel::State::stalled;
    channel.is_stalled_.store(true, std::memory_order_relaxed);
  }
  return true;
}

void SendQueue::collect_submissions() {
  for (SendChannel* channel : channels_) {
    channel->collect_submissions();
  }
}

SendChannel* SendQueue::select_channel(MonotonicTime queue_time_limit) {
  collect_submissions();
  SendChannel* oldest = nullptr;
  SendChannel* overtaker = nullptr;
  for (SendChannel* channel : channels_) {
    const auto is_older_than = [channel](const SendChannel* other) {
      return other == nullptr || channel->queue_time_ < other->queue_time_;
    };
    if (channel->state_ == SendChannel::State::queued) {
      oldest = is_older_than(oldest) ? channel : oldest;
      overtaker = channel->priority_ == SendPriority::high && is_older_than(overtaker) ? channel
                                                                                       : overtaker;
    }
  }
  const bool is_oldest_due = oldest != nullptr && oldest->queue_time_ < queue_time_limit;
  SendChannel* const channel =
      is_oldest_due && (overtaker == nullptr || overtake_count_ >= kMaxOvertakeCount) ? oldest
                                                                                      : overtaker;
  if (channel != nullptr) {
    overtake_count_ = channel == oldest || !is_oldest_due ? 0 : overtake_count_ + 1;
    ++counts_.packet_count;
    counts_.high_priority_packet_count += channel->priority_ == SendPriority::high ? 1 : 0;
  }
  return channel;
}

SendCounts SendQueue::take_counts() {
  const std::lock_guard lock(mutex_);
  return std::exchange(counts_, {});
}

int SendQueue::get_high_priority_count() {
  const std::lock_guard lock(mutex_);
  collect_submissions();
  return static_cast<int>(
      std::ranges::count(channels_, SendPriority::high, &SendChannel::priority_));
}

SendChannel::~SendChannel() { leave_queue(); }

void SendChannel::collect_submissions() {
  const std::uint32_t count = submission_count_.load(std::memory_order_acquire);
  if (count == collected_submission_count_ || state_ >= State::sending) {
    return;
  }
  const std::uint32_t first_index = std::exchange(collected_submission_count_, count);
  queue_.counts_.submission_count += count - first_index;
  const std::uint32_t high_priority_count = high_priority_count_.load(std::memory_order_relaxed);
  const bool has_high_priority =
      std::exchange(collected_high_priority_count_, high_priority_count) != high_priority_count;
  // The previous send() may have taken these bytes before their count was written.
  if (state_ == State::idle && !submitted_bytes_.is_empty()) {
    state_ = State::queued;
    queue_time_ =
        submission_times_[first_index % submission_times_.size()].load(std::memory_order_relaxed);
  }
  if (has_high_priority && state_ == State::queued) {
    priority_ = SendPriority::high;
  }
}

// The allocations come first, so that an exception never leaves the channel in State::sending.
void SendChannel::take_submitted_bytes() {
  state_ = State::queued;
  submitted_bytes_.pop_bytes(taken_bytes_);
  ciphertext_.reserve(taken_bytes_.get_size() + kMaxEncryptionOverhead);
  state_ = State::sending;
  priority_ = SendPriority::normal;
}

void SendChannel::encrypt_taken_bytes() {
  writer_.write_data(taken_bytes_.get_bytes(), ciphertext_);
  taken_bytes_.clear();
}

void SendChannel::send_taken_bytes() {
  encrypt_taken_bytes();
  const std::lock_guard lock(socket_mutex_);
  const std::string_view bytes = ciphertext_.get_bytes();
  ciphertext_.consume(
      std::max<ssize_t>(send(descriptor_, bytes.data(), bytes.size(), MSG_NOSIGNAL), 0));
}

bool SendChannel::submit_bytes(ByteQueue& plaintext, SendPriority priority) {
  if (plaintext.is_empty()) {
    return !is_stalled_.load(std::memory_order_relaxed);
  }
  if (!queue_.is_open() || is_stalled_.load(std::memory_order_relaxed) ||
      !submitted_bytes_.has_space(plaintext.get_size())) {
    return false;
  }
  if (!has_submitted_) [[unlikely]] {
    const std::lock_guard lock(queue_.mutex_);
    queue_.channels_.push_back(this);
    has_submitted_ = true;
  }
  submitted_bytes_.push_bytes(plaintext.get_bytes());
  plaintext.clear();
  own_high_priority_count_ += priority == SendPriority::high ? 1 : 0;
  submission_times_[own_submission_count_ % submission_times_.size()].store(
      posix::read_boot_clock(), std::memory_order_relaxed);
  high_priority_count_.store(own_high_priority_count_, std::memory_order_relaxed);
  submission_count_.store(++own_submission_count_, std::memory_order_release);
  return true;
}

bool SendChannel::leave_queue() {
  if (!std::exchange(has_submitted_, false)) {
    return false;
  }
  std::unique_lock lock(queue_.mutex_);
  while (state_ == State::sending) {
    lock.unlock();
    sched_yield();
    lock.lock();
  }
  std::erase(queue_.channels_, this);
  collected_submission_count_ = own_submission_count_;
  collected_high_priority_count_ = own_high_priority_count_;
  priority_ = SendPriority::normal;
  state_ = State::idle;
  is_stalled_.store(false, std::memory_order_relaxed);
  return true;
}

void SendChannel::reclaim_bytes(ByteQueue& output) {
  if (!leave_queue()) {
    return;
  }
  submitted_bytes_.pop_bytes(taken_bytes_);
  encrypt_taken_bytes();
  ciphertext_.move_bytes_to(output);
}

}  // namespace interlock::transport
