#include "disk/service_log.hpp"

#include <fmt/chrono.h>
#include <nbdkit-plugin.h>
#include <netdb.h>
#include <poll.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <cstdio>
#include <mutex>
#include <tuple>
#include <utility>

#include "base/token_bucket.hpp"

namespace interlock::disk {
namespace {

thread_local std::string peer_address;
thread_local bool is_peer_authenticated = false;

std::string_view get_log_level() {
  const char* const variable = std::getenv("INTERLOCK_LOG_LEVEL");
  return variable != nullptr ? variable : "";
}

// Logs 20 lines at once, and then one per 5 s, like a node's warnings.
class RateLimitedErrorLog {
 public:
  void log_line(std::string_view text) {
    const std::lock_guard lock(mutex_);
    if (!bucket_.try_take_tokens(std::chrono::steady_clock::now(), 1)) {
      ++suppressed_count_;
    } else if (const std::uint64_t count = std::exchange(suppressed_count_, 0); count != 0) {
      log_error(fmt::format("{}; suppressed_line_count={}", text, count));
    } else {
      log_error(text);
    }
  }

 private:
  std::mutex mutex_;
  TokenBucket bucket_{20, std::chrono::seconds(5)};
  std::uint64_t suppressed_count_ = 0;
};

RateLimitedErrorLog handshake_errors;
RateLimitedErrorLog process_errors;

// A pipe that is writable takes PIPE_BUF bytes without blocking.
void write_or_drop_line(std::string_view level, std::string_view text) {
  timespec time{};
  ::clock_gettime(CLOCK_REALTIME, &time);
  const std::string line = fmt::format("{:%Y-%m-%dT%H:%M:%S}.{:06}Z {} interlock disk: {}{}{}\n",
                                       fmt::gmtime(time.tv_sec), time.tv_nsec / 1000, level, text,
                                       peer_address.empty() ? "" : "; peer=", peer_address);
  if (pollfd request{STDERR_FILENO, POLLOUT}; ::poll(&request, 1, 0) == 1) {
    std::ignore = ::write(STDERR_FILENO, line.data(), std::min<std::size_t>(line.size(), PIPE_BUF));
  }
}

ssize_t write_nbdkit_line(void* /*cookie*/, const char* line, std::size_t size) {
  constexpr std::string_view kPrefixEnd = ": error: ";
  std::string_view text(line, size);
  text.remove_suffix(text.ends_with('\n') ? 1 : 0);
  if (const std::size_t index = text.find(kPrefixEnd); index != std::string_view::npos) {
    text.remove_prefix(index + kPrefixEnd.size());
  }
  if (is_peer_authenticated) {
    log_error(text);
  } else {
    (peer_address.empty() ? process_errors : handshake_errors).log_line(text);
  }
  return static_cast<ssize_t>(size);
}

}  // namespace

void start_log() {
  if (std::FILE* stream = ::fopencookie(nullptr, "w", {.write = write_nbdkit_line})) {
    std::setvbuf(stream, nullptr, _IOLBF, 0);
    stderr = stream;
  }
}

std::string read_peer_address() {
  sockaddr_storage storage{};
  socklen_t size = sizeof(storage);
  auto* const address = reinterpret_cast<sockaddr*>(&storage);
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  if (nbdkit_peer_name(address, &size) != 0 ||
      ::getnameinfo(address, size, host.data(), host.size(), port.data(), port.size(),
                    NI_NUMERICHOST | NI_NUMERICSERV) != 0) {
    return {};
  }
  return storage.ss_family == AF_INET6 ? fmt::format("[{}]:{}", host.data(), port.data())
                                       : fmt::format("{}:{}", host.data(), port.data());
}

std::string& get_log_peer() { return peer_address; }

void set_authenticated_log_peer(const std::string& address) {
  if (!std::exchange(is_peer_authenticated, true)) {
    peer_address = address;
  }
}

void log_error(std::string_view text) {
  if (get_log_level() != "off") {
    write_or_drop_line("error", text);
  }
}

void log_information(std::string_view text) {
  const std::string_view level = get_log_level();
  if (level.empty() || level == "info" || level == "debug") {
    write_or_drop_line("info", text);
  }
}

}  // namespace interlock::disk
