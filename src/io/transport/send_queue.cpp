#include "transport/send_queue.hpp"

#include <sys/socket.h>

#include <utility>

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
  while (send_oldest()) {
  }
}

bool SendQueue::send_oldest() {
  std::unique_lock lock(mutex_);
  if (channels_.empty()) {
    return false;
  }
  SendChannel& channel = *channels_.front();
  channels_.pop_front();
  has_channels_.store(!channels_.empty(), std::memory_order_relaxed);
  // Once the queue is closed, nobody else would send the bytes that were submitted meanwhile.
  do {
    channel.take_submitted_bytes();
    lock.unlock();
    channel.send_taken_bytes();
    lock.lock();
  } while (!is_open() && channel.ciphertext_.is_empty() && !channel.submitted_bytes_.is_empty());

  if (!channel.ciphertext_.is_empty()) {
    channel.state_.store(SendChannel::State::stalled, std::memory_order_relaxed);
  } else if (channel.submitted_bytes_.is_empty()) {
    channel.state_.store(SendChannel::State::idle, std::memory_order_relaxed);
  } else {
    push_channel(channel);
  }
  return true;
}

void SendQueue::push_channel(SendChannel& channel) {
  channel.state_.store(SendChannel::State::queued, std::memory_order_relaxed);
  channels_.push_back(&channel);
  has_channels_.store(true, std::memory_order_relaxed);
}

SendChannel::~SendChannel() { leave_queue(); }

// The only allocation comes first, so that an exception never leaves the channel in State::sending.
void SendChannel::take_submitted_bytes() {
  state_.store(State::queued, std::memory_order_relaxed);
  ciphertext_.reserve(submitted_bytes_.get_size() + kMaxEncryptionOverhead);
  state_.store(State::sending, std::memory_order_relaxed);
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

bool SendChannel::submit_bytes(ByteQueue& plaintext) {
  if (plaintext.is_empty()) {
    return state_.load(std::memory_order_relaxed) != State::stalled;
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
  plaintext.move_bytes_to(submitted_bytes_);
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
  std::erase(queue_.channels_, this);
  queue_.has_channels_.store(!queue_.channels_.empty(), std::memory_order_relaxed);
  state_ = State::idle;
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
