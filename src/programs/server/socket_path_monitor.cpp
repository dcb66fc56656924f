#include "server/socket_path_monitor.hpp"

#include <sys/inotify.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <utility>

#include "posix/clock.hpp"

namespace interlock::server {
namespace {

// A datagram socket gets EPROTOTYPE from a bound stream socket. A real connection would make an
// earlier run list this process as its client.
bool may_have_listener(const std::filesystem::path& socket_file) {
  sockaddr_un address{.sun_family = AF_UNIX};
  const std::string& path = socket_file.native();
  const posix::FileDescriptor probe(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  return path.copy(address.sun_path, sizeof(address.sun_path) - 1) < path.size() ||
         ::connect(probe.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) ==
             0 ||
         (errno != ENOENT && errno != ECONNREFUSED);
}

}  // namespace

SocketPathMonitor::SocketPathMonitor(std::filesystem::path socket_file)
    : socket_file_(std::move(socket_file)),
      inotify_(::inotify_init1(IN_NONBLOCK | IN_CLOEXEC)),
      watch_(watch_directory()) {
  if (watch_ >= 0 && !may_have_listener(socket_file_)) {
    unused_since_time_ = posix::read_boot_clock();
  }
}

// Returns the same value for as long as the path leads to the same directory.
int SocketPathMonitor::watch_directory() const {
  const std::filesystem::path directory =
      socket_file_.has_parent_path() ? socket_file_.parent_path() : ".";
  return ::inotify_add_watch(inotify_.get(), directory.c_str(),
                             IN_CREATE | IN_MOVED_TO | IN_ATTRIB | IN_MOVE_SELF);
}

bool SocketPathMonitor::has_path_event() const {
  alignas(inotify_event) std::array<char, 4096> buffer{};
  ssize_t size = 0;
  while ((size = ::read(inotify_.get(), buffer.data(), buffer.size())) > 0) {
    for (ssize_t offset = 0; offset < size;) {
      const auto* const event = reinterpret_cast<const inotify_event*>(buffer.data() + offset);
      // An event without a name is an overflow, or concerns the directory itself.
      if (event->len == 0 || socket_file_.filename() == &event->name[0]) {
        return true;
      }
      offset += static_cast<ssize_t>(sizeof(inotify_event) + event->len);
    }
  }
  return size == 0 || errno != EAGAIN;
}

std::optional<MonotonicTime> SocketPathMonitor::take_unused_since_time() {
  const bool is_unused = watch_directory() == watch_ && !has_path_event();
  inotify_ = {};
  const std::optional<MonotonicTime> time = std::exchange(unused_since_time_, std::nullopt);
  return is_unused ? time : std::nullopt;
}

}  // namespace interlock::server
