#include "transport/read_ahead.hpp"

#include <sys/ioctl.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <system_error>
#include <utility>

namespace interlock::transport {

Result<std::string_view> receive_bytes(int descriptor, std::span<char> buffer) {
  const ssize_t size = recv(descriptor, buffer.data(), buffer.size(), 0);
  if (size == 0) [[unlikely]] {
    return Status(StatusCode::io_error, "closed by the peer");
  }
  if (size < 0 && errno != EAGAIN && errno != EINTR) [[unlikely]] {
    return Status(StatusCode::io_error, std::generic_category().message(errno));
  }
  return std::string_view(buffer.data(), std::max<ssize_t>(size, 0));
}

bool ReadAhead::receive_next() {
  if (!is_owner_busy_.load(std::memory_order_relaxed)) {
    return false;
  }
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock.owns_lock()) {
    return false;
  }
  ReceiveChannel* channel = take_readable_channel();
  if (channel == nullptr && poll(requests_.data(), requests_.size(), 0) > 0) {
    channel = take_readable_channel();
  }
  if (channel != nullptr) {
    channel->read_ahead();
  }
  return channel != nullptr;
}

ReceiveChannel* ReadAhead::take_readable_channel() {
  for (std::size_t index = 0; index < requests_.size(); ++index) {
    if (std::exchange(requests_[index].revents, 0) != 0) {
      return channels_[index];
    }
  }
  return nullptr;
}

std::size_t ReadAhead::remove_input_events(std::span<epoll_event> events) const {
  const auto is_channel_input = [this](const epoll_event& event) {
    return event.events == EPOLLIN &&
           std::ranges::any_of(channels_, [&event](const ReceiveChannel* channel) {
             return &channel->handler_ == event.data.ptr;
           });
  };
  return std::remove_if(events.begin(), events.end(), is_channel_input) - events.begin();
}

std::size_t ReadAhead::append_events(std::span<epoll_event> events, std::size_t count) const {
  for (ReceiveChannel* channel : channels_) {
    if (channel->has_input() && count < events.size()) {
      events[count++] = {EPOLLIN, {&channel->handler_}};
    }
  }
  return count;
}

void ReadAhead::set_owner_busy() {
  if (!is_owner_busy()) {
    is_owner_busy_ = true;
  }
}

bool ReadAhead::try_set_owner_idle() {
  if (is_owner_busy()) {
    is_owner_busy_ = false;
  }
  return std::ranges::none_of(channels_, [](const ReceiveChannel* channel) {
    return channel->is_reading_ || channel->has_input();
  });
}

// These two first make the other thread release mutex_.
void ReadAhead::add_channel(ReceiveChannel& channel) {
  is_owner_busy_ = false;
  const std::lock_guard lock(mutex_);
  channels_.reserve(channels_.size() + 1);
  requests_.push_back({channel.descriptor_, POLLIN});
  channels_.push_back(&channel);
}

void ReadAhead::remove_channel(ReceiveChannel& channel) {
  is_owner_busy_ = false;
  const std::lock_guard lock(mutex_);
  std::erase_if(requests_,
                [&](const pollfd& request) { return request.fd == channel.descriptor_; });
  std::erase(channels_, &channel);
}

ReceiveChannel::ReceiveChannel(ReadAhead& read_ahead, PollHandler& handler, int descriptor,
                               posix::AdaptiveMutex& socket_mutex, RecordReader& reader)
    : read_ahead_(read_ahead),
      handler_(handler),
      descriptor_(descriptor),
      socket_mutex_(socket_mutex),
      reader_(reader),
      has_partial_input_(reader.has_partial_record()) {
  read_ahead.add_channel(*this);
}

Status ReceiveChannel::read_input(ByteQueue& plaintext) {
  if (plaintext_.pop_bytes(plaintext)) {
    return {};
  }
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock.owns_lock() || plaintext_.pop_bytes(plaintext)) {
    return {};
  }
  return status_.is_ok() ? receive_plaintext(plaintext) : status_;
}

// Bytes pass through these three in this order.
bool ReceiveChannel::has_unread_input() const {
  int size = 0;
  return (ioctl(descriptor_, FIONREAD, &size) == 0 && size != 0) || is_reading_ ||
         !plaintext_.is_empty();
}

void ReceiveChannel::read_ahead() {
  const std::unique_lock lock(mutex_, std::try_to_lock);
  if (!lock.owns_lock() || !status_.is_ok() || !plaintext_.has_space(kMaxPlaintextSize)) {
    return;
  }
  // The owner clears its flag and then reads is_reading_, so one thread sees the other's write.
  is_reading_ = true;
  if (read_ahead_.is_owner_busy_) {
    status_ = receive_plaintext(decrypted_bytes_);
    plaintext_.push_bytes(decrypted_bytes_.get_bytes());
    decrypted_bytes_.clear();
    if (!status_.is_ok()) {
      has_failed_.store(true, std::memory_order_relaxed);
    }
  }
  is_reading_.store(false, std::memory_order_release);
}

Status ReceiveChannel::receive_plaintext(ByteQueue& plaintext) {
  std::array<char, kReceiveBufferSize> buffer;  // NOLINT(*-member-init): recv() fills it.
  std::unique_lock lock(socket_mutex_, std::try_to_lock);
  if (!lock.owns_lock()) {
    return {};
  }
  const Result<std::string_view> ciphertext = receive_bytes(descriptor_, buffer);
  lock.unlock();
  if (!ciphertext.is_ok() || ciphertext->empty()) {
    return ciphertext.get_status();
  }
  Status status = reader_.read_data(*ciphertext, plaintext);
  if (reader_.has_partial_record() != has_partial_input_.load(std::memory_order_relaxed)) {
    has_partial_input_.store(reader_.has_partial_record(), std::memory_order_relaxed);
  }
  return status;
}

}  // namespace interlock::transport
