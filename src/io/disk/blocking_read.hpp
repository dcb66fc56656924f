// A synchronous read on an NbdChannel that no thread polls.
#pragma once

#include "disk/nbd_channel.hpp"

namespace interlock::disk {

// Connects `channel` if necessary, and fills `buffer`. Returns the argument of
// NbdCommand::complete.
inline int run_blocking_read(NbdChannel& channel, std::uint64_t offset, std::span<char> buffer) {
  constexpr int kPollTimeoutMs = 10;
  std::optional<int> error;
  channel.submit({NbdCommand::Type::read, offset, std::as_writable_bytes(buffer),
                  [&error](int result) { error = result; }});
  channel.run_iteration(std::chrono::steady_clock::now(), 0);
  while (!error) {
    pollfd request = channel.get_poll_request();
    ::poll(&request, 1, kPollTimeoutMs);
    channel.run_iteration(std::chrono::steady_clock::now(), request.revents);
  }
  return *error;
}

}  // namespace interlock::disk
