// Passes descriptors over a Unix socket.
#pragma once

#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <chrono>
#include <cstring>
#include <span>
#include <string_view>

#include "posix/file_descriptor.hpp"

namespace interlock::posix {

// Sends `bytes` with `descriptors`, and returns whether all were sent. `flags` are sendmsg()'s.
template <std::size_t Count>
bool send_descriptors(int socket, std::string_view bytes, const std::array<int, Count>& descriptors,
                      int flags = 0) {
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(descriptors))> control{};
  iovec data{const_cast<char*>(bytes.data()), bytes.size()};
  msghdr message{.msg_iov = &data,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  cmsghdr* const header = CMSG_FIRSTHDR(&message);
  header->cmsg_len = CMSG_LEN(sizeof(descriptors));
  header->cmsg_level = SOL_SOCKET;
  header->cmsg_type = SCM_RIGHTS;
  std::memcpy(CMSG_DATA(header), descriptors.data(), sizeof(descriptors));
  return TEMP_FAILURE_RETRY(::sendmsg(socket, &message, flags | MSG_NOSIGNAL)) == std::ssize(bytes);
}

// Receives into `buffer`, stores the descriptors that came with the bytes, and returns the result
// of recvmsg(), whose `flags` it takes.
template <std::size_t Count>
ssize_t receive_descriptors(int socket, std::span<char> buffer,
                            std::array<FileDescriptor, Count>& descriptors, int flags = 0) {
  std::array<int, Count> numbers{};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(numbers))> control{};
  iovec data{buffer.data(), buffer.size()};
  msghdr message{.msg_iov = &data,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = CMSG_LEN(sizeof(numbers))};
  const ssize_t size = TEMP_FAILURE_RETRY(::recvmsg(socket, &message, flags | MSG_CMSG_CLOEXEC));
  const cmsghdr* const header = size > 0 ? CMSG_FIRSTHDR(&message) : nullptr;
  if (header != nullptr && header->cmsg_type == SCM_RIGHTS) {
    const std::size_t data_size = header->cmsg_len - CMSG_LEN(0);
    std::memcpy(numbers.data(), CMSG_DATA(header), data_size);
    for (std::size_t index = 0; index < data_size / sizeof(int); ++index) {
      descriptors[index] = FileDescriptor(numbers[index]);
    }
  }
  return size;
}

// Returns whether `socket` has one of poll()'s `events` within `timeout`. A signal does not restart
// the timeout.
inline bool wait_for_events(int socket, short events, std::chrono::nanoseconds timeout) {
  using Clock = std::chrono::steady_clock;
  const Clock::time_point deadline = Clock::now() + timeout;
  for (pollfd request{socket, events};; timeout = deadline - Clock::now()) {
    const auto timeout_ms = std::chrono::ceil<std::chrono::milliseconds>(timeout).count();
    const int result = ::poll(&request, 1, std::max(static_cast<int>(timeout_ms), 0));
    if (result >= 0 || errno != EINTR) {
      return result == 1;
    }
  }
}

// Returns whether the peer of `socket` has closed it within `timeout_ms`.
inline bool wait_for_hangup(int socket, int timeout_ms) {
  return wait_for_events(socket, POLLRDHUP, std::chrono::milliseconds(timeout_ms));
}

// Returns 0 if this PID namespace cannot see the peer of the Unix socket.
inline pid_t get_peer_process_id(int socket) {
  ucred credentials{};
  socklen_t size = sizeof(credentials);
  ::getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &credentials, &size);
  return credentials.pid;
}

// The effective user of that peer when it connected. Returns -1, which is no user, after an error.
inline uid_t get_peer_user_id(int socket) {
  ucred credentials{.uid = static_cast<uid_t>(-1)};
  socklen_t size = sizeof(credentials);
  ::getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &credentials, &size);
  return credentials.uid;
}

}  // namespace interlock::posix
