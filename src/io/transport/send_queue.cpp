#include "transport/send_queue.hpp"

#include <sys/socket.h>

#include <utility>

namespace interlock::transport {
namespace {

void move_bytes(ByteQueue& source, ByteQueue& destination) {
  destination.append(source.get_bytes());
  source.consume(source.get_size());
}

}  // namespace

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
  channel.state_.store(SendChannel::State::sending, std::memory_order_relaxed);
  // Once the queue is closed, nobody else would send the bytes that were submitted meanwhile.
  do {
    std::swap(channel.taken_bytes_, channel.submitted_bytes_);
    lock.unlock();
    channel.send_taken_bytes();
    lock.lock();
  } while (!is_open() && channel.taken_bytes_.is_empty() && !channel.submitted_bytes_.is_empty());

  if (!channel.taken_bytes_.is_empty()) {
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

void SendChannel::send_taken_bytes() {
  const std::lock_guard lock(socket_mutex_);
  const std::string_view bytes = taken_bytes_.get_bytes();
  taken_bytes_.consume(
      std::max<ssize_t>(send(descriptor_, bytes.data(), bytes.size(), MSG_NOSIGNAL), 0));
}

bool SendChannel::submit_bytes(ByteQueue& output) {
  if (output.is_empty()) {
    return state_.load(std::memory_order_relaxed) != State::stalled;
  }
  if (!queue_.is_open()) {
    return false;
  }
  const std::lock_guard lock(queue_.mutex_);
  if (!queue_.is_open() || state_ == State::stalled ||
      submitted_bytes_.get_size() + output.get_size() > kMaxSubmittedSize) {
    return false;
  }
  has_submitted_ = true;
  move_bytes(output, submitted_bytes_);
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
  move_bytes(submitted_bytes_, taken_bytes_);
  move_bytes(output, taken_bytes_);
  move_bytes(taken_bytes_, output);
}

}  // namespace interlock::transport
