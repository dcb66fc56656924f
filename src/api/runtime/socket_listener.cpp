#include "runtime/socket_listener.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <grp.h>
#include <linux/magic.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/un.h>

#include <climits>

#include "base/status_macros.hpp"
#include "base/text.hpp"
#include "posix/files.hpp"

namespace interlock::detail {
namespace {

// Returns 0 if the file does not exist.
ino_t get_inode(const std::filesystem::path& path) {
  struct stat attributes {};
  return ::lstat(path.c_str(), &attributes) == 0 ? attributes.st_ino : 0;
}

// Returns -1, which chown() ignores, for an empty `name`.
Result<gid_t> find_group(const std::string& name) {
  constexpr auto kUnchangedGroup = static_cast<gid_t>(-1);
  if (const auto id = name.empty() ? kUnchangedGroup : parse_number(name, kUnchangedGroup)) {
    return *id;
  }
  std::vector<char> buffer(std::size_t{1} << 20);  // It receives the names of all members.
  group entry{};
  group* result = nullptr;
  ::getgrnam_r(name.c_str(), &entry, buffer.data(), buffer.size(), &result);
  if (result == nullptr) {
    return Status(StatusCode::invalid_argument,
                  fmt::format("sessions.socket_group = \"{}\" names no group of this host",
                              escape_bytes(name)));
  }
  return entry.gr_gid;
}

// XFS needs some hundred KiB of free space to create any file, even in place of a deleted one.
// Takes as much of kReserveSize as is free.
void reserve_space_on_xfs(const std::string& socket_file, const std::string& reserve_file) {
  constexpr off_t kReserveSize = 2 << 20;
  constexpr off_t kStepSize = 16 << 10;
  struct statfs file_system {};
  if (::statfs(socket_file.c_str(), &file_system) != 0 || file_system.f_type != XFS_SUPER_MAGIC) {
    return;
  }
  const posix::FileDescriptor file(
      ::open(reserve_file.c_str(), O_WRONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
  off_t size = 0;
  while (size < kReserveSize && ::fallocate(file.get(), 0, size, kStepSize) == 0) {
    size += kStepSize;
  }
}

// Also works on a full file system. After a failure, errno has the cause.
bool bind_socket_file(const posix::FileDescriptor& socket, const sockaddr_un& address) {
  const auto try_bind = [&] {
    return ::bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0;
  };
  const std::string reserve_file = std::string(address.sun_path) + ".reserve";
  bool is_bound = try_bind();
  if (!is_bound && (errno == ENOSPC || errno == EDQUOT)) {
    // unlink() would free the space only in the background.
    const posix::FileDescriptor truncated_file(
        ::open(reserve_file.c_str(), O_WRONLY | O_TRUNC | O_NOFOLLOW | O_CLOEXEC));
    is_bound = try_bind();
  }
  if (is_bound) {
    reserve_space_on_xfs(address.sun_path, reserve_file);
  }
  return is_bound;
}

}  // namespace

SocketListener::~SocketListener() {
  for (const PublishedFile& file : files_) {
    if (get_inode(file.path) == file.inode) {
      ::unlink(file.path.c_str());
    }
  }
}

Status SocketListener::publish_pid_file(const std::filesystem::path& pid_file) {
  INTERLOCK_RETURN_IF_ERROR(posix::write_pid_file(pid_file, ::getpid()));
  files_.push_back({pid_file, get_inode(pid_file)});
  return {};
}

posix::FileDescriptor SocketListener::accept_connection() const {
  return posix::FileDescriptor(
      ::accept4(socket_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
}

Status SocketListener::publish_socket(const std::filesystem::path& socket_file,
                                      const SessionConfig& config) {
  const Result<gid_t> group = find_group(config.socket_group);
  INTERLOCK_RETURN_IF_ERROR(group.get_status());
  sockaddr_un address{.sun_family = AF_UNIX};
  // systemd-tmpfiles keeps a socket only while /proc/net/unix lists its path, which is the one
  // given to bind(). So the file must not be renamed.
  const std::string& path = socket_file.native();
  if (path.copy(address.sun_path, sizeof(address.sun_path) - 1) < path.size()) {
    return posix::make_file_error("listen on", socket_file, ENAMETOOLONG);
  }
  ::unlink(address.sun_path);
  socket_ = posix::FileDescriptor(::socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  // The file gets the socket's mode, so only its owner can connect until chmod(). The kernel lowers
  // the backlog to net.core.somaxconn.
  if (!socket_.is_open() || ::fchmod(socket_.get(), S_IRUSR | S_IWUSR) != 0 ||
      !bind_socket_file(socket_, address) || ::listen(socket_.get(), INT_MAX) != 0 ||
      ::chown(address.sun_path, -1, *group) != 0 ||
      ::chmod(address.sun_path, config.parse_socket_mode().value_or(0)) != 0) {
    Status error = posix::make_file_error(config.socket_group.empty()
                                              ? "listen on"
                                              : fmt::format("listen with socket_group = \"{}\" on",
                                                            escape_bytes(config.socket_group)),
                                          socket_file);
    ::unlink(address.sun_path);
    return error;
  }
  files_.push_back({socket_file, get_inode(socket_file)});
  return {};
}

void refuse_connection(const posix::FileDescriptor& socket, std::string_view cause) {
  const std::string reply = fmt::format("-TRYAGAIN limit: {}\r\n", cause);
  ::send(socket.get(), reply.data(), reply.size(), MSG_NOSIGNAL);
}

}  // namespace interlock::detail
