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
  while (send_channel(kNever)) {
  }
}

bool SendQueue::send_channel(MonotonicTime queue_time_limit) {
  std::unique_lock lock(mutex_);
  SendChannel* const next_channel = pop_channel(queue_time_limit);
  if (next_channel == nullptr) {
    return false;
  }
  SendChannel& channel = *next_channel;
  // Once the queue is closed, nobody else would send the bytes that were submitted meanwhile.
  do {
    channel.take_submitted_bytes();
    set_priority(channel, SendPriority::normal);
    lock.unlock();
    channel.send_taken_bytes();
    lock.lock();
  } while (!is_open() && channel.ciphertext_.is_empty() && !channel.submitted_bytes_.is_empty());

  if (!channel.ciphertext_.is_empty()) {
    channel.state_ = SendChannel::State::stalled;
    channel.is_stalled_.store(true, std::memory_order_relaxed);
    set_priority(channel, SendPriority::normal);
  } else if (channel.submitted_bytes_.is_empty()) {
    channel.state_ = SendChannel::State::idle;
  } else {
    push_channel(channel);
  }
  return true;
}

SendChannel* SendQueue::pop_channel(MonotonicTime queue_time_limit) {
  const bool is_oldest_due = oldest_queue_time_.load(std::memory_order_relaxed) < queue_time_limit;
  const auto overtaker =
      get_high_priority_count() != 0 && (!is_oldest_due || overtake_count_ < kMaxOvertakeCount)
          ? std::ranges::find(channels_, SendPriority::high, &SendChannel::priority_)
          : channels_.end();
  if (overtaker == channels_.end() && !is_oldest_due) {
    return nullptr;
  }
  SendChannel* const channel = overtaker != channels_.end() ? *overtaker : channels_.front();
  overtake_count_ = channel == channels_.front() || !is_oldest_due ? 0 : overtake_count_ + 1;
  ++counts_.packet_count;
  counts_.high_priority_packet_count += channel->priority_ == SendPriority::high ? 1 : 0;
  erase_channel(*channel);
  return channel;
}

void SendQueue::erase_channel(SendChannel& channel) {
  std::erase(channels_, &channel);
  oldest_queue_time_.store(channels_.empty() ? kNever : channels_.front()->queue_time_,
                           std::memory_order_relaxed);
}

SendCounts SendQueue::take_counts() {
  const std::lock_guard lock(mutex_);
  return std::exchange(counts_, {});
}

void SendQueue::set_priority(SendChannel& channel, SendPriority priority) {
  if (std::exchange(channel.priority_, priority) != priority) {
    high_priority_count_.store(
        get_high_priority_count() + (priority == SendPriority::high ? 1 : -1),
        std::memory_order_relaxed);
  }
}

void SendQueue::push_channel(SendChannel& channel) {
  channel.state_ = SendChannel::State::queued;
  channel.queue_time_ = posix::read_boot_clock();
  channels_.push_back(&channel);
  if (channels_.size() == 1) {
    oldest_queue_time_.store(channel.queue_time_, std::memory_order_relaxed);
  }
}

SendChannel::~SendChannel() { leave_queue(); }

// The only allocation comes first, so that an exception never leaves the channel in State::sending.
void SendChannel::take_submitted_bytes() {
  state_ = State::queued;
  ciphertext_.reserve(submitted_bytes_.get_size() + kMaxEncryptionOverhead);
  state_ = State::sending;
  std::swap(taken_bytes_, submitted_bytes_);
}

void SendChannel::encrypt_bytes(ByteQueue& plaintext) {
  writer_.write_data(plaintext.get_bytes(), ciphertext_);
  plaintext.clear();
}

void SendChannel::send_taken_bytes() {
  encrypt_bytes(taken_bytes_);
  const std::lock_guard lock(socket_mutex_);
  const std::string_view bytes = ciphertext_.get_bytes();
  ciphertext_.consume(
      std::max<ssize_t>(send(descriptor_, bytes.data(), bytes.size(), MSG_NOSIGNAL), 0));
}

bool SendChannel::submit_bytes(ByteQueue& plaintext, SendPriority priority) {
  if (plaintext.is_empty()) {
    return !is_stalled_.load(std::memory_order_relaxed);
  }
  if (!queue_.is_open()) {
    return false;
  }
  const std::lock_guard lock(queue_.mutex_);
  if (!queue_.is_open() || state_ == State::stalled ||
      submitted_bytes_.get_size() + plaintext.get_size() > kMaxSubmittedSize) {
    return false;
  }
  has_submitted_ = true;
  ++queue_.counts_.submission_count;
  plaintext.move_bytes_to(submitted_bytes_);
  queue_.set_priority(*this, std::max(priority_, priority));
  if (state_ == State::idle) {
    queue_.push_channel(*this);
  }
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
  queue_.erase_channel(*this);
  queue_.set_priority(*this, SendPriority::normal);
  state_ = State::idle;
  is_stalled_.store(false, std::memory_order_relaxed);
  return true;
}

void SendChannel::reclaim_bytes(ByteQueue& output) {
  if (!leave_queue()) {
    return;
  }
  encrypt_bytes(submitted_bytes_);
  ciphertext_.move_bytes_to(output);
}

}  // namespace interlock::transport
